package isofarm.execution.replay;

import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Replays schedules on one build, locally or on other workers. */
public interface Replayer {
  /** Queues a replay. Cancelling the future drops a replay that has not started. */
  CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode);

  /** Returns how many replays can make progress at the same time. */
  int getParallelism();

  /** Returns how many speculative replays can run beside a needed one, and delay no other work. */
  default int countIdleSlots() {
    return 0;
  }

  /**
   * Like {@link #replaySchedule}, but the replay may wait until {@link #requireReplay} is called.
   */
  default CompletableFuture<Replay> prefetchReplay(List<Step> schedule, ReplayMode mode) {
    return replaySchedule(schedule, mode);
  }

  /** Records that the caller now waits for {@code prefetched}. */
  default void requireReplay(CompletableFuture<Replay> prefetched) {}

  /** Reads the monotonic clock by which callers time replays. By default, replays take no time. */
  default long getNanos() {
    return 0;
  }
}
