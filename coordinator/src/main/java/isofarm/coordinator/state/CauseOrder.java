package isofarm.coordinator.state;

import isofarm.history.finding.Cause;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Orders the members of a merged group by how well their causes name its bug. */
final class CauseOrder {
  private static final String SUSPENSION = "+preemption:";

  private CauseOrder() {}

  /**
   * A cause without overlapping steps shows that the bug needs no suspension. Of the others, one
   * with a location says most, and a rare one least.
   */
  static Comparator<GroupMember> createComparator(List<GroupMember> members) {
    Map<String, Integer> findingCounts = new HashMap<>();
    members.forEach(member -> findingCounts.merge(getKey(member), 1, Integer::sum));
    return Comparator.comparing(
        CauseOrder::getKey,
        Comparator.comparing(CauseOrder::hasOverlap)
            .thenComparing(key -> !key.contains(SUSPENSION))
            // An offset in a stripped binary.
            .thenComparing(key -> key.contains("+0x"))
            .thenComparingInt(key -> -findingCounts.getOrDefault(key, 0)));
  }

  private static boolean hasOverlap(String key) {
    return Stream.of(SUSPENSION, "+race:", "+fault:hold-").anyMatch(key::contains);
  }

  private static String getKey(GroupMember member) {
    return member.findCause().map(Cause::getPlainKey).orElse("");
  }
}
