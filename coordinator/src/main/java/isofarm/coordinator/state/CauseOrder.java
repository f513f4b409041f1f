package isofarm.coordinator.state;

import isofarm.history.finding.Cause;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Orders the members of a merged group by how well their causes name its bug. */
final class CauseOrder {
  private CauseOrder() {}

  /**
   * A cause that only adds conditions to another names some that the bug does not need. Of the
   * others, one with a location says most, and a rare one least.
   */
  static Comparator<GroupMember> createComparator(List<GroupMember> members) {
    Map<String, Integer> findingCounts = new HashMap<>();
    members.forEach(member -> findingCounts.merge(getKey(member), 1, Integer::sum));
    List<Set<String>> conditionSets =
        members.stream()
            .filter(GroupMember::isCase)
            .map(CauseOrder::getKey)
            .distinct()
            .map(CauseOrder::listConditions)
            .toList();
    Set<String> extendedKeys =
        findingCounts.keySet().stream()
            .filter(key -> extendsAny(listConditions(key), conditionSets))
            .collect(Collectors.toSet());
    return Comparator.comparing(
        CauseOrder::getKey,
        Comparator.<String, Boolean>comparing(extendedKeys::contains)
            .thenComparing(key -> !key.contains("+preemption:"))
            .thenComparingInt(key -> -findingCounts.getOrDefault(key, 0)));
  }

  private static boolean extendsAny(Set<String> conditions, List<Set<String>> others) {
    return others.stream()
        .anyMatch(other -> other.size() < conditions.size() && conditions.containsAll(other));
  }

  /** A key starts with its symptom, and an offset in a stripped binary follows a plus sign. */
  private static Set<String> listConditions(String key) {
    return Stream.of(key.split("\\+(?!0x)")).skip(1).collect(Collectors.toSet());
  }

  private static String getKey(GroupMember member) {
    return member.findCause().map(Cause::getPlainKey).orElse("");
  }
}
