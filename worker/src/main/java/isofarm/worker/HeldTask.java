package isofarm.worker;

import isofarm.api.work.Heartbeat;
import isofarm.api.work.Task;
import java.time.Duration;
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
