package isofarm.target;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Enforces {@code max_instances} over all pools of one or more targets. An idle instance never
 * keeps a caller waiting: pools give up their idle instances while a caller needs a permit.
 */
public final class InstanceLimit {
  private final Semaphore permits;
  private final AtomicInteger waiterCount = new AtomicInteger();
  private final List<InstancePool> pools = new CopyOnWriteArrayList<>();

  public InstanceLimit(int maxInstanceCount) {
    permits = new Semaphore(maxInstanceCount, true);
  }

  void addPool(InstancePool pool) {
    pools.add(pool);
  }

  void removePool(InstancePool pool) {
    pools.remove(pool);
  }

  /** Takes a permit if one is free and no caller is waiting. */
  boolean tryAcquirePermit() {
    return !hasWaiters() && permits.tryAcquire();
  }

  void acquirePermit() throws InterruptedException {
    if (tryAcquirePermit()) {
      return;
    }
    // A pool that adds an idle instance after this increment sees the waiter and evicts it itself.
    waiterCount.incrementAndGet();
    try {
      for (InstancePool pool : pools) {
        if (pool.evictIdleInstance()) {
          break;
        }
      }
      permits.acquire();
    } finally {
      waiterCount.decrementAndGet();
    }
  }

  boolean hasWaiters() {
    return waiterCount.get() > 0;
  }

  void releasePermit() {
    permits.release();
  }
}
