package isofarm.worker;

import isofarm.api.work.Heartbeat;
import isofarm.api.work.Task;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A leased task, from its lease reply until its result is acknowledged. */
final class HeldTask {
  private final Task task;
  private final AtomicLong progress = new AtomicLong();
  private final long startNanos = System.nanoTime();
  private volatile boolean isEnding;
  private @Nullable Thread interruptibleThread;

  HeldTask(Task task) {
    this.task = task;
  }

  Task getTask() {
    return task;
  }

  boolean isRunLongerThan(Duration duration) {
    return task instanceof Task.Fuzz && System.nanoTime() - startNanos > duration.toNanos();
  }

  void recordProgress() {
    progress.incrementAndGet();
  }

  /** Returns a view of {@code replayer} in which each finished replay counts as progress. */
  Replayer trackReplays(Replayer replayer) {
    return new Replayer() {
      @Override
      public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
        CompletableFuture<Replay> replay = replayer.replaySchedule(schedule, mode);
        var unused = replay.thenRun(HeldTask.this::recordProgress);
        // Cancelling a dependent future would not drop the replay.
        return replay;
      }

      @Override
      public int getParallelism() {
        return replayer.getParallelism();
      }
    };
  }

  Heartbeat.HeldTask describeProgress() {
    return new Heartbeat.HeldTask(task.taskId(), progress.get());
  }

  boolean isEnding() {
    return isEnding;
  }

  /**
   * Asks the task to end. A run ends at its next step and still delivers its sightings; any other
   * task is interrupted.
   */
  synchronized void requestEnd() {
    isEnding = true;
    if (interruptibleThread != null) {
      interruptibleThread.interrupt();
    }
  }

  /** Lets {@link #requestEnd} interrupt the calling thread. */
  synchronized void allowInterrupts() {
    interruptibleThread = Thread.currentThread();
    if (isEnding) {
      interruptibleThread.interrupt();
    }
  }

  /** Ends {@link #allowInterrupts} and clears an interrupt that it delivered. */
  synchronized void forbidInterrupts() {
    if (interruptibleThread != null && isEnding) {
      Thread.interrupted();
    }
    interruptibleThread = null;
  }
}
