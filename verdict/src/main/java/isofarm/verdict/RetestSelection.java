package isofarm.verdict;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Chooses the earlier findings that are replayed on the tested build. A bug gains findings every
 * night, so equivalent ones are sampled: the cost of a night must not grow with the name's age.
 */
final class RetestSelection {
  /** The retests of each class of findings. The least recently replayed go first. */
  static final int SAMPLE_SIZE = 4;

  private static final Comparator<Candidate> SAMPLE_ORDER =
      Comparator.comparingInt(Candidate::lastReplayIndex);

  /** Findings of one class would have the same effect on every exit code if they failed. */
  private record RetestClass(boolean isOpen, String key, String variant, List<Object> effects) {}

  private record Candidate(FindingHistory history, int lastReplayIndex) {}

  private final Map<RetestClass, List<Candidate>> classes = new LinkedHashMap<>();

  /**
   * Adds an earlier finding.
   *
   * @param isOpen whether no build before the tested one has passed it since it last failed
   */
  void addFinding(FindingHistory history, boolean isOpen, List<Object> effects) {
    FindingFacts finding = history.finding;
    // A flood leaves many fingerprints of one bug.
    String key =
        !isOpen && finding.cause() == null ? finding.anomaly() : FindingIndex.formatKey(finding);
    classes
        .computeIfAbsent(
            new RetestClass(isOpen, key, finding.variant(), effects), unused -> new ArrayList<>())
        .add(new Candidate(history, history.findLastReplayIndex()));
  }

  /**
   * The findings that have no result on the tested build.
   *
   * @param optional the repetitions of unreduced findings that have passed before; the exit code
   *     needs only one result for their type of failure
   */
  record Retests(Set<FindingHistory> required, Set<FindingHistory> optional) {}

  Retests selectMissing() {
    Set<FindingHistory> required = new HashSet<>();
    Set<FindingHistory> optional = new LinkedHashSet<>();
    classes.forEach(
        (retestClass, candidates) -> {
          List<FindingHistory> missing =
              candidates.stream()
                  .filter(
                      each -> each.history.getTestedEvidence().outcome() == ReplayOutcome.UNUSABLE)
                  .sorted(SAMPLE_ORDER)
                  .map(Candidate::history)
                  .toList();
          int remainingCount = SAMPLE_SIZE - (candidates.size() - missing.size());
          // A fix can cover one schedule of a bug and miss another.
          boolean needsAll =
              retestClass.isOpen && candidates.stream().noneMatch(each -> each.history.isFailing());
          int count = needsAll && remainingCount <= 0 ? missing.size() : remainingCount;
          for (FindingHistory history : missing.stream().limit(Math.max(0, count)).toList()) {
            (retestClass.isOpen || history.finding.cause() != null ? required : optional)
                .add(history);
          }
        });
    Set<String> servedAnomalies =
        classes.values().stream()
            .flatMap(List::stream)
            .map(Candidate::history)
            .filter(each -> each.finding.cause() == null)
            .filter(
                each ->
                    required.contains(each)
                        || each.getTestedEvidence().outcome() != ReplayOutcome.UNUSABLE)
            .map(each -> each.finding.anomaly())
            .collect(Collectors.toCollection(HashSet::new));
    optional.stream()
        .filter(each -> servedAnomalies.add(each.finding.anomaly()))
        .forEach(required::add);
    optional.removeAll(required);
    return new Retests(required, optional);
  }
}
