package isofarm.history.run;

import isofarm.history.step.Verb;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Decides whether runs without a failure show that the target works. A target that commits nothing,
 * or whose reads see no commit, satisfies every model. journal/exit-codes.md derives the floors.
 */
public final class EvidenceRules {
  private static final double COMMIT_RATE_FLOOR = 0.1;
  private static final double EFFECTIVE_SHARE_FLOOR = 0.02;

  /** Fewer statements of one verb can all be ineffective by chance. */
  private static final int VERB_SAMPLE_SIZE = 100;

  private static final int CAMPAIGN_OPERATION_FLOOR = 25;

  private EvidenceRules() {}

  /** Returns why a single run, which may be short on purpose, is inconclusive. */
  public static Optional<String> findRunDeficit(RunStatistics statistics) {
    if (statistics.computeCommitRate() < COMMIT_RATE_FLOOR) {
      return formatDeficit(
          "%.1f%% of the transactions committed, below the floor of %.0f%%",
          100 * statistics.computeCommitRate(), 100 * COMMIT_RATE_FLOOR);
    }
    for (Verb verb : new TreeSet<>(statistics.evidence().effectiveCounts().keySet())) {
      long sentCount = statistics.verbCounts().getOrDefault(verb, 0L);
      long effectiveCount = countEffective(statistics, verb::equals);
      if (sentCount >= VERB_SAMPLE_SIZE && effectiveCount < EFFECTIVE_SHARE_FLOOR * sentCount) {
        return formatDeficit(
            "%,d of %,d %s statements %s, below the floor of %.0f%%",
            effectiveCount,
            sentCount,
            verb,
            verb.isWrite() ? "were committed" : "read a committed write",
            100 * EFFECTIVE_SHARE_FLOOR);
      }
      // A campaign of format 2 keeps its verdict.
      var visibilities = statistics.evidence().visibilities();
      RunEvidence.Visibility reads = visibilities == null ? null : visibilities.get(verb);
      if (reads != null
          && reads.readCount() >= CAMPAIGN_OPERATION_FLOOR
          && reads.staleCount() > (1 - EFFECTIVE_SHARE_FLOOR) * reads.readCount()) {
        return formatDeficit("nearly all reads after a %s returned an older value", verb);
      }
    }
    return Optional.empty();
  }

  /** Returns why the runs of a whole campaign are inconclusive. */
  public static Optional<String> findCampaignDeficit(RunStatistics statistics) {
    // A campaign of format 1 has operations without counts, and keeps its verdict.
    if (statistics.operationCount() > 0 && statistics.evidence().effectiveCounts().isEmpty()) {
      return findRunDeficit(statistics);
    }
    long writeCount = countEffective(statistics, Verb::isWrite);
    long readCount = countEffective(statistics, Verb::isRead);
    return findRunDeficit(statistics)
        .or(
            () ->
                Math.min(writeCount, readCount) >= CAMPAIGN_OPERATION_FLOOR
                    ? Optional.empty()
                    : formatDeficit(
                        "the counts of committed writes (%,d) and of reads that saw one (%,d) must each reach %d",
                        writeCount, readCount, CAMPAIGN_OPERATION_FLOOR));
  }

  private static long countEffective(RunStatistics statistics, Predicate<Verb> filter) {
    return statistics.evidence().effectiveCounts().entrySet().stream()
        .filter(entry -> filter.test(entry.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
  private static Optional<String> formatDeficit(String format, Object... arguments) {
    return Optional.of(String.format(Locale.ROOT, format, arguments));
  }
}
