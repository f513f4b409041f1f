package isofarm.shrinker;

import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import org.jspecify.annotations.Nullable;

/** The end of a shrink. */
public sealed interface ShrinkResult {
  ReplayCost cost();

  /**
   * A schedule that reproduced on a fresh instance.
   *
   * @param minimality null if the replays of some removal diverged too often to show its absence;
   *     such a case must not be published
   * @param groupKey equal for cases that probably share a cause; see {@link Grouping}
   * @param smallestConfirmed a larger schedule that passed the replay series, if {@code label} is
   *     flaky and there is one
   */
  record Shrunk(
      Counterexample counterexample,
      Label label,
      ReplayCounts replays,
      @Nullable Minimality minimality,
      String targetLog,
      String groupKey,
      @Nullable ConfirmedSchedule smallestConfirmed,
      ReplayCost cost)
      implements ShrinkResult {
    /** Returns the case with the given identifiers. */
    public Case toCase(String id, String group, RunOrigin origin, double publishedAfterSeconds) {
      return new Case(
          id,
          group,
          origin,
          counterexample,
          label,
          replays,
          minimality,
          publishedAfterSeconds,
          targetLog);
    }
  }

  /** Neither the finding nor any cut of it reproduced on a fresh instance. */
  record NotReproducible(ReplayCost cost) implements ShrinkResult {}

  /** A schedule and the replay series that it passed. */
  record ConfirmedSchedule(Counterexample counterexample, ReplayCounts replays) {
    /** Returns this schedule as a case that is not minimal and accompanies {@code flakyCase}. */
    public Case toCase(Case flakyCase) {
      return new Case(
          flakyCase.id(),
          flakyCase.group(),
          flakyCase.origin(),
          counterexample,
          Confirmation.chooseLabel(counterexample.anomaly(), true),
          replays,
          null,
          flakyCase.publishedAfterSeconds(),
          "");
    }
  }
}
