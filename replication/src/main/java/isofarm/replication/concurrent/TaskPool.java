package isofarm.replication.concurrent;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A bounded pool of daemon threads for blocking tasks. Idle threads exit. */
public final class TaskPool implements AutoCloseable {
  private final ThreadPoolExecutor executor;

  private record Task<T>(Callable<T> callable, CompletableFuture<T> future) implements Runnable {
    @Override
    public void run() {
      try {
        future.complete(callable.call());
      } catch (Exception | Error e) {
        future.completeExceptionally(e);
      }
    }
  }

  public TaskPool(String name, int threadCount, int queueCapacity) {
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(queueCapacity),
            runnable -> {
              Thread thread = new Thread(runnable, name);
              thread.setDaemon(true);
              return thread;
            });
    executor.allowCoreThreadTimeOut(true);
  }

  /** The future fails with {@link RejectedExecutionException} if the pool is full or closed. */
  public <T> CompletableFuture<T> submitTask(Callable<T> callable) {
    Task<T> task = new Task<>(callable, new CompletableFuture<>());
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      task.future.completeExceptionally(new RejectedExecutionException("too many queued tasks"));
    }
    return task.future;
  }

  /** Interrupts running tasks and fails queued ones. */
  @Override
  public void close() {
    for (Runnable task : executor.shutdownNow()) {
      ((Task<?>) task).future.completeExceptionally(new RejectedExecutionException("pool closed"));
    }
  }
}
