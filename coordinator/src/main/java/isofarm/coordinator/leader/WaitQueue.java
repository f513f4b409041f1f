package isofarm.coordinator.leader;

import isofarm.base.TimeSource;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Long polls, which hold no thread and no lock. They time out when {@link #expireWaiters} runs. */
final class WaitQueue<T> {
  static final Duration MAX_WAIT = Duration.ofSeconds(30);

  private final TimeSource clock;
  private final AtomicLong nextWaiterId = new AtomicLong();

  /** In the order of their timeouts. */
  private final Set<Waiter<T>> waiters =
      new ConcurrentSkipListSet<>(
          Comparator.<Waiter<T>>comparingLong(Waiter::endNanos).thenComparingLong(Waiter::id));

  private record Waiter<T>(long id, T request, long endNanos, CompletableFuture<Boolean> wakeUp) {}

  WaitQueue(TimeSource clock) {
    this.clock = clock;
  }

  /** Returns a future that is true if the waiter was woken, and false after {@code maxWait}. */
  CompletableFuture<Boolean> addWaiter(T request, Duration maxWait) {
    if (maxWait.isNegative() || maxWait.isZero()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> wakeUp = new CompletableFuture<>();
    Duration timeout = maxWait.compareTo(MAX_WAIT) < 0 ? maxWait : MAX_WAIT;
    waiters.add(
        new Waiter<>(
            nextWaiterId.getAndIncrement(), request, clock.getNanos() + timeout.toNanos(), wakeUp));
    return wakeUp;
  }

  /** Ends the waits whose request satisfies {@code condition}. */
  void wakeWaiters(Predicate<T> condition) {
    for (Iterator<Waiter<T>> iterator = waiters.iterator(); iterator.hasNext(); ) {
      Waiter<T> waiter = iterator.next();
      if (condition.test(waiter.request)) {
        iterator.remove();
        waiter.wakeUp.complete(true);
      }
    }
  }

  void expireWaiters() {
    long nowNanos = clock.getNanos();
    for (Iterator<Waiter<T>> iterator = waiters.iterator(); iterator.hasNext(); ) {
      Waiter<T> waiter = iterator.next();
      if (waiter.endNanos > nowNanos) {
        break;
      }
      iterator.remove();
      waiter.wakeUp.complete(false);
    }
  }
}
