package isofarm.shrinker;

import isofarm.execution.replay.Replay;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Schedule;
import java.util.Optional;

/** The test that a candidate schedule must pass. */
interface ReplayMatcher {
  /** Returns the recording of {@code replay}, a replay of {@code schedule}, if it passes. */
  Optional<Recording> matchReplay(Schedule schedule, Replay replay);
}
