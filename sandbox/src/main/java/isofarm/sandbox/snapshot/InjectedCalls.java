package isofarm.sandbox.snapshot;

import static isofarm.sandbox.linux.Syscall.OPEN;

import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.Errno;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Syscall;
import isofarm.sandbox.linux.Tracee;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;

/** Makes a stopped guest or template execute system calls. */
final class InjectedCalls {
  private InjectedCalls() {}

  static long attemptCall(Tracee tracee, Syscall call, long... arguments) {
    return tracee.executeCall(SharedPage.SYSCALL_ADDRESS, call, arguments);
  }

  static long requireCall(Tracee tracee, Syscall call, long... arguments) {
    long result = attemptCall(tracee, call, arguments);
    if (Errno.isError(result)) {
      throw new SnapshotException(call + ": " + Libc.strerror((int) -result));
    }
    return result;
  }

  /** Returns the address of a copy of {@code bytes}, which is valid until the next call. */
  static long putBytes(Tracee tracee, byte[] bytes) {
    Objects.checkIndex(bytes.length, SharedPage.SCRATCH_SIZE);
    tracee.memory.writeBytes(SharedPage.SCRATCH_ADDRESS, bytes);
    return SharedPage.SCRATCH_ADDRESS;
  }

  static long openFile(Tracee tracee, Path guestPath, int flags) {
    long result =
        attemptCall(
            tracee,
            OPEN,
            putBytes(tracee, (guestPath + "\0").getBytes(StandardCharsets.UTF_8)),
            flags);
    if (result < 0) {
      throw new SnapshotException("cannot open " + guestPath + ": " + Libc.strerror((int) -result));
    }
    return result;
  }
}
