package isofarm.benchmarks.search;

import isofarm.history.run.RunStatistics;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One campaign on one bug. A miss has the cost of the whole campaign, which is a lower bound.
 *
 * @param statementCount the statements up to the end of the proof, divided by the sighting count
 * @param proofSeconds the time until the checker reported it, including instance starts
 * @param caseCost null if the finding was not shrunk
 */
record TrialResult(
    String bug,
    String variant,
    long campaignSeed,
    boolean isMiss,
    double statementCount,
    double proofSeconds,
    @Nullable CaseCost caseCost,
    int patternCount,
    RunStatistics statistics) {
  /** The cost of fuzzing, shrinking and confirming together. */
  record CaseCost(boolean isPublished, long statementCount, double seconds) {}

  /** Returns this trial with the cost of its case in place of that of its proof. */
  TrialResult toCaseResult() {
    CaseCost cost =
        caseCost == null ? new CaseCost(false, (long) statementCount, proofSeconds) : caseCost;
    return new TrialResult(
        bug,
        variant,
        campaignSeed,
        !cost.isPublished(),
        (double) cost.statementCount(),
        cost.seconds(),
        cost,
        patternCount,
        statistics);
  }

  String formatTsvLine() {
    return String.format(
        Locale.ROOT,
        "%s\t%s\t%d\t%b\t%.0f\t%.2f\t%d\t%.3f",
        bug,
        variant,
        campaignSeed,
        isMiss,
        statementCount,
        proofSeconds,
        statistics.transactionCount(),
        statistics.computeCommitRate());
  }
}
