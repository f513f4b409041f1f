package isofarm.target;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Enforces {@code max_instances}, or a memory budget, over all pools of one or more targets. An
 * idle instance never keeps a caller waiting: pools give up their idle instances while a caller
 * needs a permit.
 */
public final class InstanceLimit {
  /** The size of a node until an instance has been measured. */
  private static final long ASSUMED_NODE_BYTES = 512L << 20;

  private static final long EVICTION_INTERVAL_MILLIS = 500;

  private static final class Permits extends Semaphore {
    private static final long serialVersionUID = 1;

    Permits(int count) {
      super(count, true);
    }

    void changeCount(int difference) {
      if (difference < 0) {
        reducePermits(-difference);
      } else {
        release(difference);
      }
    }
  }

  private final Permits permits;

  /** 0 if the limit is fixed. */
  private final long budgetBytes;

  private int maxInstanceCount;
  private long peakInstanceBytes;
  private final AtomicInteger waiterCount = new AtomicInteger();
  private final List<InstancePool> pools = new CopyOnWriteArrayList<>();

  public InstanceLimit(int maxInstanceCount) {
    this(maxInstanceCount, 0);
  }

  private InstanceLimit(int maxInstanceCount, long budgetBytes) {
    this.maxInstanceCount = maxInstanceCount;
    this.budgetBytes = budgetBytes;
    permits = new Permits(maxInstanceCount);
  }

  /**
   * Returns a limit of as many instances as fit into {@code budgetBytes}, judged by the largest so
   * far, and at least one.
   */
  public static InstanceLimit forMemory(long budgetBytes, int nodeCount) {
    return new InstanceLimit(
        countInstances(budgetBytes, nodeCount * ASSUMED_NODE_BYTES), budgetBytes);
  }

  private static int countInstances(long budgetBytes, long instanceBytes) {
    return (int) Math.max(1, budgetBytes / instanceBytes);
  }

  /** Adapts a memory budget's limit to the size of a running instance. */
  synchronized void recordInstanceSize(LongSupplier instanceBytes) {
    peakInstanceBytes =
        budgetBytes == 0 ? 0 : Math.max(peakInstanceBytes, instanceBytes.getAsLong());
    if (peakInstanceBytes > 0) {
      int newCount = countInstances(budgetBytes, peakInstanceBytes);
      permits.changeCount(newCount - maxInstanceCount);
      maxInstanceCount = newCount;
    }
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
      // A memory limit can fall, so that one eviction frees no permit.
      long timeoutMillis = budgetBytes == 0 ? Long.MAX_VALUE : EVICTION_INTERVAL_MILLIS;
      do {
        for (InstancePool pool : pools) {
          if (pool.evictIdleInstance()) {
            break;
          }
        }
      } while (!permits.tryAcquire(timeoutMillis, TimeUnit.MILLISECONDS));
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
