package isofarm.benchmarks.grouping;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/** The classified cases of one build. */
record BuildResult(String name, List<ClassifiedCase> cases, List<Cost> costs) {
  /** What the reduction and classification of one sighting took, whether or not it succeeded. */
  record Cost(long nanos, long replayCount) {}

  /** {@code bugNames} are the bugs with which alone the case fails. */
  record ClassifiedCase(Counterexample counterexample, Cause cause, List<String> bugNames) {}

  /** Returns the cases of each group, smallest first. */
  Collection<List<ClassifiedCase>> listGroups() {
    return cases.stream()
        .sorted(Comparator.comparingInt(each -> each.counterexample().countOperations()))
        .collect(groupingBy(each -> each.cause().key(), TreeMap::new, toList()))
        .values();
  }

  long countVariants() {
    return cases.stream()
        .map(each -> List.of(each.cause().key(), each.cause().variant()))
        .distinct()
        .count();
  }

  long countBugsWithCase() {
    return cases.stream().flatMap(each -> each.bugNames().stream()).distinct().count();
  }

  long countBugsWithBestCase() {
    return listGroups().stream()
        .flatMap(group -> group.get(0).bugNames().stream())
        .distinct()
        .count();
  }

  String formatGroups() {
    return listGroups().stream()
        .map(group -> group.get(0).cause().key() + " (" + group.size() + ")")
        .collect(joining(", "));
  }
}
