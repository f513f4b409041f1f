package isofarm.target.thread;

import isofarm.target.CpuAffinity;
import isofarm.target.Instance;
import isofarm.target.ThreadScheduler;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Influences the kernel's scheduler through affinities, priorities and ptrace(2). */
public final class NativeThreadScheduler implements ThreadScheduler {
  private final Instance instance;
  private final @Nullable SharedCore sharedCore;
  private final int coreCount;
  private final PreciseSleep preciseSleep;
  private final ThreadPriorities priorities = new ThreadPriorities();

  public NativeThreadScheduler(Instance instance, boolean sharesOneCore) {
    this.instance = instance;
    sharedCore = sharesOneCore ? new SharedCore(instance) : null;
    coreCount = CpuAffinity.listThreadCores().size();
    preciseSleep = new PreciseSleep();
  }

  @Override
  public int getCoreCount() {
    return coreCount;
  }

  /** No seed could repeat a native race, whose timing is the host's. */
  @Override
  public RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }

  @Override
  public Supplier<List<Integer>> observeThreads() {
    return new ThreadActivity(instance.listProcessIds())::listActiveThreads;
  }

  @Override
  public void lowerPriority(int threadId) {
    priorities.lowerPriority(threadId);
  }

  @Override
  public void restorePriorities() {
    priorities.restoreGroups();
  }

  @Override
  public ThreadScheduler.@Nullable Suspension suspendThread(int threadId) {
    return SuspendedThread.suspendThread(threadId);
  }

  @Override
  public void spinNanos(long durationNanos) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < durationNanos) {
      Thread.onSpinWait();
    }
  }

  @Override
  public void close() {
    preciseSleep.close();
    if (sharedCore != null) {
      sharedCore.close();
    }
  }
}
