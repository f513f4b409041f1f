package isofarm.target;

import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Controls when the threads of a target run, for races inside statements (journal/races.md). */
public interface ThreadScheduler extends AutoCloseable {
  /** A thread that is stopped at whichever instruction it had reached, as a preemption could. */
  interface Suspension {
    /** Returns whether the thread was computing, and not in a system call, when it stopped. */
    boolean isInUserCode();

    void resumeThread();
  }

  /** Returns the number of cores that the client and the target share. */
  int getCoreCount();

  /**
   * Returns the source of offsets and threads. Replays on other instances are independent trials.
   */
  RandomGenerator getRandom();

  /** Returns a function that lists the threads that have run since this call. */
  Supplier<List<Integer>> observeThreads();

  /** Lets the client's timer preempt {@code threadId}, until {@link #restorePriorities}. */
  void lowerPriority(int threadId);

  void restorePriorities();

  /** Returns null if {@code threadId} has exited, or if the system does not permit this. */
  @Nullable Suspension suspendThread(int threadId);

  /**
   * Waits for {@code durationNanos}, more precisely than a sleep, while the target has another
   * core.
   */
  void spinNanos(long durationNanos);

  @Override
  void close();
}
