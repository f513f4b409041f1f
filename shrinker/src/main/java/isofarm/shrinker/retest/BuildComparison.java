package isofarm.shrinker.retest;

import isofarm.history.finding.ReplayCounts;
import isofarm.verdict.ReplayOutcome;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link BuildComparator}.
 *
 * @param outcome on the older build. Any hit there gives {@code REPRODUCED}; the gate compares the
 *     rates
 * @param reason one sentence that justifies {@code outcome}
 * @param firstDifference from a replay that passed on the older build, if there is one
 */
public record BuildComparison(
    ReplayOutcome outcome,
    String reason,
    ReplayCounts olderCounts,
    ReplayCounts testedCounts,
    ReplayReport.@Nullable Divergence firstDifference) {}
