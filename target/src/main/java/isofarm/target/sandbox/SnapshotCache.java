package isofarm.target.sandbox;

import com.sun.management.OperatingSystemMXBean;
import isofarm.history.step.SandboxSteps;
import isofarm.sandbox.Sandbox;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The idle sandboxes of one launcher that have a snapshot. Thread-safe. */
final class SnapshotCache {
  /** The idle snapshots of all workers of a machine may occupy an eighth of its memory. */
  static final long MAX_TOTAL_BYTES =
      ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize()
          / 8;

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
  private static final AtomicLong TOTAL_BYTES = new AtomicLong();

  /** The part of {@link #MAX_TOTAL_BYTES} for all launchers of this process. */
  private static volatile long budgetBytes = MAX_TOTAL_BYTES;

  /** One stay of a sandbox in the cache. */
  private record Entry(StartedSandbox started, long number) {}

  /** The most recently used first. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  /** Fuzzing uses each of its starts with and without the agent. */
  private final int capacity =
      2 * SandboxSteps.VARIED_START_COUNT + Runtime.getRuntime().availableProcessors();

  private final Consumer<Sandbox> closeAction;
  private long entryCount;

  /** {@code closeAction} receives each sandbox that is evicted. */
  SnapshotCache(Consumer<Sandbox> closeAction) {
    this.closeAction = closeAction;
  }

  static void setMachineShare(double share) {
    budgetBytes = (long) (share * MAX_TOTAL_BYTES);
  }

  synchronized @Nullable StartedSandbox takeSandbox(StartedSandbox.Key key) {
    Entry entry =
        entries.stream().filter(each -> each.started().key.equals(key)).findFirst().orElse(null);
    return entry != null && removeEntry(entry) ? entry.started() : null;
  }

  void addSandbox(StartedSandbox started) {
    Entry entry;
    synchronized (this) {
      entry = new Entry(started, entryCount++);
      entries.addFirst(entry);
      TOTAL_BYTES.addAndGet(started.getSnapshotBytes());
    }
    // The latest snapshot takes the memory that its slot's instance has just released.
    evictSandboxes(
        () -> entries.size() > capacity || (entries.size() > 1 && TOTAL_BYTES.get() > budgetBytes));
    long number = entry.number();
    CompletableFuture.delayedExecutor(IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> evictSandboxes(() -> entries.getLast().number() <= number));
  }

  /** Closes the least recently used sandbox while there is one and {@code needsEviction} holds. */
  void evictSandboxes(BooleanSupplier needsEviction) {
    while (true) {
      Entry oldest;
      synchronized (this) {
        if (entries.isEmpty() || !needsEviction.getAsBoolean()) {
          return;
        }
        oldest = entries.getLast();
        removeEntry(oldest);
      }
      closeAction.accept(oldest.started().sandbox);
    }
  }

  private boolean removeEntry(Entry entry) {
    TOTAL_BYTES.addAndGet(-entry.started().getSnapshotBytes());
    return entries.remove(entry);
  }
}
