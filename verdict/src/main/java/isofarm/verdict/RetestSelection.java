package isofarm.verdict;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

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

  /** Returns the findings that need a retest and have no result on the tested build. */
  Set<FindingHistory> selectMissing() {
    Set<FindingHistory> selected = new HashSet<>();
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
          missing.stream().limit(Math.max(0, count)).forEach(selected::add);
        });
    return selected;
  }
}
