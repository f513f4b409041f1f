package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.linux.OpenFlags.O_CLOEXEC;
import static isofarm.sandbox.linux.OpenFlags.O_NONBLOCK;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.CLOSE_RANGE;
import static isofarm.sandbox.linux.Syscall.DUP;
import static isofarm.sandbox.linux.Syscall.DUP2;
import static isofarm.sandbox.linux.Syscall.DUP3;
import static isofarm.sandbox.linux.Syscall.EVENTFD;
import static isofarm.sandbox.linux.Syscall.EVENTFD2;
import static isofarm.sandbox.linux.Syscall.FCNTL;
import static isofarm.sandbox.linux.Syscall.IOCTL;
import static isofarm.sandbox.linux.Syscall.PIPE;
import static isofarm.sandbox.linux.Syscall.PIPE2;

import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.file.DescriptorTable;
import isofarm.sandbox.file.EventFile;
import isofarm.sandbox.file.Pipe;
import isofarm.sandbox.file.VirtualFile;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.schedule.WaitQueue;

/** Keeps the table of emulated descriptors equal to the kernel's. */
final class DescriptorCalls {
  private static final int F_DUPFD = 0;
  private static final int F_SETFD = 2;
  private static final int F_GETFL = 3;
  private static final int F_SETFL = 4;
  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final int O_ASYNC = 0x2000;
  private static final int FIONREAD = 0x541b;
  private static final int FIONBIO = 0x5421;
  private static final int FIONCLEX = 0x5450;
  private static final int FIOCLEX = 0x5451;
  private static final int CLOSE_RANGE_CLOEXEC = 4;
  private static final int EFD_SEMAPHORE = 1;

  private final WaitQueue lockWaiters;
  private final LockCalls locks;

  DescriptorCalls(Machine machine) {
    lockWaiters = machine.processes.lockWaiters;
    locks = new LockCalls(machine);
  }

  void registerHandlers(CallTable table) {
    table.addHandler(this::closeDescriptor, CLOSE);
    table.addHandler(this::closeRange, CLOSE_RANGE);
    table.addHandler(thread -> duplicateDescriptor(thread, false), DUP, DUP2);
    table.addHandler(
        thread -> duplicateDescriptor(thread, (thread.getArgument(2) & O_CLOEXEC) != 0), DUP3);
    table.addHandler(this::controlDescriptor, FCNTL);
    table.addHandler(DescriptorCalls::controlDevice, IOCTL);
    table.addHandler(thread -> createPipe(thread, 0), PIPE);
    table.addHandler(thread -> createPipe(thread, thread.getIntArgument(1)), PIPE2);
    table.addHandler(thread -> createEventFile(thread, 0), EVENTFD);
    table.addHandler(thread -> createEventFile(thread, thread.getIntArgument(1)), EVENTFD2);
  }

  /** Attaches {@code file} to the placeholder {@code descriptor}, unless that is an error. */
  static long installFile(GuestThread thread, long descriptor, VirtualFile file, int flags) {
    if (descriptor >= 0) {
      file.isNonblocking = (flags & O_NONBLOCK) != 0;
      thread.process.descriptors.setFile((int) descriptor, file, (flags & O_CLOEXEC) != 0);
    }
    return descriptor;
  }

  /** Executes a call that stores two descriptors at {@code address}, and attaches the files. */
  static long installPair(
      GuestThread thread, long address, VirtualFile first, VirtualFile second, int flags) {
    long result = thread.executeCall();
    if (result == 0) {
      installFile(thread, thread.memory.readInt(address), first, flags);
      installFile(thread, thread.memory.readInt(address + Integer.BYTES), second, flags);
    }
    return result;
  }

  /** Opens another descriptor for the emulated {@code descriptor}. */
  static long reopenDescriptor(GuestThread thread, int descriptor, int flags) {
    boolean isCloseOnExec = (flags & O_CLOEXEC) != 0;
    long copy = thread.executeCall(FCNTL, descriptor, isCloseOnExec ? F_DUPFD_CLOEXEC : F_DUPFD, 0);
    return recordCopy(thread, descriptor, copy, isCloseOnExec);
  }

  private long closeDescriptor(GuestThread thread) {
    if (thread.findFile() != null) {
      thread.process.descriptors.setFile(thread.getIntArgument(0), null, false);
    } else {
      lockWaiters.wakeTasks();
    }
    return PASS_THROUGH;
  }

  private long closeRange(GuestThread thread) {
    long result = thread.executeCall();
    if (result == 0) {
      thread.process.descriptors.closeRange(
          Integer.toUnsignedLong(thread.getIntArgument(0)),
          Integer.toUnsignedLong(thread.getIntArgument(1)),
          (thread.getIntArgument(2) & CLOSE_RANGE_CLOEXEC) != 0);
      lockWaiters.wakeTasks();
    }
    return result;
  }

  private long duplicateDescriptor(GuestThread thread, boolean isCloseOnExec) {
    lockWaiters.wakeTasks();
    return recordCopy(thread, thread.getIntArgument(0), thread.executeCall(), isCloseOnExec);
  }

  private static long recordCopy(
      GuestThread thread, int descriptor, long copy, boolean isCloseOnExec) {
    DescriptorTable descriptors = thread.process.descriptors;
    if (copy >= 0 && copy != descriptor) {
      descriptors.setFile((int) copy, descriptors.findFile(descriptor), isCloseOnExec);
    }
    return copy;
  }

  private long controlDescriptor(GuestThread thread) {
    VirtualFile file = thread.findFile();
    int command = thread.getIntArgument(1);
    long argument = thread.getArgument(2);
    if (file == null) {
      return LockCalls.isLockCommand(command) ? locks.lockRange(thread) : PASS_THROUGH;
    } else if (command == F_DUPFD || command == F_DUPFD_CLOEXEC) {
      return duplicateDescriptor(thread, command == F_DUPFD_CLOEXEC);
    } else if (command == F_SETFL && (argument & O_ASYNC) != 0) {
      throw new UnsupportedTargetException("O_ASYNC");
    } else if (command == F_GETFL) {
      // A restored process shares the placeholder, and so its flags, with earlier ones.
      return (thread.executeCall() & ~O_NONBLOCK) | (file.isNonblocking ? O_NONBLOCK : 0);
    } else if (command == F_SETFL) {
      file.isNonblocking = (argument & O_NONBLOCK) != 0;
    } else if (command == F_SETFD) {
      thread.process.descriptors.setCloseOnExec(thread.getIntArgument(0), (argument & 1) != 0);
    }
    return PASS_THROUGH;
  }

  private static long controlDevice(GuestThread thread) {
    VirtualFile file = thread.findFile();
    int request = thread.getIntArgument(1);
    if (file != null && request == FIONBIO) {
      file.isNonblocking = thread.memory.readInt(thread.getArgument(2)) != 0;
    } else if (file != null && (request == FIOCLEX || request == FIONCLEX)) {
      thread.process.descriptors.setCloseOnExec(thread.getIntArgument(0), request == FIOCLEX);
    } else if (file != null && request == FIONREAD && file.getReadableByteCount() >= 0) {
      thread.memory.writeInt(thread.getArgument(2), file.getReadableByteCount());
      return 0;
    }
    return PASS_THROUGH;
  }

  private static long createPipe(GuestThread thread, int flags) {
    Pipe pipe = new Pipe();
    return installPair(thread, thread.getArgument(0), pipe.reader, pipe.writer, flags);
  }

  private static long createEventFile(GuestThread thread, int flags) {
    VirtualFile file =
        new EventFile(
            Integer.toUnsignedLong(thread.getIntArgument(0)), (flags & EFD_SEMAPHORE) != 0);
    return installFile(thread, thread.executeCall(), file, flags);
  }
}
