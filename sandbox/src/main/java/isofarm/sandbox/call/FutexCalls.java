package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.BLOCKED;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EDEADLK;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.ENOSYS;
import static isofarm.sandbox.linux.Errno.EPERM;
import static isofarm.sandbox.linux.Errno.ESRCH;
import static isofarm.sandbox.linux.Errno.ETIMEDOUT;
import static isofarm.sandbox.linux.Syscall.FUTEX;

import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.guest.FutexTable;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.guest.ProcessTable;
import isofarm.sandbox.linux.ErrnoException;
import isofarm.sandbox.time.NodeClock;
import java.util.List;

/** futex(2) without the kernel. Nothing here needs to be atomic, since no guest is running. */
final class FutexCalls {
  private static final int FUTEX_WAIT = 0;
  private static final int FUTEX_WAKE = 1;
  private static final int FUTEX_REQUEUE = 3;
  private static final int FUTEX_CMP_REQUEUE = 4;
  private static final int FUTEX_WAKE_OP = 5;
  private static final int FUTEX_LOCK_PI = 6;
  private static final int FUTEX_UNLOCK_PI = 7;
  private static final int FUTEX_TRYLOCK_PI = 8;
  private static final int FUTEX_WAIT_BITSET = 9;
  private static final int FUTEX_WAKE_BITSET = 10;
  private static final int FUTEX_WAIT_REQUEUE_PI = 11;
  private static final int FUTEX_CMP_REQUEUE_PI = 12;
  private static final int FUTEX_LOCK_PI2 = 13;
  private static final int FUTEX_PRIVATE_FLAG = 128;
  private static final int FUTEX_CLOCK_REALTIME = 256;
  private static final int FUTEX_WAITERS = 0x80000000;
  private static final int FUTEX_OWNER_DIED = 0x40000000;
  private static final int FUTEX_TID_MASK = 0x3fffffff;
  private static final int ALL_BITS = -1;

  private final FutexTable futexes;
  private final ProcessTable processes;

  FutexCalls(Machine machine) {
    futexes = machine.futexes;
    processes = machine.processes;
  }

  void registerHandlers(CallTable table) {
    table.addHandler(this::handleFutex, FUTEX);
  }

  /** Such a call is restarted after every signal handler. */
  static boolean isLockCall(GuestThread thread) {
    return thread.isInCall(FUTEX)
        && (getOperation(thread) == FUTEX_LOCK_PI || getOperation(thread) == FUTEX_LOCK_PI2);
  }

  private static int getOperation(GuestThread thread) {
    return thread.getIntArgument(1) & ~(FUTEX_PRIVATE_FLAG | FUTEX_CLOCK_REALTIME);
  }

  private static FutexTable.Futex getFutex(GuestThread thread, int argumentIndex) {
    long address = thread.getArgument(argumentIndex);
    if (address % Integer.BYTES != 0) {
      throw new ErrnoException(EINVAL);
    }
    return new FutexTable.Futex(
        thread.process, address, (thread.getIntArgument(1) & FUTEX_PRIVATE_FLAG) != 0);
  }

  private long handleFutex(GuestThread thread) {
    FutexTable.Futex futex = getFutex(thread, 0);
    int value = thread.getIntArgument(2);
    int lastArgument = thread.getIntArgument(5);
    return switch (getOperation(thread)) {
      case FUTEX_WAIT -> waitOnFutex(thread, futex, ALL_BITS);
      case FUTEX_WAIT_BITSET ->
          lastArgument == 0 ? -EINVAL : waitOnFutex(thread, futex, lastArgument);
      case FUTEX_WAKE -> wakeWaiters(futex, ALL_BITS, Math.max(1, value));
      case FUTEX_WAKE_BITSET ->
          lastArgument == 0 ? -EINVAL : wakeWaiters(futex, lastArgument, Math.max(1, value));
      case FUTEX_REQUEUE -> requeueWaiters(thread, futex);
      case FUTEX_CMP_REQUEUE ->
          thread.memory.readInt(futex.address()) == lastArgument
              ? requeueWaiters(thread, futex)
              : -EAGAIN;
      case FUTEX_WAKE_OP -> updateAndWake(thread, futex);
      case FUTEX_LOCK_PI, FUTEX_LOCK_PI2, FUTEX_TRYLOCK_PI -> lockFutex(thread, futex);
      case FUTEX_UNLOCK_PI -> unlockFutex(thread, futex);
      case FUTEX_WAIT_REQUEUE_PI, FUTEX_CMP_REQUEUE_PI ->
          throw new UnsupportedTargetException("FUTEX_WAIT_REQUEUE_PI");
      default -> -ENOSYS;
    };
  }

  private long waitOnFutex(GuestThread thread, FutexTable.Futex futex, int bitset) {
    if (!thread.isRetry) {
      applyTimeout(thread);
      int expectedValue = thread.getIntArgument(2);
      if (thread.memory.readInt(futex.address()) != expectedValue) {
        return -EAGAIN;
      }
      futexes.addWaiter(new FutexTable.Waiter(thread, futex, expectedValue, bitset, false));
    }
    return !futexes.isWaiting(thread) ? 0 : thread.isTimedOut() ? -ETIMEDOUT : BLOCKED;
  }

  private static void applyTimeout(GuestThread thread) {
    long address = thread.getArgument(3);
    if (getOperation(thread) == FUTEX_WAIT) {
      TimeFormat.TIMESPEC.applyTimeout(thread, address);
    } else if (address != 0) {
      boolean isWallClock =
          getOperation(thread) == FUTEX_LOCK_PI
              || (thread.getIntArgument(1) & FUTEX_CLOCK_REALTIME) != 0;
      thread.setDeadline(
          isWallClock ? NodeClock.CLOCK_REALTIME : NodeClock.CLOCK_MONOTONIC,
          TimeFormat.TIMESPEC.readNanos(thread, address));
    }
  }

  private int wakeWaiters(FutexTable.Futex futex, int bitset, int maxCount) {
    List<FutexTable.Waiter> waiters = futexes.findWaiters(futex, bitset, maxCount);
    waiters.forEach(futexes::wakeWaiter);
    return waiters.size();
  }

  private long requeueWaiters(GuestThread thread, FutexTable.Futex futex) {
    FutexTable.Futex destination = getFutex(thread, 4);
    if (thread.getIntArgument(2) < 0 || thread.getIntArgument(3) < 0) {
      return -EINVAL;
    }
    long wokenCount = wakeWaiters(futex, ALL_BITS, thread.getIntArgument(2));
    List<FutexTable.Waiter> waiters =
        futexes.findWaiters(futex, ALL_BITS, thread.getIntArgument(3));
    for (FutexTable.Waiter waiter : waiters) {
      if (waiter.thread().process != thread.process) {
        throw new UnsupportedTargetException("FUTEX_REQUEUE of a thread of another process");
      }
      futexes.removeWaiter(waiter.thread());
      int value = thread.memory.readInt(destination.address());
      futexes.addWaiter(
          new FutexTable.Waiter(waiter.thread(), destination, value, waiter.bitset(), false));
    }
    return wokenCount + waiters.size();
  }

  /** The last argument encodes an operation, a comparison and their 12-bit operands. */
  private long updateAndWake(GuestThread thread, FutexTable.Futex futex) {
    FutexTable.Futex second = getFutex(thread, 4);
    int code = thread.getIntArgument(5);
    int operand = code < 0 ? 1 << (code << 8 >> 20) : code << 8 >> 20;
    int oldValue = thread.memory.readInt(second.address());
    int newValue =
        switch (code >> 28 & 7) {
          case 0 -> operand;
          case 1 -> oldValue + operand;
          case 2 -> oldValue | operand;
          case 3 -> oldValue & ~operand;
          case 4 -> oldValue ^ operand;
          default -> throw new ErrnoException(ENOSYS);
        };
    thread.memory.writeInt(second.address(), newValue);
    int order = Integer.compare(oldValue, code << 20 >> 20);
    boolean isSatisfied =
        switch (code >> 24 & 15) {
          case 0 -> order == 0;
          case 1 -> order != 0;
          case 2 -> order < 0;
          case 3 -> order <= 0;
          case 4 -> order > 0;
          case 5 -> order >= 0;
          default -> throw new ErrnoException(ENOSYS);
        };
    long wokenCount = wakeWaiters(futex, ALL_BITS, Math.max(1, thread.getIntArgument(2)));
    return wokenCount
        + (isSatisfied ? wakeWaiters(second, ALL_BITS, Math.max(1, thread.getIntArgument(3))) : 0);
  }

  /** There are no priorities to inherit, so this is a fair mutex. */
  private long lockFutex(GuestThread thread, FutexTable.Futex futex) {
    if (thread.isRetry && !futexes.isWaiting(thread)) {
      return 0;
    }
    int value = thread.memory.readInt(futex.address());
    int ownerTid = value & FUTEX_TID_MASK;
    boolean isOwnerAlive = processes.findThread(ownerTid) != null;
    if (ownerTid == 0 || (thread.isRetry && !isOwnerAlive)) {
      thread.memory.writeInt(
          futex.address(),
          (value & ~FUTEX_TID_MASK) | (ownerTid == 0 ? 0 : FUTEX_OWNER_DIED) | thread.tid);
      return 0;
    } else if (ownerTid == thread.tid) {
      return -EDEADLK;
    } else if (!isOwnerAlive) {
      return -ESRCH;
    } else if (getOperation(thread) == FUTEX_TRYLOCK_PI) {
      return -EAGAIN;
    } else if (!thread.isRetry) {
      applyTimeout(thread);
      futexes.addWaiter(new FutexTable.Waiter(thread, futex, value, ALL_BITS, true));
    }
    thread.memory.writeInt(futex.address(), value | FUTEX_WAITERS);
    return thread.isTimedOut() ? -ETIMEDOUT : BLOCKED;
  }

  private long unlockFutex(GuestThread thread, FutexTable.Futex futex) {
    if ((thread.memory.readInt(futex.address()) & FUTEX_TID_MASK) != thread.tid) {
      return -EPERM;
    }
    List<FutexTable.Waiter> successor = futexes.findWaiters(futex, ALL_BITS, 1);
    thread.memory.writeInt(
        futex.address(), successor.isEmpty() ? 0 : successor.get(0).thread().tid | FUTEX_WAITERS);
    successor.forEach(futexes::wakeWaiter);
    return 0;
  }
}
