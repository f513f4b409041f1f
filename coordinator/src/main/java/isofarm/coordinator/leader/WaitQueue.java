package isofarm.coordinator.leader;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Long polls that wait for a condition, oldest first. They hold no thread. */
final class WaitQueue {
  private static final Duration MAX_WAIT = Duration.ofSeconds(30);

  private final Set<Waiter> waiters = new LinkedHashSet<>();

  private record Waiter(BooleanSupplier condition, CompletableFuture<Boolean> wakeUp) {}

  /** Returns a future that is true if the waiter was woken, and false after {@code maxWait}. */
  CompletableFuture<Boolean> addWaiter(BooleanSupplier condition, Duration maxWait) {
    Waiter waiter = new Waiter(condition, new CompletableFuture<>());
    synchronized (this) {
      waiters.add(waiter);
    }
    Duration timeout = maxWait.compareTo(MAX_WAIT) < 0 ? maxWait : MAX_WAIT;
    return waiter
        .wakeUp()
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((unusedResult, unusedFailure) -> removeWaiter(waiter));
  }

  /** Wakes up to {@code maxCount} waiters whose condition holds. */
  void wakeWaiters(long maxCount) {
    if (maxCount > 0) {
      copyWaiters().stream()
          .filter(waiter -> waiter.condition().getAsBoolean())
          .limit(maxCount)
          .forEachOrdered(waiter -> waiter.wakeUp().complete(true));
    }
  }

  void wakeAllWaiters() {
    copyWaiters().forEach(waiter -> waiter.wakeUp().complete(true));
  }

  /** Conditions and continuations take other locks, so they run on a copy, without this one. */
  private synchronized List<Waiter> copyWaiters() {
    return List.copyOf(waiters);
  }

  private synchronized void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
  }
}
