package isofarm.sandbox.call;

import static isofarm.sandbox.linux.OpenFlags.O_DIRECT;
import static isofarm.sandbox.linux.Syscall.COPY_FILE_RANGE;
import static isofarm.sandbox.linux.Syscall.LSEEK;
import static isofarm.sandbox.linux.Syscall.PWRITE64;
import static isofarm.sandbox.linux.Syscall.PWRITEV;
import static isofarm.sandbox.linux.Syscall.PWRITEV2;
import static isofarm.sandbox.linux.Syscall.SENDFILE;
import static isofarm.sandbox.linux.Syscall.SPLICE;
import static isofarm.sandbox.linux.Syscall.WRITEV;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Syscall;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * What a call of the family of write(2) does to a regular file.
 *
 * @param descriptorIndex the argument that names the file
 * @param position that of the open file before the call
 * @param flags those of the open file, with the equivalents of the call's own
 */
record WriteArguments(int descriptorIndex, long position, long offset, long length, int flags) {
  private static final int O_ACCMODE = 3;
  private static final int O_APPEND = 0x400;
  private static final int O_DSYNC = 0x1000;

  /** O_SYNC is this flag with O_DSYNC. */
  private static final int O_SYNC_METADATA = 0x100000;

  private static final int RWF_DSYNC = 2;
  private static final int RWF_SYNC = 4;
  private static final int RWF_APPEND = 0x10;
  private static final int RWF_NOAPPEND = 0x20;

  /** A direct write must end at a multiple of the device's block size, which is at most this. */
  private static final int DIRECT_ALIGNMENT = 4096;

  static WriteArguments readArguments(GuestThread thread, long fileSize) {
    boolean isCopy = isCopy(thread);
    int index = isCopy ? 2 : 0;
    ProcFiles.DescriptorState state =
        ProcFiles.readDescriptorState(thread.tracee.hostTid, thread.getIntArgument(index));
    int callFlags = thread.isInCall(PWRITEV2) ? thread.getIntArgument(5) : 0;
    int flags =
        (state.flags() & ~((callFlags & RWF_NOAPPEND) != 0 ? O_APPEND : 0))
            | ((callFlags & RWF_DSYNC) != 0 ? O_DSYNC : 0)
            | ((callFlags & RWF_SYNC) != 0 ? O_DSYNC | O_SYNC_METADATA : 0)
            | ((callFlags & RWF_APPEND) != 0 ? O_APPEND : 0);
    long position = state.position();
    long offset = position;
    if ((flags & O_APPEND) != 0) {
      offset = fileSize;
    } else if (isCopy && thread.getArgument(3) != 0) {
      offset = thread.memory.readLong(thread.getArgument(3));
    } else if (hasOffset(thread)) {
      offset = thread.getArgument(3);
    }
    long length =
        hasVector(thread)
            ? IoVector.readVector(thread, thread.getArgument(1), thread.getIntArgument(2))
                .getLength()
            : thread.getArgument(getLengthIndex(thread));
    // A copy may ask for the largest unsigned length.
    return new WriteArguments(index, position, offset, length < 0 ? Long.MAX_VALUE : length, flags);
  }

  private static boolean isCopy(GuestThread thread) {
    return thread.isInCall(COPY_FILE_RANGE) || thread.isInCall(SPLICE);
  }

  private static boolean hasVector(GuestThread thread) {
    return thread.isInCall(WRITEV) || thread.isInCall(PWRITEV) || thread.isInCall(PWRITEV2);
  }

  private static boolean hasOffset(GuestThread thread) {
    return thread.isInCall(PWRITE64)
        || thread.isInCall(PWRITEV)
        || (thread.isInCall(PWRITEV2) && thread.getArgument(3) != -1);
  }

  private static int getLengthIndex(GuestThread thread) {
    return isCopy(thread) ? 4 : thread.isInCall(SENDFILE) ? 3 : 2;
  }

  boolean isValid() {
    return length > 0 && offset >= 0 && (flags & O_ACCMODE) != 0;
  }

  boolean isDirect() {
    return (flags & O_DIRECT) != 0;
  }

  boolean syncsData() {
    return (flags & O_DSYNC) != 0;
  }

  boolean syncsMetadata() {
    return (flags & O_SYNC_METADATA) != 0;
  }

  /** The kernel advances the position only if the call returns no error, also after its sync. */
  void restorePosition(GuestThread thread) {
    thread.executeCall(LSEEK, thread.getArgument(descriptorIndex), position, 0);
  }

  /** Returns about half of the length, or 0 if the write cannot be shortened. */
  long getShortLength() {
    return length / 2 & (isDirect() ? -DIRECT_ALIGNMENT : -1);
  }

  /** Executes the pending call for at most {@code maxLength} bytes, which is below its length. */
  long executePrefix(GuestThread thread, long maxLength) {
    long[] arguments = IntStream.range(0, 6).mapToLong(thread::getArgument).toArray();
    if (hasVector(thread)) {
      long element = arguments[1];
      while (thread.memory.readLong(element + Long.BYTES) == 0) {
        element += 2 * Long.BYTES;
      }
      thread.memory.writeLongs(
          SharedPage.SCRATCH_ADDRESS,
          thread.memory.readLong(element),
          Math.min(maxLength, thread.memory.readLong(element + Long.BYTES)));
      arguments[1] = SharedPage.SCRATCH_ADDRESS;
      arguments[2] = 1;
    } else {
      arguments[getLengthIndex(thread)] = maxLength;
    }
    return thread.executeCall(
        Objects.requireNonNull(Syscall.findByNumber(thread.getCallNumber())), arguments);
  }
}
