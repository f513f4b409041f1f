package isofarm.target;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Implements {@link Driver#pollReplies} over a selector.
 *
 * <p>If an expected reply is missing, {@code Thread.yield} lets a server on the caller's core run.
 * That is the cheapest wait, but it costs a whole time slice if a third thread is runnable, so it
 * is suspended after a slow one (journal/quiescence.md).
 */
public final class ReplyPoller {
  /** A selector's timeouts are whole milliseconds. */
  public static final Duration RESOLUTION = Duration.ofMillis(1);

  /** Bounds the share of the time that slow yields can take. */
  private static final int SUSPENSION_FACTOR = 32;

  /** Reads what has arrived, or waits for input. */
  @FunctionalInterface
  public interface InputReader {
    void readInput(long timeoutNanos) throws InterruptedException;
  }

  private final long slowYieldNanos;
  private final InputReader reader;
  private final Predicate<ReplyConsumer> delivery;
  private long suspensionEndNanos = System.nanoTime();
  private boolean expectsReply;

  /** {@code delivery} passes the complete replies on, and returns whether there was one. */
  public ReplyPoller(Duration slowYield, InputReader reader, Predicate<ReplyConsumer> delivery) {
    slowYieldNanos = slowYield.toNanos();
    this.reader = reader;
    this.delivery = delivery;
  }

  /**
   * Passes each ready key to {@code action}. A positive timeout is at least {@link #RESOLUTION}.
   */
  public static void selectKeys(Selector selector, Consumer<SelectionKey> action, long timeoutNanos)
      throws InterruptedException {
    try {
      if (timeoutNanos > 0) {
        selector.select(action, Math.max(1, TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
      } else {
        selector.selectNow(action);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  /** Lets the next poll yield, if it has no timeout. */
  public void expectReply() {
    expectsReply = true;
  }

  public boolean pollReplies(long timeoutNanos, ReplyConsumer consumer)
      throws InterruptedException {
    boolean mayYield = expectsReply;
    expectsReply = false;
    if (timeoutNanos == 0) {
      reader.readInput(0);
      return delivery.test(consumer) || (mayYield && tryYield() && pollReplies(0, consumer));
    }
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    long remainingNanos = timeoutNanos;
    while (!delivery.test(consumer)) {
      reader.readInput(remainingNanos);
      remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return delivery.test(consumer);
      }
    }
    return true;
  }

  /** Yields and returns true, unless yielding is suspended. */
  @SuppressWarnings("ThreadPriorityCheck") // Yielding affects speed only.
  private boolean tryYield() {
    long startNanos = System.nanoTime();
    if (startNanos - suspensionEndNanos < 0) {
      return false;
    }
    Thread.yield();
    long elapsedNanos = System.nanoTime() - startNanos;
    if (elapsedNanos > slowYieldNanos) {
      suspensionEndNanos = startNanos + SUSPENSION_FACTOR * elapsedNanos;
    }
    return true;
  }
}
