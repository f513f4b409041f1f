package isofarm.sandbox.call;

import isofarm.sandbox.guest.GuestThread;

/** Decides a system call. It runs again each time that a blocked thread wakes. */
@FunctionalInterface
interface CallHandler {
  /** The thread waits for its wait queues, its deadline or a signal. */
  long BLOCKED = Long.MIN_VALUE;

  /** The kernel executes the call. Only for a call that the handler has not executed. */
  long PASS_THROUGH = Long.MIN_VALUE + 1;

  /** The thread waits for its deadline, while the instance is not idle. No signal interrupts it. */
  long BUSY = Long.MIN_VALUE + 2;

  /** The handler has ended or suspended the thread. */
  long DETACHED = Long.MIN_VALUE + 3;

  /** Returns the call's result, a negated errno, or one of the constants above. */
  long handleCall(GuestThread thread);
}
