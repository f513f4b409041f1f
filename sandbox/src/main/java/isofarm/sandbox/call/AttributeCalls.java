package isofarm.sandbox.call;

import static isofarm.sandbox.linux.Syscall.CHMOD;
import static isofarm.sandbox.linux.Syscall.CHOWN;
import static isofarm.sandbox.linux.Syscall.FCHMOD;
import static isofarm.sandbox.linux.Syscall.FCHMODAT;
import static isofarm.sandbox.linux.Syscall.FCHOWN;
import static isofarm.sandbox.linux.Syscall.FCHOWNAT;
import static isofarm.sandbox.linux.Syscall.FREMOVEXATTR;
import static isofarm.sandbox.linux.Syscall.FSETXATTR;
import static isofarm.sandbox.linux.Syscall.FUTIMESAT;
import static isofarm.sandbox.linux.Syscall.LCHOWN;
import static isofarm.sandbox.linux.Syscall.LREMOVEXATTR;
import static isofarm.sandbox.linux.Syscall.LSETXATTR;
import static isofarm.sandbox.linux.Syscall.REMOVEXATTR;
import static isofarm.sandbox.linux.Syscall.SETXATTR;
import static isofarm.sandbox.linux.Syscall.UTIME;
import static isofarm.sandbox.linux.Syscall.UTIMENSAT;
import static isofarm.sandbox.linux.Syscall.UTIMES;

import isofarm.sandbox.disk.DiskFile;
import isofarm.sandbox.guest.Output;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The calls that change only the inode of a file on a disk. */
final class AttributeCalls {
  private AttributeCalls() {}

  static void registerHandlers(DiskCalls calls) {
    calls.addHandler(call -> changeAttributes(call, findByPath(call), "permissions"), CHMOD);
    calls.addHandler(
        call -> changeAttributes(call, findByRelativePath(call), "permissions"), FCHMODAT);
    calls.addHandler(call -> changeAttributes(call, call.findOpenFile(0), "permissions"), FCHMOD);
    calls.addHandler(
        call -> changeAttributes(call, findByPath(call), "extended attributes"),
        SETXATTR,
        LSETXATTR,
        REMOVEXATTR,
        LREMOVEXATTR);
    calls.addHandler(
        call -> changeAttributes(call, call.findOpenFile(0), "extended attributes"),
        FSETXATTR,
        FREMOVEXATTR);
    calls.addHandler(call -> touchInode(call, findByPath(call)), CHOWN, LCHOWN, UTIME, UTIMES);
    calls.addHandler(
        call -> touchInode(call, findByRelativePath(call)), FCHOWNAT, UTIMENSAT, FUTIMESAT);
    calls.addHandler(call -> touchInode(call, call.findOpenFile(0)), FCHOWN);
  }

  private static @Nullable DiskFile findByPath(DiskCall call) throws IOException {
    return call.findFile(PathArgument.fromPath(call.thread, 0));
  }

  private static @Nullable DiskFile findByRelativePath(DiskCall call) throws IOException {
    return call.findFile(PathArgument.fromDescriptorAndPath(call.thread, 0));
  }

  private static long changeAttributes(DiskCall call, @Nullable DiskFile file, String attributeName)
      throws IOException {
    if (file == null) {
      return call.passCall();
    }
    String description = "the change of the " + attributeName + " of " + file.name;
    return call.recordOutput(
        call.disk.directories.changeAttributes(file, description, call), Output.OTHER, description);
  }

  /** Guests have one user and one group, and a power loss keeps the times of files. */
  private static long touchInode(DiskCall call, @Nullable DiskFile file) {
    if (file != null) {
      call.disk.directories.touchInode(file);
    }
    return call.passCall();
  }
}
