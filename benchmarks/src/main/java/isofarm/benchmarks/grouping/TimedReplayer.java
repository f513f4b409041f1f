package isofarm.benchmarks.grouping;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** Counts replays, and throws {@link CancellationException} once its timeout has passed. */
final class TimedReplayer implements Replayer {
  private final Replayer replayer;
  private final Duration timeout;
  private final long startNanos = System.nanoTime();
  private long replayCount;

  TimedReplayer(Replayer replayer, Duration timeout) {
    this.replayer = replayer;
    this.timeout = timeout;
  }

  BuildResult.Cost getCost() {
    return new BuildResult.Cost(System.nanoTime() - startNanos, replayCount);
  }

  @Override
  public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
    if (getCost().nanos() > timeout.toNanos()) {
      throw new CancellationException("the timeout of " + timeout + " has passed");
    }
    replayCount++;
    return replayer.replaySchedule(schedule, mode);
  }

  @Override
  public int getParallelism() {
    return replayer.getParallelism();
  }

  @Override
  public long getNanos() {
    return replayer.getNanos();
  }
}
