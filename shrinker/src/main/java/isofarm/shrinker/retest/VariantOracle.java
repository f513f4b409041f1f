package isofarm.shrinker.retest;

import isofarm.execution.replay.Replay;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.Oracle;
import java.util.Optional;

/**
 * Matches what {@code matcher} does, and the first occurrence of any crash, hang or error reply.
 */
record VariantOracle(FailureMatcher matcher) implements Oracle {
  @Override
  public Optional<Recording> matchTrace(Schedule schedule, Replay trace) {
    return matcher
        .matchTrace(schedule, trace)
        .or(
            () ->
                Optional.ofNullable(trace.failure())
                    .map(failure -> new Recording(schedule.mapReplay(trace), failure)));
  }
}
