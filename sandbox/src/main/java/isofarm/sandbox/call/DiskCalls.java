package isofarm.sandbox.call;

import static isofarm.sandbox.linux.Syscall.CHMOD;
import static isofarm.sandbox.linux.Syscall.CHOWN;
import static isofarm.sandbox.linux.Syscall.CREAT;
import static isofarm.sandbox.linux.Syscall.FALLOCATE;
import static isofarm.sandbox.linux.Syscall.FCHMOD;
import static isofarm.sandbox.linux.Syscall.FCHMODAT;
import static isofarm.sandbox.linux.Syscall.FCHOWN;
import static isofarm.sandbox.linux.Syscall.FCHOWNAT;
import static isofarm.sandbox.linux.Syscall.FREMOVEXATTR;
import static isofarm.sandbox.linux.Syscall.FSETXATTR;
import static isofarm.sandbox.linux.Syscall.FTRUNCATE;
import static isofarm.sandbox.linux.Syscall.FUTIMESAT;
import static isofarm.sandbox.linux.Syscall.LCHOWN;
import static isofarm.sandbox.linux.Syscall.LINK;
import static isofarm.sandbox.linux.Syscall.LINKAT;
import static isofarm.sandbox.linux.Syscall.LREMOVEXATTR;
import static isofarm.sandbox.linux.Syscall.LSETXATTR;
import static isofarm.sandbox.linux.Syscall.MKDIR;
import static isofarm.sandbox.linux.Syscall.MKDIRAT;
import static isofarm.sandbox.linux.Syscall.MKNOD;
import static isofarm.sandbox.linux.Syscall.MKNODAT;
import static isofarm.sandbox.linux.Syscall.MPROTECT;
import static isofarm.sandbox.linux.Syscall.MSYNC;
import static isofarm.sandbox.linux.Syscall.PWRITE64;
import static isofarm.sandbox.linux.Syscall.PWRITEV;
import static isofarm.sandbox.linux.Syscall.REMOVEXATTR;
import static isofarm.sandbox.linux.Syscall.RENAME;
import static isofarm.sandbox.linux.Syscall.RENAMEAT;
import static isofarm.sandbox.linux.Syscall.RENAMEAT2;
import static isofarm.sandbox.linux.Syscall.RMDIR;
import static isofarm.sandbox.linux.Syscall.SETXATTR;
import static isofarm.sandbox.linux.Syscall.SYMLINK;
import static isofarm.sandbox.linux.Syscall.SYMLINKAT;
import static isofarm.sandbox.linux.Syscall.SYNC_FILE_RANGE;
import static isofarm.sandbox.linux.Syscall.TRUNCATE;
import static isofarm.sandbox.linux.Syscall.UNLINK;
import static isofarm.sandbox.linux.Syscall.UNLINKAT;
import static isofarm.sandbox.linux.Syscall.UTIME;
import static isofarm.sandbox.linux.Syscall.UTIMENSAT;
import static isofarm.sandbox.linux.Syscall.UTIMES;

import isofarm.sandbox.disk.Disk;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.Syscall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/**
 * The calls that change regular files and directories, or make changes durable. The kernel executes
 * the changes. Those in the data directory of a node with a {@link Disk} also pass through that.
 */
final class DiskCalls {
  private final CallTable table;
  private final Map<GuestThread, DiskCall> suspendedCalls = new HashMap<>();

  private DiskCalls(CallTable table) {
    this.table = table;
  }

  /** Must follow the registration of all other handlers. */
  static DiskCalls registerHandlers(CallTable table) {
    table.addKernelCalls(
        PWRITE64,
        PWRITEV,
        TRUNCATE,
        FTRUNCATE,
        MSYNC,
        MPROTECT,
        SYNC_FILE_RANGE,
        CREAT,
        MKDIR,
        MKDIRAT,
        RMDIR,
        UNLINK,
        UNLINKAT,
        RENAME,
        RENAMEAT,
        RENAMEAT2,
        LINK,
        LINKAT,
        SYMLINK,
        SYMLINKAT,
        MKNOD,
        MKNODAT,
        CHMOD,
        FCHMOD,
        FCHMODAT,
        CHOWN,
        FCHOWN,
        LCHOWN,
        FCHOWNAT,
        UTIME,
        UTIMES,
        UTIMENSAT,
        FUTIMESAT,
        SETXATTR,
        LSETXATTR,
        FSETXATTR,
        REMOVEXATTR,
        LREMOVEXATTR,
        FREMOVEXATTR);
    table.addHandler(DiskCalls::allocateRange, FALLOCATE);
    DiskCalls calls = new DiskCalls(table);
    SyncCalls.registerHandlers(table, calls);
    WriteCalls.registerHandlers(calls);
    DirectoryCalls.registerHandlers(calls);
    AttributeCalls.registerHandlers(calls);
    CacheCalls.registerHandlers(calls);
    return calls;
  }

  /**
   * Reserves only the last byte, which gives the same size and errors. A tmpfs would allocate every
   * page.
   */
  private static long allocateRange(GuestThread thread) {
    long start = thread.getArgument(2);
    long length = thread.getArgument(3);
    return (thread.getIntArgument(1) & ~1 /* FALLOC_FL_KEEP_SIZE */) != 0
            || start < 0
            || length <= 0
            || start + length < 0
        ? CallHandler.PASS_THROUGH
        : thread.executeCall(
            FALLOCATE, thread.getArgument(0), thread.getArgument(1), start + length - 1, 1);
  }

  boolean hasSuspendedCall() {
    return suspendedCalls.keySet().stream().anyMatch(thread -> !thread.hasExited());
  }

  /** Puts {@code handler} before the handler of each of {@code calls}, for nodes with a disk. */
  void addHandler(DiskCall.Handler handler, Syscall... calls) {
    for (Syscall call : calls) {
      table.wrapHandler(call, inner -> thread -> handleCall(thread, handler, inner));
    }
  }

  private long handleCall(GuestThread thread, DiskCall.Handler handler, CallHandler inner) {
    Disk disk = thread.process.node.disk;
    DiskCall suspended = thread.isRetry ? suspendedCalls.remove(thread) : null;
    if (disk == null || (thread.isRetry && suspended == null)) {
      return inner.handleCall(thread);
    }
    DiskCall call = suspended == null ? new DiskCall(thread, disk, inner) : suspended;
    try {
      long result = suspended == null ? handler.handleCall(call) : call.resumeCall();
      if (call.isSuspended()) {
        suspendedCalls.keySet().removeIf(other -> other.process.threads.isEmpty());
        suspendedCalls.put(thread, call);
      }
      return result;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
