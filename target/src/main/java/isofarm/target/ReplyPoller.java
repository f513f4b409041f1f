package isofarm.target;

import java.time.Duration;
import java.util.function.Predicate;

/** Implements {@link Driver#pollReplies} over a {@link Transport}. */
public final class ReplyPoller {

  /** Reads what has arrived, or waits for input. */
  @FunctionalInterface
  public interface InputReader {
    void readInput(long timeoutNanos) throws InterruptedException;
  }

  private final Transport transport;
  private final TargetClock clock;
  private final Duration slowYield;
  private final InputReader reader;
  private final Predicate<ReplyConsumer> delivery;

  private boolean expectsReply;

  /** {@code delivery} passes the complete replies on, and returns whether there was one. */
  public ReplyPoller(
      Transport transport,
      Duration slowYield,
      InputReader reader,
      Predicate<ReplyConsumer> delivery) {
    this.transport = transport;
    clock = transport.getClock();
    this.slowYield = slowYield;
    this.reader = reader;
    this.delivery = delivery;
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
      return delivery.test(consumer)
          || (mayYield && transport.yieldToServer(slowYield) && pollReplies(0, consumer));
    }
    long deadlineNanos = clock.getNanos() + timeoutNanos;
    long remainingNanos = timeoutNanos;
    while (!delivery.test(consumer)) {
      reader.readInput(remainingNanos);
      remainingNanos = deadlineNanos - clock.getNanos();
      if (remainingNanos <= 0) {
        return delivery.test(consumer);
      }
    }
    return true;
  }
}
