package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.BLOCKED;
import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.linux.Errno.E2BIG;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EDEADLK;
import static isofarm.sandbox.linux.Errno.EIDRM;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Syscall.FCNTL;
import static isofarm.sandbox.linux.Syscall.FLOCK;
import static isofarm.sandbox.linux.Syscall.SEMCTL;
import static isofarm.sandbox.linux.Syscall.SEMGET;
import static isofarm.sandbox.linux.Syscall.SEMOP;
import static isofarm.sandbox.linux.Syscall.SEMTIMEDOP;

import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.linux.FileStatus;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.time.Nanos;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * flock and System V semaphores. The kernel keeps their state, and only the waiting is emulated.
 */
final class LockCalls {
  private static final int LOCK_NB = 4;
  private static final int FLOCK_SIZE = 32;
  private static final int FLOCK_PID_OFFSET = 24;
  private static final int F_GETLK = 5;
  private static final int F_SETLK = 6;
  private static final int F_SETLKW = 7;
  private static final int F_OFD_SETLK = 37;
  private static final int F_OFD_SETLKW = 38;
  private static final int IPC_NOWAIT = 0x800;
  private static final int SEMBUF_SIZE = 6;
  private static final int MAX_OPERATION_COUNT = 500;

  private static final long POLL_PERIOD = 10 * Nanos.MILLISECOND;

  private final Machine machine;
  private boolean hasPollTimer;

  LockCalls(Machine machine) {
    this.machine = machine;
  }

  void registerHandlers(CallTable table) {
    table.addHandler(this::lockFile, FLOCK);
    table.addHandler(this::changeSemaphores, SEMOP, SEMTIMEDOP);
    table.addHandler(thread -> finishAttempt(thread, PASS_THROUGH, false), SEMCTL);
    table.addHandler(
        thread -> {
          machine.ipcObjects.hasSemaphores = true;
          long id = thread.executeCall();
          if (id >= 0) {
            machine.ipcObjects.semaphoreCreators.putIfAbsent((int) id, thread.process.node.number);
          }
          return id;
        },
        SEMGET);
  }

  static boolean isLockCommand(int command) {
    return command == F_SETLK
        || command == F_SETLKW
        || command == F_OFD_SETLK
        || command == F_OFD_SETLKW;
  }

  /** The lock commands of fcntl. */
  long lockRange(GuestThread thread) {
    int command = thread.getIntArgument(1);
    if (command == F_OFD_SETLK || command == F_OFD_SETLKW) {
      announceLock(thread);
    }
    if (command == F_SETLK || command == F_OFD_SETLK) {
      return finishAttempt(thread, PASS_THROUGH, false);
    }
    int attempt = command == F_SETLKW ? F_SETLK : F_OFD_SETLK;
    long result = thread.executeCall(FCNTL, thread.getArgument(0), attempt, thread.getArgument(2));
    if (result == -EAGAIN && command == F_SETLKW) {
      thread.lockOwnerPid = findLockOwner(thread);
      if (isWaitingFor(thread.lockOwnerPid, thread.process.pid, new HashSet<>())) {
        return -EDEADLK;
      }
    }
    return command == F_SETLKW
        ? finishAttempt(thread, result, true)
        : finishFileAttempt(thread, result, true);
  }

  private int findLockOwner(GuestThread thread) {
    long address =
        machine.sharedPage.putScratchBytes(
            Libc.getBytes(thread.memory.readStructure(thread.getArgument(2), FLOCK_SIZE)));
    thread.executeCall(FCNTL, thread.getArgument(0), F_GETLK, address);
    return thread.memory.readInt(address + FLOCK_PID_OFFSET);
  }

  /** Whether a chain of F_SETLKW calls leads from {@code waiterPid} to {@code ownerPid}. */
  private boolean isWaitingFor(int waiterPid, int ownerPid, Set<Integer> visitedPids) {
    GuestProcess waiter = machine.processes.findProcess(waiterPid);
    if (waiter == null || !visitedPids.add(waiterPid)) {
      return false;
    }
    // A woken thread's owner may be out of date. It checks for a deadlock itself when it tries
    // again.
    return waiter.threads.stream()
        .filter(thread -> thread.isWaiting() && thread.hasPendingCall)
        .anyMatch(
            thread ->
                thread.lockOwnerPid == ownerPid
                    || isWaitingFor(thread.lockOwnerPid, ownerPid, visitedPids));
  }

  private void announceLock(GuestThread thread) {
    LongConsumer listener = machine.lockListener;
    if (listener != null) {
      FileStatus.findStatus(PathArgument.fromDescriptor(thread, 0).getBaseLink(thread))
          .ifPresent(file -> listener.accept(file.inode()));
    }
  }

  private long lockFile(GuestThread thread) {
    announceLock(thread);
    int operation = thread.getIntArgument(1);
    if (!thread.isRetry) {
      // A conversion releases the old lock even if it then has to wait.
      machine.processes.lockWaiters.wakeTasks();
    }
    long result = thread.executeCall(FLOCK, thread.getArgument(0), operation | LOCK_NB);
    return finishFileAttempt(thread, result, (operation & LOCK_NB) == 0);
  }

  /** The munmap of a file's last reference releases its lock, and is not traced. */
  private long finishFileAttempt(GuestThread thread, long result, boolean mayBlock) {
    if (result == -EAGAIN
        && mayBlock
        && !hasPollTimer
        && FileStatus.findStatus(PathArgument.fromDescriptor(thread, 0).getBaseLink(thread))
            .filter(file -> machine.mappedInodes.contains(file.inode()))
            .isPresent()) {
      hasPollTimer = true;
      machine.clock.addTimer(
          thread.getTime() + POLL_PERIOD,
          /* isActivity= */ false,
          () -> {
            hasPollTimer = false;
            machine.processes.lockWaiters.wakeTasks();
          });
    }
    return finishAttempt(thread, result, mayBlock);
  }

  private long changeSemaphores(GuestThread thread) {
    long count = thread.getArgument(2);
    if (count < 1 || count > MAX_OPERATION_COUNT) {
      return count == 0 ? -EINVAL : -E2BIG;
    }
    TimeFormat.TIMESPEC.applyTimeout(
        thread, thread.isInCall(SEMTIMEDOP) ? thread.getArgument(3) : 0);
    ByteBuffer operations =
        thread.memory.readStructure(thread.getArgument(1), (int) count * SEMBUF_SIZE);
    boolean mayBlock = false;
    for (int offset = 0; offset < operations.limit(); offset += SEMBUF_SIZE) {
      short flags = operations.getShort(offset + 4);
      mayBlock |= (flags & IPC_NOWAIT) == 0 && operations.getShort(offset + 2) <= 0;
      operations.putShort(offset + 4, (short) (flags | IPC_NOWAIT));
    }
    long result =
        thread.executeCall(
            SEMOP,
            thread.getArgument(0),
            machine.sharedPage.putScratchBytes(Libc.getBytes(operations)),
            count);
    return result == -EINVAL && thread.isRetry
        ? -EIDRM
        : finishAttempt(thread, result, mayBlock && !thread.isTimedOut());
  }

  private long finishAttempt(GuestThread thread, long result, boolean mayBlock) {
    if (result != -EAGAIN) {
      machine.processes.lockWaiters.wakeTasks();
    } else if (mayBlock) {
      machine.processes.lockWaiters.addTask(thread);
      return BLOCKED;
    }
    return result;
  }
}
