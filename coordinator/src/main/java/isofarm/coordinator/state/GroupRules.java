package isofarm.coordinator.state;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.GroupEdit;
import isofarm.history.finding.Label;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Assigning cases to groups, and editing groups. */
final class GroupRules {
  private static final int MAX_REPRESENTATIVE_COUNT = 16;

  private GroupRules() {}

  static void assignGroup(
      FarmState state, CampaignRecord campaign, FindingRecord finding, String groupKey) {
    String name = campaign.getCampaign().name();
    Map<String, String> idsByKey =
        state.groupIdsByKey.computeIfAbsent(name, unused -> new TreeMap<>());
    GroupRecord group =
        resolveGroup(
            state, idsByKey.computeIfAbsent(groupKey, unused -> createGroup(state, name).id));
    finding.groupId = group.id;
    group.caseIds.add(finding.id);
    electRepresentatives(state, group);
    String webhook = campaign.getCampaign().webhook();
    if (webhook != null && group.caseIds.size() == 1 && !group.muted) {
      state.notifications.put(
          group.id, new Notification(webhook, describeGroup(campaign, finding)));
    }
  }

  static void removeCase(FarmState state, FindingRecord finding) {
    GroupRecord group = state.getGroup(finding.groupId);
    group.caseIds.remove(finding.id);
    electRepresentatives(state, group);
  }

  /** Returns the id of the resulting group. */
  static String editGroup(FarmState state, String groupId, GroupEdit edit) {
    GroupRecord group = resolveGroup(state, groupId);
    if (edit instanceof GroupEdit.Merge merge) {
      return mergeGroups(state, group, resolveGroup(state, merge.targetGroupId()));
    }
    if (edit instanceof GroupEdit.Split split) {
      return splitListedCases(state, group, split.caseIds());
    }
    if (edit instanceof GroupEdit.Annotate annotate) {
      group.note = annotate.note();
    } else if (edit instanceof GroupEdit.Mute mute) {
      group.muted = mute.muted();
    }
    return group.id;
  }

  /** Moves {@code cases} into a new group, and returns its id. */
  static String splitGroup(FarmState state, GroupRecord source, List<FindingRecord> cases) {
    GroupRecord target = createGroup(state, source.campaignName);
    moveCases(state, source, target, cases);
    return target.id;
  }

  private static String splitListedCases(
      FarmState state, GroupRecord source, List<String> caseIds) {
    NavigableSet<String> ids = new TreeSet<>(caseIds);
    List<FindingRecord> cases = state.listFindings(ids);
    if (!ids.isEmpty() && Collections.disjoint(source.caseIds, ids)) {
      GroupRecord current = state.groups.get(cases.get(0).groupId);
      if (current != null && ids.equals(new TreeSet<>(current.caseIds))) {
        return current.id;
      }
    }
    if (ids.isEmpty() || !source.caseIds.containsAll(ids) || ids.size() == source.caseIds.size()) {
      throw new ApiException(
          ErrorCode.INVALID,
          "expected some but not all of the cases of group " + source.id + ": " + source.caseIds);
    }
    return splitGroup(state, source, cases);
  }

  private static String mergeGroups(FarmState state, GroupRecord source, GroupRecord target) {
    if (!source.campaignName.equals(target.campaignName)) {
      throw new ApiException(
          ErrorCode.INVALID,
          "groups " + source.id + " and " + target.id + " belong to different campaign names");
    }
    if (!source.id.equals(target.id)) {
      moveCases(state, source, target, state.listFindings(source.caseIds));
      source.mergedInto = target.id;
      target.note = (target.note + "\n" + source.note).strip();
    }
    return target.id;
  }

  private static void moveCases(
      FarmState state, GroupRecord source, GroupRecord target, List<FindingRecord> cases) {
    for (FindingRecord finding : cases) {
      source.caseIds.remove(finding.id);
      target.caseIds.add(finding.id);
      finding.groupId = target.id;
    }
    electRepresentatives(state, source);
    electRepresentatives(state, target);
  }

  /**
   * Marks the cases that later campaigns retest: one for each shape, preferring open and reliable
   * cases and then the present representatives.
   */
  private static void electRepresentatives(FarmState state, GroupRecord group) {
    List<FindingRecord> cases = new ArrayList<>(state.listFindings(group.caseIds));
    cases.sort(
        Comparator.comparing((FindingRecord finding) -> finding.fixed)
            .thenComparing(finding -> finding.getCase().label() == Label.FLAKY)
            .thenComparing(finding -> !finding.representative));
    Set<String> shapeKeys = new HashSet<>();
    for (FindingRecord finding : cases) {
      finding.representative =
          shapeKeys.size() < MAX_REPRESENTATIVE_COUNT
              && shapeKeys.add(finding.upload.shape().key());
    }
  }

  private static GroupRecord createGroup(FarmState state, String campaignName) {
    GroupRecord group = new GroupRecord("g" + ++state.groupCount, campaignName);
    state.groups.put(group.id, group);
    return group;
  }

  private static GroupRecord resolveGroup(FarmState state, String id) {
    GroupRecord group = state.getGroup(id);
    return group.mergedInto == null ? group : resolveGroup(state, group.mergedInto);
  }

  private static Notification.Payload describeGroup(
      CampaignRecord campaign, FindingRecord finding) {
    String name = campaign.getCampaign().name();
    Label label = finding.getCase().label();
    return new Notification.Payload(
        "new-group",
        "isofarm: new group %s in campaign %s (%s): %s %s"
            .formatted(finding.groupId, name, campaign.getId(), label, finding.getCaseAnomaly()),
        name,
        campaign.getId(),
        finding.upload.origin().build(),
        finding.groupId,
        finding.id,
        finding.getCaseAnomaly(),
        label);
  }
}
