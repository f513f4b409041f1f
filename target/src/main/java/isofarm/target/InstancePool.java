package isofarm.target;

import isofarm.config.ExecutionMode;
import isofarm.history.run.Excuse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hides the start and stop times of instances. Thread-safe.
 *
 * <p>A caller must not ask for a second instance while it holds one if {@code max_instances} is
 * set, since no other may be able to start. A pool that only a pinned thread uses (see {@link
 * CpuAffinity}) starts its instances on that thread's core.
 */
public final class InstancePool implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(InstancePool.class);

  /** A faster start is no loss, or has restored a snapshot. */
  private static final Duration MIN_SLOW_START = Duration.ofMillis(300);

  private static final Duration FIRST_USE_TIME = Duration.ofSeconds(1);

  private final Target target;
  private final InstanceLimit limit;
  private final int spareCount;
  private final ExecutorService background =
      Executors.newCachedThreadPool(new DaemonThreadFactory("instance-pool"));

  /** Fresh instances, oldest first; some may still be starting. Each holds a permit. */
  private final Deque<CompletableFuture<Instance>> spares = new ArrayDeque<>();

  private final Deque<Instance> usedInstances = new ArrayDeque<>();
  private final Set<Thread> startingThreads = new HashSet<>();

  private boolean isClosed;

  /** When the latest start began and ended. The end is earlier while that start runs. */
  private volatile long startBeginNanos = System.nanoTime();

  private volatile long startEndNanos = startBeginNanos;

  /** Creates a pool that keeps {@code spareCount} fresh instances ready after its first use. */
  public InstancePool(Target target, int spareCount) {
    this.target = target;
    this.spareCount = spareCount;
    limit = target.getInstanceLimit();
    limit.addPool(this);
  }

  /** Returns {@code max_instances}, or the largest integer if there is no limit. */
  public int getMaxInstances() {
    return target.getSpec().getMaxInstanceCount();
  }

  /**
   * Makes the calling thread share a core with the fresh instances that it acquires from now on.
   * Does nothing if the pool has spares, which other threads start.
   */
  public void shareCoreWithFreshInstances() throws InterruptedException {
    if (spareCount == 0) {
      CpuAffinity.shareCoreWithTarget(target.getSpec());
    }
  }

  /**
   * Returns a process that has only just become ready. A fresh replay needs that, because no
   * schedule records how long a spare instance was idle, and the target's timers ran meanwhile.
   */
  public Instance startFreshInstance() throws InterruptedException {
    limit.acquirePermit();
    return startInstance();
  }

  /**
   * Returns a fresh instance in a sandbox, whatever the target's mode. Without {@code seed}, draws
   * one.
   */
  public Instance startSandboxedInstance(@Nullable StartSeed seed) throws InterruptedException {
    limit.acquirePermit();
    return startInstance(target.withMode(ExecutionMode.SANDBOX), seed);
  }

  /**
   * Returns a fresh native instance that can have no disk fault, and so writes faster. Discard it.
   */
  public Instance startInstanceWithoutDiskFaults() throws InterruptedException {
    limit.acquirePermit();
    return startInstance(target, StartSeed.WITHOUT_DISK_FAULTS);
  }

  public boolean usesSandbox() {
    return target.getSpec().usesSandbox();
  }

  /** Returns a new process on an empty directory. Give it back with release or discard. */
  public Instance acquireFreshInstance() throws InterruptedException {
    CompletableFuture<Instance> spare = pollSpare();
    if (spare == null) {
      limit.acquirePermit();
      startSpares(spareCount);
      return startInstance();
    }
    startSpares(spareCount);
    try {
      return awaitStart(spare);
    } catch (InterruptedException e) {
      discardWhenStarted(spare);
      throw e;
    }
  }

  private static Instance awaitStart(CompletableFuture<Instance> spare)
      throws InterruptedException {
    try {
      return spare.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new InterruptedException("the instance pool is closed");
    }
  }

  /**
   * Unless a fresh instance is ready, replaces the used instances with up to {@code count} fresh
   * ones and waits for their starts. Returns how many it started. An interrupt ends the starts.
   */
  public int prepareFreshInstances(int count) throws InterruptedException {
    List<CompletableFuture<Instance>> fresh;
    boolean needsStart;
    synchronized (this) {
      needsStart = spares.isEmpty();
      if (needsStart) {
        evictIdleInstances();
        startSpares(count);
      }
      fresh = List.copyOf(spares);
    }
    try {
      for (CompletableFuture<Instance> spare : fresh) {
        awaitStart(spare);
      }
    } catch (InterruptedException e) {
      cancelStarts();
      throw e;
    }
    return needsStart ? fresh.size() : 0;
  }

  private synchronized void cancelStarts() {
    evictIdleInstances();
    startingThreads.forEach(Thread::interrupt);
  }

  /** Returns an instance without keys, which may have been used before. */
  public Instance acquireResetInstance() throws InterruptedException {
    for (Instance used = pollUsedInstance(); used != null; used = pollUsedInstance()) {
      if (resetOrDiscard(used)) {
        return used;
      }
    }
    return acquireFreshInstance();
  }

  private boolean resetOrDiscard(Instance instance) throws InterruptedException {
    boolean isReset = false;
    try {
      isReset = instance.listSanitizerReports().isEmpty() && instance.resetData();
    } catch (TargetFailureException e) {
      LOGGER.debug("replacing an instance that failed during its reset", e);
      target.getExcuses().countExcuse(Excuse.FAILED_RESET);
    } finally {
      if (!isReset) {
        discardInstance(instance);
      }
    }
    return isReset;
  }

  /**
   * Gives back a working instance, which {@link #acquireResetInstance} may return later if it is
   * native.
   */
  public void releaseInstance(Instance instance) {
    if (instance.getSeed().isPresent()) {
      discardInstance(instance);
    } else {
      keepInstance(instance);
    }
  }

  private synchronized void keepInstance(Instance instance) {
    if (isClosed || limit.hasWaiters()) {
      discardInstance(instance);
      return;
    }
    // The oldest goes, so that no property of one process affects every accelerated replay.
    if (usedInstances.size() >= Math.max(1, spareCount)) {
      discardInstance(usedInstances.removeLast());
    }
    usedInstances.push(instance);
  }

  /**
   * Stops a native {@code instance} in the background. A sandboxed one stops at once, so that the
   * next start finds its snapshot.
   */
  public void discardInstance(Instance instance) {
    if (instance.getSeed().isPresent()) {
      stopInstance(instance);
    } else {
      stopInBackground(instance);
    }
  }

  private synchronized void stopInBackground(Instance instance) {

    if (isClosed) {
      stopInstance(instance);
    } else {
      background.execute(() -> stopInstance(instance));
    }
  }

  /** Stops one idle instance, and returns whether there was one. */
  synchronized boolean evictIdleInstance() {
    if (!usedInstances.isEmpty()) {
      discardInstance(usedInstances.removeLast());
    } else if (!spares.isEmpty()) {
      discardWhenStarted(spares.removeLast());
    } else {
      return false;
    }
    return true;
  }

  /** Stops the idle instances in the background. */
  public void evictIdleInstances() {
    while (evictIdleInstance()) {
      // Each call hands one instance to a background thread.
    }
  }

  private synchronized @Nullable CompletableFuture<Instance> pollSpare() {
    return spares.poll();
  }

  private synchronized @Nullable Instance pollUsedInstance() {
    return usedInstances.poll();
  }

  private synchronized void startSpares(int count) {
    while (!isClosed && spares.size() < count && limit.tryAcquirePermit()) {
      CompletableFuture<Instance> spare = new CompletableFuture<>();
      spares.add(spare);
      background.execute(() -> startSpare(spare));
    }
  }

  private void startSpare(CompletableFuture<Instance> spare) {
    synchronized (this) {
      startingThreads.add(Thread.currentThread());
      if (isClosed) {
        Thread.currentThread().interrupt();
      }
    }
    try {
      spare.complete(startInstance());
    } catch (InterruptedException | RuntimeException e) {
      forgetFailedSpare(spare);
      spare.completeExceptionally(e);
    } finally {
      synchronized (this) {
        startingThreads.remove(Thread.currentThread());
      }
    }
  }

  /** A failed spare holds no permit, so evicting it would not help a waiting caller. */
  private synchronized void forgetFailedSpare(CompletableFuture<Instance> spare) {
    spares.removeIf(candidate -> candidate == spare);
  }

  private Instance startInstance() throws InterruptedException {
    return startInstance(target, null);
  }

  /** Starts an instance with a permit that the caller holds, and releases the permit on failure. */
  private Instance startInstance(Target started, @Nullable StartSeed seed)
      throws InterruptedException {
    startBeginNanos = System.nanoTime();
    try {
      Instance instance = StartRetries.startInstance(started, seed);
      limit.recordInstanceSize(instance::measureMemoryBytes);
      return instance;
    } catch (InterruptedException | RuntimeException e) {
      limit.releasePermit();
      throw e;
    } finally {
      startEndNanos = System.nanoTime();
    }
  }

  /**
   * Returns whether a slow start is running or has just ended. An interrupt would now discard its
   * instance or snapshot, and the next replay would need another.
   */
  public boolean isWarmingUp() {
    long beginNanos = startBeginNanos;
    long nowNanos = System.nanoTime();
    long endNanos = startEndNanos - beginNanos < 0 ? nowNanos : startEndNanos;
    return endNanos - beginNanos >= MIN_SLOW_START.toNanos()
        && nowNanos - endNanos < FIRST_USE_TIME.toNanos();
  }

  private void discardWhenStarted(CompletableFuture<Instance> spare) {
    var unused = spare.thenAccept(this::stopInBackground);
  }

  private void stopInstance(Instance instance) {
    try {
      limit.recordInstanceSize(instance::measureMemoryBytes);
      instance.close();
    } finally {
      limit.releasePermit();
    }
  }

  /** Stops the idle instances and waits for them. Acquired instances stop when they come back. */
  @Override
  public void close() {
    limit.removePool(this);
    synchronized (this) {
      cancelStarts();
      isClosed = true;
      background.shutdown();
    }
    try {
      background.awaitTermination(
          2 * target.getSpec().stopTimeout().toMillis() + 1000, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
