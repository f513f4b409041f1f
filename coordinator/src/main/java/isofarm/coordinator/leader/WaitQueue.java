package isofarm.coordinator.leader;

import isofarm.base.TimeSource;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Long polls, oldest first. They hold no thread, and time out when {@link #wakeWaiters} runs. */
final class WaitQueue<T> {
  private static final Duration MAX_WAIT = Duration.ofSeconds(30);

  private final TimeSource clock;
  private final Set<Waiter<T>> waiters = new LinkedHashSet<>();

  private record Waiter<T>(T request, long endNanos, CompletableFuture<Boolean> wakeUp) {}

  WaitQueue(TimeSource clock) {
    this.clock = clock;
  }

  /** Returns a future that is true if the waiter was woken, and false after {@code maxWait}. */
  synchronized CompletableFuture<Boolean> addWaiter(T request, Duration maxWait) {
    if (maxWait.isNegative() || maxWait.isZero()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> wakeUp = new CompletableFuture<>();
    Duration timeout = maxWait.compareTo(MAX_WAIT) < 0 ? maxWait : MAX_WAIT;
    waiters.add(new Waiter<>(request, clock.getNanos() + timeout.toNanos(), wakeUp));
    return wakeUp;
  }

  synchronized List<T> listRequests() {
    return waiters.stream().map(Waiter::request).toList();
  }

  /** Ends the waits whose request satisfies {@code condition}, and those that have timed out. */
  void wakeWaiters(Predicate<T> condition) {
    long nowNanos = clock.getNanos();
    for (Waiter<T> waiter : copyWaiters()) {
      boolean isWoken = condition.test(waiter.request());
      if (isWoken || nowNanos - waiter.endNanos() >= 0) {
        removeWaiter(waiter);
        waiter.wakeUp().complete(isWoken);
      }
    }
  }

  /** Conditions and continuations take other locks, so they run on a copy, without this one. */
  private synchronized List<Waiter<T>> copyWaiters() {
    return List.copyOf(waiters);
  }

  private synchronized void removeWaiter(Waiter<T> waiter) {
    waiters.remove(waiter);
  }
}
