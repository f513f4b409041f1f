package isofarm.worker.task;

import isofarm.api.work.Heartbeat;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A leased task, from its lease reply until its result is acknowledged. Thread-safe. */
public final class HeldTask {
  private final long taskId;
  private final AtomicLong progress = new AtomicLong();
  private volatile long transactionCount;
  private volatile boolean isEnding;
  private volatile boolean isDraining;
  private @Nullable Thread interruptibleThread;

  public HeldTask(long taskId) {
    this.taskId = taskId;
  }

  /** Creates a task without a lease, which is asked to end after {@code timeout}. */
  public static HeldTask createWithTimeout(Duration timeout) {
    HeldTask task = new HeldTask(0);
    CompletableFuture.delayedExecutor(timeout.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
        .execute(task::requestEnd);
    return task;
  }

  void recordProgress() {
    progress.incrementAndGet();
  }

  void setTransactionCount(long count) {
    transactionCount = count;
  }

  public Heartbeat.HeldTask describeProgress() {
    return new Heartbeat.HeldTask(taskId, progress.get(), transactionCount);
  }

  /** Records that the task has to end only because its campaign has begun to drain. */
  public void markDraining() {
    isDraining = true;
  }

  boolean isDraining() {
    return isDraining;
  }

  public boolean isEnding() {
    return isEnding;
  }

  /**
   * Asks the task to end. A run ends at its next progress call and still delivers its sightings;
   * any other task is interrupted.
   */
  public synchronized void requestEnd() {
    isEnding = true;
    if (interruptibleThread != null) {
      interruptibleThread.interrupt();
    }
  }

  /** Lets {@link #requestEnd} interrupt the calling thread. */
  public synchronized void allowInterrupts() {
    interruptibleThread = Thread.currentThread();
    if (isEnding) {
      interruptibleThread.interrupt();
    }
  }

  /** Ends {@link #allowInterrupts} and clears an interrupt that it delivered. */
  public synchronized void forbidInterrupts() {
    if (isEnding) {
      Thread.interrupted();
    }
    interruptibleThread = null;
  }
}
