package isofarm.shrinker;

import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import org.jspecify.annotations.Nullable;

/**
 * A schedule with the result of its one series of fresh replays.
 *
 * @param targetLog the end of the target's log from the replay that recorded {@code counterexample}
 */
public record LabeledSchedule(
    Counterexample counterexample, Label label, ReplayCounts replays, String targetLog) {
  /** Returns this schedule as a case; {@code minimality} is null unless it is 1-minimal. */
  public Case toCase(
      String id,
      String group,
      RunOrigin origin,
      @Nullable Minimality minimality,
      double publishedAfterSeconds) {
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
