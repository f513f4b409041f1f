package isofarm.coordinator.leader;

import isofarm.base.TimeSource;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** The slots that got no task, and wait for one. Only the scheduler thread uses an instance. */
final class IdleSlots {
  private final TimeSource clock;
  private final Map<SlotKey, Waiter> waitersBySlot = new HashMap<>();

  /** In the order of their timeouts. */
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(Comparator.comparingLong(Waiter::endNanos).thenComparingLong(Waiter::id));

  /**
   * In the order in which slots get jobs. The lowest indexes come first, which gives all workers an
   * even load. Surplus helpers thus reach their timeout, and fuzz again (journal/time-account.md).
   */
  private final NavigableSet<Waiter> candidates =
      new TreeSet<>(
          Comparator.<Waiter>comparingInt(waiter -> waiter.request.slot().index())
              .thenComparingLong(waiter -> waiter.request.isHelper() ? ~waiter.id : waiter.id));

  private long nextWaiterId;

  private record SlotKey(String workerId, int index) {
    static SlotKey fromRequest(SlotRequest request) {
      return new SlotKey(request.slot().worker().id(), request.slot().index());
    }
  }

  private record Waiter(
      long id, SlotRequest request, long endNanos, CompletableFuture<Boolean> wakeUp) {}

  IdleSlots(TimeSource clock) {
    this.clock = clock;
  }

  /**
   * Returns a future that is true if the slot was woken, and false after {@code timeout} or the
   * slot's next request.
   */
  CompletableFuture<Boolean> addSlot(SlotRequest request, Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      return CompletableFuture.completedFuture(false);
    }
    endWait(request, false);
    Waiter waiter =
        new Waiter(
            nextWaiterId++,
            request,
            clock.getNanos() + timeout.toNanos(),
            new CompletableFuture<>());
    waitersBySlot.put(SlotKey.fromRequest(request), waiter);
    waiters.add(waiter);
    candidates.add(waiter);
    return waiter.wakeUp;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Returns a view that is read on demand. */
  Iterator<SlotRequest> iterateRequests() {
    return candidates.stream().map(Waiter::request).iterator();
  }

  /** Ends the wait of the slot of {@code request}, if there is one. */
  void endWait(SlotRequest request, boolean isWoken) {
    Waiter waiter = isEmpty() ? null : waitersBySlot.remove(SlotKey.fromRequest(request));
    if (waiter != null) {
      waiters.remove(waiter);
      candidates.remove(waiter);
      waiter.wakeUp.complete(isWoken);
    }
  }

  void wakeAllSlots() {
    List.copyOf(waiters).forEach(waiter -> endWait(waiter.request, true));
  }

  void expireSlots() {
    long nowNanos = clock.getNanos();
    while (!isEmpty() && waiters.first().endNanos <= nowNanos) {
      endWait(waiters.first().request, false);
    }
  }
}
