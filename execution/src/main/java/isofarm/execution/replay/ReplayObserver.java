package isofarm.execution.replay;

import isofarm.execution.Release;
import isofarm.history.step.Reply;

/** Follows a replay as it happens, for single-stepping. */
public interface ReplayObserver {
  ReplayObserver NONE = new ReplayObserver() {};

  /**
   * Called before each release; the replay waits until this returns.
   *
   * @param scheduleIndex the step's index in the schedule, or -1 if the replay added it
   */
  default void observeRelease(int scheduleIndex, Release release) {}

  default void observeReply(int session, Reply reply) {}
}
