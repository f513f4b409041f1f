package isofarm.shrinker.retest;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.shrinker.retest.ReplayReport.Outcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whether a case that fails on its own build has the same failure on an older build, at a
 * comparable rate.
 *
 * @param outcome on the older build; {@code DIVERGED} if the replays decide nothing
 * @param reason one sentence that justifies {@code outcome}
 * @param firstDifference null unless the case is absent on the older build
 */
public record BuildComparison(
    Outcome outcome, String reason, ReplayReport.@Nullable Divergence firstDifference) {
  /**
   * If both builds fail at one rate and have equal run counts, all of this many hits fall on the
   * tested build with probability 2^-20, whatever that rate is.
   */
  private static final int REQUIRED_HIT_COUNT = 20;

  /** A round gives about 14 hits at the lowest rate that its absence test assumes. */
  private static final int MAX_ROUND_COUNT = 4;

  /**
   * Decides on the stored schedule alone, because its neighbors would meet the other build's old
   * bugs. The label of a flaky case can overstate its rate, so its absence is compared with new
   * replays on {@code ownBuild}.
   */
  public static BuildComparison compareBuilds(Case stored, Replayer ownBuild, Replayer otherBuild)
      throws InterruptedException {
    int runCount = 0;
    int hitCount = 0;
    for (int round = 0; round < MAX_ROUND_COUNT && (round == 0 || hitCount > 0); round++) {
      ReplaySeries other = createSeries(stored, otherBuild);
      ReplayReport report = other.replayUntilDecided();
      if (report.doubt() != null) {
        return new BuildComparison(Outcome.DIVERGED, report.doubt(), null);
      } else if (report.outcome() != Outcome.ABSENT) {
        VisibilityTimeout timeout =
            new VisibilityTimeout(stored.origin().target().statementTimeout());
        Case extended =
            stored.withCounterexample(
                stored.origin(), timeout.extendQuietPeriods(stored.counterexample()));
        if (timeout.needsConfirmation(other.getOwnFailure())
            && createSeries(extended, otherBuild).replayOnce().reproduction() == null) {
          return compareBuilds(extended, ownBuild, otherBuild);
        }
        return compareRates(stored, ownBuild, other);
      }
      runCount += report.runs().size();
      boolean isReliable =
          round == 0
              && stored.label() != Label.FLAKY
              && createSeries(stored, ownBuild).replayOnce().reproduction() != null;
      if (!isReliable) {
        hitCount +=
            createSeries(stored, ownBuild)
                .replayRuns(report.runs().size())
                .countRuns(Outcome.REPRODUCED);
      }
      if (isReliable || hitCount >= REQUIRED_HIT_COUNT) {
        return new BuildComparison(
            Outcome.ABSENT, "none of " + runCount + " replays failed", findDifference(report));
      }
    }
    return new BuildComparison(
        Outcome.DIVERGED,
        "the case failed in only "
            + hitCount
            + " of "
            + runCount
            + " replays on the tested build, which is too rare for a comparison",
        null);
  }

  private static BuildComparison compareRates(Case stored, Replayer ownBuild, ReplaySeries other)
      throws InterruptedException {
    RateComparison rates =
        RateComparison.measureRates(createSeries(stored, ownBuild), other, ownBuild);
    Outcome outcome = rates.decideOutcome(stored.counterexample());
    ReplayReport report = other.extendRuns(0);
    String otherFailure =
        report.otherFailures().stream()
            .findFirst()
            .map(each -> "; a replay gave " + each.failure().anomaly())
            .orElse("");
    return new BuildComparison(
        outcome,
        rates.describeCounts() + otherFailure,
        outcome == Outcome.ABSENT ? findDifference(report) : null);
  }

  private static ReplayReport.@Nullable Divergence findDifference(ReplayReport report) {
    return report.runs().stream()
        .filter(run -> run.outcome() == Outcome.ABSENT)
        .map(ReplayReport.Run::firstDivergence)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static ReplaySeries createSeries(Case stored, Replayer build) {
    return new ReplaySeries(
        new Finding(stored.origin(), stored.counterexample()), stored.replays(), build);
  }
}
