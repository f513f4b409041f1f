package isofarm.standin.server;

import isofarm.shim.server.EventLoop;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A background thread, started on first use, that posts expired timers to the event loop. */
final class Timers {
  private final EventLoop eventLoop;
  private @Nullable ScheduledThreadPoolExecutor executor;

  Timers(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Runs {@code task} on the event loop's thread after {@code delayNanos}. */
  @SuppressWarnings(
      "FutureReturnValueIgnored") // Posting cannot fail, and timers are never cancelled.
  void scheduleTask(long delayNanos, Runnable task) {
    if (executor == null) {
      executor = new ScheduledThreadPoolExecutor(1);
    }
    executor.schedule(new PostingTask(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  private final class PostingTask implements Runnable {
    private final Runnable task;

    PostingTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      eventLoop.postTask(task);
    }
  }
}
