package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.BLOCKED;
import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.ENOSYS;
import static isofarm.sandbox.linux.Errno.EPIPE;
import static isofarm.sandbox.linux.Signals.SIGPIPE;
import static isofarm.sandbox.linux.Syscall.COPY_FILE_RANGE;
import static isofarm.sandbox.linux.Syscall.LSEEK;
import static isofarm.sandbox.linux.Syscall.PREAD64;
import static isofarm.sandbox.linux.Syscall.PREADV2;
import static isofarm.sandbox.linux.Syscall.PWRITEV2;
import static isofarm.sandbox.linux.Syscall.READ;
import static isofarm.sandbox.linux.Syscall.READV;
import static isofarm.sandbox.linux.Syscall.RECVFROM;
import static isofarm.sandbox.linux.Syscall.RECVMMSG;
import static isofarm.sandbox.linux.Syscall.RECVMSG;
import static isofarm.sandbox.linux.Syscall.SENDFILE;
import static isofarm.sandbox.linux.Syscall.SENDMMSG;
import static isofarm.sandbox.linux.Syscall.SENDMSG;
import static isofarm.sandbox.linux.Syscall.SENDTO;
import static isofarm.sandbox.linux.Syscall.SPLICE;
import static isofarm.sandbox.linux.Syscall.TEE;
import static isofarm.sandbox.linux.Syscall.WRITE;
import static isofarm.sandbox.linux.Syscall.WRITEV;

import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.file.EventFile;
import isofarm.sandbox.file.VirtualFile;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.guest.Refusals;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.guest.SignalFile;
import isofarm.sandbox.guest.Trace;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Syscall;
import isofarm.sandbox.linux.Tracer;
import isofarm.sandbox.network.Address;
import isofarm.sandbox.network.DatagramSocket;
import isofarm.sandbox.network.Socket;
import isofarm.sandbox.network.StreamSocket;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads and writes of emulated files. Those of other descriptors pass to the kernel. */
final class TransferCalls {
  private static final int MSG_OOB = 1;
  private static final int MSG_PEEK = 2;
  private static final int MSG_TRUNC = 0x20;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int MSG_WAITALL = 0x100;
  private static final int MSG_ERRQUEUE = 0x2000;
  private static final int MSG_NOSIGNAL = 0x4000;
  private static final int SEEK_CUR = 1;
  private static final int SIGNALFD_SIGINFO_SIZE = 128;

  // The size of a struct msghdr, and offsets in it. A struct mmsghdr adds the length.
  private static final int HEADER_SIZE = 56;
  private static final int NAME_OFFSET = 0;
  private static final int NAME_LENGTH_OFFSET = 8;
  private static final int VECTOR_OFFSET = 16;
  private static final int VECTOR_LENGTH_OFFSET = 24;
  private static final int CONTROL_LENGTH_OFFSET = 40;

  /** Handles a call whose first argument is an emulated descriptor. */
  private interface FileHandler {
    long handleCall(GuestThread thread, VirtualFile file);
  }

  private final Trace trace;
  private final Refusals refusals;
  private final SocketAddresses addresses;
  private final ByteBuffer buffer = Libc.createStructure(Tracer.BUFFER_SIZE);

  TransferCalls(Machine machine) {
    trace = machine.trace;
    refusals = machine.refusals;
    addresses = new SocketAddresses(machine);
  }

  void registerHandlers(CallTable table) {
    addHandler(
        table,
        VirtualFile.class,
        (thread, file) -> receiveBytes(thread, file, IoVector.fromArguments(thread), 0),
        READ);
    addHandler(
        table,
        VirtualFile.class,
        (thread, file) -> sendBytes(thread, file, IoVector.fromArguments(thread), 0, null),
        WRITE);
    addHandler(
        table,
        VirtualFile.class,
        (thread, file) -> receiveBytes(thread, file, readVector(thread), 0),
        READV);
    addHandler(
        table,
        VirtualFile.class,
        (thread, file) -> sendBytes(thread, file, readVector(thread), 0, null),
        WRITEV);
    addHandler(table, Socket.class, this::receiveFrom, RECVFROM);
    addHandler(table, Socket.class, this::sendTo, SENDTO);
    addHandler(
        table,
        Socket.class,
        (thread, file) -> receiveMessage(thread, file, thread.getIntArgument(2)),
        RECVMSG);
    addHandler(
        table,
        Socket.class,
        (thread, file) -> sendMessage(thread, file, thread.getIntArgument(2)),
        SENDMSG);
    addHandler(
        table,
        Socket.class,
        (thread, file) ->
            countMessage(thread, receiveMessage(thread, file, thread.getIntArgument(3))),
        RECVMMSG);
    addHandler(
        table,
        Socket.class,
        (thread, file) -> countMessage(thread, sendMessage(thread, file, thread.getIntArgument(3))),
        SENDMMSG);
    table.addHandler(this::sendFile, SENDFILE);
    table.addHandler(thread -> refuseEmulatedFiles(thread, 1), TEE);
    table.addHandler(thread -> refuseEmulatedFiles(thread, 2), SPLICE);
    table.addHandler(
        thread -> hasEmulatedFile(thread, 2) ? -EINVAL : PASS_THROUGH, COPY_FILE_RANGE);
    // After ENOSYS, the C library repeats a call without flags as readv or writev.
    table.addHandler(
        thread -> thread.findFile() == null ? PASS_THROUGH : -ENOSYS, PREADV2, PWRITEV2);
  }

  private static void addHandler(
      CallTable table, Class<? extends VirtualFile> type, FileHandler handler, Syscall call) {
    table.addHandler(
        thread -> {
          VirtualFile file = thread.findFile();
          if (file instanceof StreamSocket) {
            thread.lastDescriptor = thread.getIntArgument(0);
          }
          return file != null && type.isInstance(file)
              ? handler.handleCall(thread, file)
              : PASS_THROUGH;
        },
        call);
  }

  /** EINVAL means that the files do not support the call, and callers then copy the data. */
  private long refuseEmulatedFiles(GuestThread thread, int secondIndex) {
    if (!hasEmulatedFile(thread, secondIndex)) {
      return PASS_THROUGH;
    }
    refusals.recordRefusal(thread, "splice or tee with a pipe or socket");
    return -EINVAL;
  }

  private static boolean hasEmulatedFile(GuestThread thread, int secondIndex) {
    return thread.findFile() != null
        || thread.process.descriptors.findFile(thread.getIntArgument(secondIndex)) != null;
  }

  /** Copies through the scratch memory, which a blocked call fills again. */
  private long sendFile(GuestThread thread) {
    VirtualFile file = thread.findFile();
    int source = thread.getIntArgument(1);
    if (file == null || thread.process.descriptors.findFile(source) != null) {
      return refuseEmulatedFiles(thread, 1);
    }
    long offsetAddress = thread.getArgument(2);
    long offset =
        offsetAddress == 0
            ? thread.executeCall(LSEEK, source, 0, SEEK_CUR)
            : thread.memory.readLong(offsetAddress);
    long result = offset;
    while (result >= 0) {
      long length =
          Math.min(thread.getArgument(3) - thread.transferredByteCount, SharedPage.SCRATCH_SIZE);
      result = thread.executeCall(PREAD64, source, SharedPage.SCRATCH_ADDRESS, length, offset);
      if (result <= 0) {
        break;
      }
      byte[] bytes =
          Libc.getBytes(thread.memory.readStructure(SharedPage.SCRATCH_ADDRESS, (int) result));
      trace.recordBytes(bytes);
      result = file.writeData(bytes);
      offset += Math.max(0, result);
      thread.transferredByteCount += Math.max(0, result);
    }
    if (offsetAddress != 0) {
      thread.memory.writeLongs(offsetAddress, offset);
    } else if (offset >= 0) {
      thread.executeCall(LSEEK, source, offset, 0);
    }
    if (result == -EPIPE && thread.transferredByteCount == 0) {
      thread.process.signals.sendSignal(thread, SIGPIPE);
    }
    return finishTransfer(
        thread, file, (int) result, 0, file instanceof Socket socket ? socket.sendTimeout : 0);
  }

  private static IoVector readVector(GuestThread thread) {
    return IoVector.readVector(thread, thread.getArgument(1), thread.getIntArgument(2));
  }

  private static IoVector readVector(GuestThread thread, ByteBuffer header) {
    return IoVector.readVector(
        thread, header.getLong(VECTOR_OFFSET), header.getLong(VECTOR_LENGTH_OFFSET));
  }

  /** The calls for several messages transfer only the first, as they may. */
  private static long countMessage(GuestThread thread, long length) {
    if (length < 0) {
      return length;
    }
    thread.memory.writeInt(thread.getArgument(1) + HEADER_SIZE, (int) length);
    return 1;
  }

  private long receiveFrom(GuestThread thread, VirtualFile file) {
    Address source = findSource(file);
    IoVector vector = IoVector.fromArguments(thread);
    long length = receiveBytes(thread, file, vector, thread.getIntArgument(3) | MSG_TRUNC);
    if (length >= 0) {
      SocketAddresses.writeAddress(
          thread, (Socket) file, source, thread.getArgument(4), thread.getArgument(5));
    }
    return limitLength(length, vector, thread.getIntArgument(3));
  }

  private long receiveMessage(GuestThread thread, VirtualFile file, int flags) {
    long address = thread.getArgument(1);
    ByteBuffer header = thread.memory.readStructure(address, HEADER_SIZE);
    Address source = findSource(file);
    IoVector vector = readVector(thread, header);
    long length = receiveBytes(thread, file, vector, flags | MSG_TRUNC);
    if (length >= 0) {
      SocketAddresses.writeAddress(
          thread, (Socket) file, source, header.getLong(NAME_OFFSET), address + NAME_LENGTH_OFFSET);
      thread.memory.writeLongs(
          address + CONTROL_LENGTH_OFFSET, 0, length > vector.getLength() ? MSG_TRUNC : 0);
    }
    return limitLength(length, vector, flags);
  }

  private static @Nullable Address findSource(VirtualFile file) {
    return file instanceof DatagramSocket socket ? socket.findSourceAddress() : null;
  }

  private static long limitLength(long length, IoVector vector, int flags) {
    return (flags & MSG_TRUNC) != 0 ? length : Math.min(length, vector.getLength());
  }

  private long receiveBytes(GuestThread thread, VirtualFile file, IoVector vector, int flags) {
    if (file instanceof SignalFile signalFile) {
      return readSignals(thread, signalFile);
    } else if ((flags & (MSG_OOB | MSG_ERRQUEUE)) != 0) {
      return (flags & MSG_OOB) != 0 ? -EINVAL : -EAGAIN;
    }
    boolean waitsForAll =
        (flags & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL && file instanceof StreamSocket;
    int result;
    do {
      buffer
          .clear()
          .limit(
              (int) Math.min(vector.getLength() - thread.transferredByteCount, buffer.capacity()));
      result = file.readData(buffer, (flags & MSG_PEEK) != 0);
      vector.scatterBytes(thread.transferredByteCount, Libc.getBytes(buffer), buffer.position());
      thread.transferredByteCount += Math.max(0, result);
    } while (waitsForAll && result > 0 && thread.transferredByteCount < vector.getLength());
    long timeout = file instanceof Socket socket ? socket.receiveTimeout : 0;
    return limitLength(finishTransfer(thread, file, result, flags, timeout), vector, flags);
  }

  private static long readSignals(GuestThread thread, SignalFile file) {
    if (!file.isReadable(thread)) {
      thread.process.signals.waiters.addTask(thread);
      return file.isNonblocking ? -EAGAIN : BLOCKED;
    } else if (!thread.isInCall(READ)) {
      throw new UnsupportedTargetException("readv of a signalfd");
    }
    long length = thread.executeCall();
    for (long offset = 0; offset < length; offset += SIGNALFD_SIGINFO_SIZE) {
      thread.process.signals.recordRemoval(
          thread, thread.memory.readInt(thread.getArgument(1) + offset));
    }
    return length;
  }

  private long sendTo(GuestThread thread, VirtualFile file) {
    Address destination =
        findDestination(thread, file, thread.getArgument(4), thread.getIntArgument(5));
    return sendBytes(
        thread, file, IoVector.fromArguments(thread), thread.getIntArgument(3), destination);
  }

  private long sendMessage(GuestThread thread, VirtualFile file, int flags) {
    ByteBuffer header = thread.memory.readStructure(thread.getArgument(1), HEADER_SIZE);
    if (header.getLong(CONTROL_LENGTH_OFFSET) != 0 && ((Socket) file).family == Address.AF_UNIX) {
      throw new UnsupportedTargetException(
          "control messages, such as SCM_RIGHTS, on a Unix socket");
    }
    Address destination =
        findDestination(
            thread, file, header.getLong(NAME_OFFSET), header.getInt(NAME_LENGTH_OFFSET));
    return sendBytes(thread, file, readVector(thread, header), flags, destination);
  }

  private @Nullable Address findDestination(
      GuestThread thread, VirtualFile file, long address, int length) {
    return file instanceof DatagramSocket socket && address != 0 && length != 0
        ? addresses.readAddress(thread, socket, address, length)
        : null;
  }

  private long sendBytes(
      GuestThread thread,
      VirtualFile file,
      IoVector vector,
      int flags,
      @Nullable Address destination) {
    if ((flags & MSG_OOB) != 0) {
      throw new UnsupportedTargetException("MSG_OOB");
    }
    int result;
    do {
      byte[] bytes = vector.gatherBytes(thread.transferredByteCount, Tracer.BUFFER_SIZE);
      trace.recordBytes(bytes);
      result =
          destination == null
              ? file.writeData(bytes)
              : ((DatagramSocket) file).sendDatagram(bytes, destination);
      thread.transferredByteCount += Math.max(0, result);
    } while (result > 0
        && thread.transferredByteCount < vector.getLength()
        && !(file instanceof EventFile));
    if (result == -EPIPE
        && (flags & MSG_NOSIGNAL) == 0
        && !(file instanceof DatagramSocket)
        && !(file instanceof Socket && thread.transferredByteCount > 0)) {
      thread.process.signals.sendSignal(thread, SIGPIPE);
    }
    return finishTransfer(
        thread, file, result, flags, file instanceof Socket socket ? socket.sendTimeout : 0);
  }

  private static long finishTransfer(
      GuestThread thread, VirtualFile file, int lastResult, int flags, long timeout) {
    if (lastResult == -EAGAIN
        && (flags & MSG_DONTWAIT) == 0
        && startWaiting(thread, file, timeout)) {
      return BLOCKED;
    }
    return thread.transferredByteCount > 0 ? thread.transferredByteCount : lastResult;
  }

  /** Returns false if {@code file} is nonblocking or {@code timeout}, unless 0, has passed. */
  static boolean startWaiting(GuestThread thread, VirtualFile file, long timeout) {
    if (!thread.isRetry && timeout != 0) {
      thread.setTimeout(timeout);
    }
    if (file.isNonblocking || thread.isTimedOut()) {
      return false;
    }
    file.waitQueue.addTask(thread);
    return true;
  }
}
