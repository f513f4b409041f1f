package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.BUSY;
import static isofarm.sandbox.linux.Errno.EBADF;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Syscall.CHMOD;
import static isofarm.sandbox.linux.Syscall.CHOWN;
import static isofarm.sandbox.linux.Syscall.CREAT;
import static isofarm.sandbox.linux.Syscall.FALLOCATE;
import static isofarm.sandbox.linux.Syscall.FCHMOD;
import static isofarm.sandbox.linux.Syscall.FCHMODAT;
import static isofarm.sandbox.linux.Syscall.FCHOWN;
import static isofarm.sandbox.linux.Syscall.FCHOWNAT;
import static isofarm.sandbox.linux.Syscall.FDATASYNC;
import static isofarm.sandbox.linux.Syscall.FREMOVEXATTR;
import static isofarm.sandbox.linux.Syscall.FSETXATTR;
import static isofarm.sandbox.linux.Syscall.FSYNC;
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
import static isofarm.sandbox.linux.Syscall.SYNC;
import static isofarm.sandbox.linux.Syscall.SYNCFS;
import static isofarm.sandbox.linux.Syscall.SYNC_FILE_RANGE;
import static isofarm.sandbox.linux.Syscall.TRUNCATE;
import static isofarm.sandbox.linux.Syscall.UNLINK;
import static isofarm.sandbox.linux.Syscall.UNLINKAT;
import static isofarm.sandbox.linux.Syscall.UTIME;
import static isofarm.sandbox.linux.Syscall.UTIMENSAT;
import static isofarm.sandbox.linux.Syscall.UTIMES;
import static isofarm.sandbox.time.Nanos.MICROSECOND;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.ProcFiles;

/**
 * The calls that change regular files and directories, or make changes durable. The kernel executes
 * the changes. A sync only takes virtual time, since no instance outlives a crash of the host.
 */
final class DiskCalls {
  private static final long MIN_SYNC_DURATION = 50 * MICROSECOND;
  private static final long MAX_SYNC_DURATION = 500 * MICROSECOND;

  private DiskCalls() {}

  static void registerHandlers(CallTable table) {
    table.addHandler(DiskCalls::syncFile, FSYNC, FDATASYNC);
    table.addHandler(DiskCalls::syncFiles, SYNC, SYNCFS);
    table.addKernelCalls(
        PWRITE64,
        PWRITEV,
        TRUNCATE,
        FTRUNCATE,
        FALLOCATE,
        MSYNC,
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
  }

  private static long syncFile(GuestThread thread) {
    if (!thread.isRetry && thread.findFile() != null) {
      return -EINVAL;
    }
    return thread.isRetry
            || ProcFiles.hasDescriptor(thread.tracee.hostTid, thread.getIntArgument(0))
        ? syncFiles(thread)
        : -EBADF;
  }

  private static long syncFiles(GuestThread thread) {
    if (!thread.isRetry) {
      thread.setTimeout(thread.choices.chooseValue(MIN_SYNC_DURATION, MAX_SYNC_DURATION));
    }
    return thread.isTimedOut() ? 0 : BUSY;
  }
}
