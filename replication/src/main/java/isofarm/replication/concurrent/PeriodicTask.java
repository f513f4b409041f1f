package isofarm.replication.concurrent;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A daemon thread that repeats a step until it is closed. A failed step is logged and retried. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final Thread thread;
  private volatile boolean closed;

  /** One iteration of the task. */
  @FunctionalInterface
  public interface Step {
    /** Returns the delay before the next iteration. */
    Duration runStep() throws IOException, InterruptedException;
  }

  private PeriodicTask(String name, Step step) {
    thread = new Thread(() -> repeatStep(step), name);
    thread.setDaemon(true);
  }

  public static PeriodicTask startTask(String name, Step step) {
    PeriodicTask task = new PeriodicTask(name, step);
    task.thread.start();
    return task;
  }

  private void repeatStep(Step step) {
    try {
      while (!closed) {
        Thread.sleep(runLogged(step).toMillis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Duration runLogged(Step step) throws InterruptedException {
    try {
      return step.runStep();
    } catch (IOException | RuntimeException e) {
      if (!closed) {
        LOG.warn("{} failed and will be retried", thread.getName(), e);
      }
      return RETRY_DELAY;
    }
  }

  /** Interrupts the current step and waits for it to end. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
