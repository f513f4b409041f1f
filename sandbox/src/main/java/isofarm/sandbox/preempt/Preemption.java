package isofarm.sandbox.preempt;

import org.jspecify.annotations.Nullable;

/** Suspends at most one thread, once. Its state changes only while the sandbox runs. */
public interface Preemption {
  enum State {
    ARMED,

    /** The thread does not count as activity, so the instance can be idle. */
    SUSPENDED,

    /** {@link #endPreemption} was called. */
    ENDED,

    /** The thread was resumed, because its maximum duration had passed. */
    TIMED_OUT,

    /** The process of the suspended thread has exited or was killed. */
    KILLED
  }

  State getState();

  /** Returns where the thread was suspended, or null if none has been. */
  @Nullable Hit getHit();

  /** Returns the virtual nanoseconds for which the thread has been suspended. */
  long getDuration();

  /** Disarms the preemption or resumes its thread. Does nothing in the other states. */
  void endPreemption();
}
