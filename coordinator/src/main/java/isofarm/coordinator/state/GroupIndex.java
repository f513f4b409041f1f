package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A division of one name's members into groups. */
final class GroupIndex {
  private final Map<String, String> groupIdsByMemberId = new HashMap<>();
  private final Map<String, List<GroupMember>> membersByGroupId = new LinkedHashMap<>();

  void addMember(GroupMember member, String groupId) {
    groupIdsByMemberId.put(member.getId(), groupId);
    membersByGroupId.computeIfAbsent(groupId, unused -> new ArrayList<>()).add(member);
  }

  /** Returns the members of a group, in the order in which they were added. */
  List<GroupMember> listMembers(String groupId) {
    return membersByGroupId.getOrDefault(groupId, List.of());
  }

  Set<String> listGroupIds() {
    return membersByGroupId.keySet();
  }

  String getGroupId(GroupMember member) {
    return requireNonNull(groupIdsByMemberId.get(member.getId()));
  }
}
