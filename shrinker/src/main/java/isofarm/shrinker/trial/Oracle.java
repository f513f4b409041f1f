package isofarm.shrinker.trial;

import isofarm.execution.replay.Repetitions;
import isofarm.execution.replay.Replay;
import isofarm.history.proof.Failure;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import java.util.Optional;

/** Decides whether a replay shows the failure or the phenomenon under study. */
public interface Oracle {
  /** Returns the recording of {@code trace}, one execution of {@code schedule}, if it matches. */
  Optional<Recording> matchTrace(Schedule schedule, Replay trace);

  /** Returns the first matching trace of {@code replay}. Only a race block has several traces. */
  default Optional<Recording> matchReplay(Schedule schedule, Replay replay) {
    return replay.listTraces().stream()
        .flatMap(trace -> matchTrace(schedule, trace.replay()).stream())
        .findFirst();
  }

  /**
   * Returns an oracle that, where it can, ignores transactions that {@code reference} does not
   * cite.
   */
  default Oracle restrictTo(Recording reference) {
    return this;
  }

  /** Returns the number of matching repetitions of {@code replay}. */
  default int countMatches(Schedule schedule, Replay replay) {
    return replay.listTraces().stream()
        .filter(trace -> matchTrace(schedule, trace.replay()).isPresent())
        .mapToInt(Repetitions.Trace::count)
        .sum();
  }

  /** Returns whether {@code failure} matches, but could have occurred on any schedule by chance. */
  default boolean isIncidental(Failure failure) {
    return false;
  }
}
