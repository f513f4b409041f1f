package isofarm.sandbox.call;

import static isofarm.sandbox.call.PathArgument.fromDescriptorAndPath;
import static isofarm.sandbox.call.PathArgument.fromPath;
import static isofarm.sandbox.linux.Errno.ENOSPC;
import static isofarm.sandbox.linux.OpenFlags.O_CREAT;
import static isofarm.sandbox.linux.OpenFlags.O_DIRECT;
import static isofarm.sandbox.linux.OpenFlags.O_TRUNC;
import static isofarm.sandbox.linux.Syscall.CREAT;
import static isofarm.sandbox.linux.Syscall.LINK;
import static isofarm.sandbox.linux.Syscall.LINKAT;
import static isofarm.sandbox.linux.Syscall.MKDIR;
import static isofarm.sandbox.linux.Syscall.MKDIRAT;
import static isofarm.sandbox.linux.Syscall.MKNOD;
import static isofarm.sandbox.linux.Syscall.MKNODAT;
import static isofarm.sandbox.linux.Syscall.OPEN;
import static isofarm.sandbox.linux.Syscall.OPENAT;
import static isofarm.sandbox.linux.Syscall.RENAME;
import static isofarm.sandbox.linux.Syscall.RENAMEAT;
import static isofarm.sandbox.linux.Syscall.RENAMEAT2;
import static isofarm.sandbox.linux.Syscall.RMDIR;
import static isofarm.sandbox.linux.Syscall.SYMLINK;
import static isofarm.sandbox.linux.Syscall.SYMLINKAT;
import static isofarm.sandbox.linux.Syscall.TRUNCATE;
import static isofarm.sandbox.linux.Syscall.UNLINK;
import static isofarm.sandbox.linux.Syscall.UNLINKAT;

import isofarm.sandbox.disk.DiskFault;
import isofarm.sandbox.disk.DiskFile;
import isofarm.sandbox.guest.Output;
import java.io.IOException;
import java.nio.file.Path;

/** The calls that change a disk through paths. */
final class DirectoryCalls {
  private static final int RENAME_EXCHANGE = 2;

  private DirectoryCalls() {}

  static void registerHandlers(DiskCalls calls) {
    calls.addHandler(call -> openFile(call, 1, call.thread.getIntArgument(1)), OPEN);
    calls.addHandler(call -> openFile(call, 2, call.thread.getIntArgument(2)), OPENAT);
    calls.addHandler(call -> openFile(call, 1, O_CREAT | O_TRUNC), CREAT);
    calls.addHandler(DirectoryCalls::truncateFile, TRUNCATE);
    calls.addHandler(call -> createEntry(call, fromPath(call.thread, 0)), MKDIR, MKNOD);
    calls.addHandler(call -> createEntry(call, fromPath(call.thread, 1)), SYMLINK);
    calls.addHandler(
        call -> createLink(call, fromPath(call.thread, 0), fromPath(call.thread, 1)), LINK);
    calls.addHandler(
        call -> createEntry(call, fromDescriptorAndPath(call.thread, 0)), MKDIRAT, MKNODAT);
    calls.addHandler(call -> createEntry(call, fromDescriptorAndPath(call.thread, 1)), SYMLINKAT);
    calls.addHandler(
        call ->
            createLink(
                call, fromDescriptorAndPath(call.thread, 0), fromDescriptorAndPath(call.thread, 2)),
        LINKAT);
    calls.addHandler(call -> deleteEntry(call, fromPath(call.thread, 0)), UNLINK, RMDIR);
    calls.addHandler(call -> deleteEntry(call, fromDescriptorAndPath(call.thread, 0)), UNLINKAT);
    calls.addHandler(
        call -> renameEntry(call, fromPath(call.thread, 0), fromPath(call.thread, 1)), RENAME);
    calls.addHandler(
        call ->
            renameEntry(
                call, fromDescriptorAndPath(call.thread, 0), fromDescriptorAndPath(call.thread, 2)),
        RENAMEAT,
        RENAMEAT2);
  }

  /** The first {@code pathArgumentCount} arguments name the file. */
  private static long openFile(DiskCall call, int pathArgumentCount, int flags) throws IOException {
    if ((flags & (O_CREAT | O_TRUNC | O_DIRECT)) == 0 && !call.disk.hasFailedCall()) {
      return call.passCall();
    }
    PathArgument argument =
        pathArgumentCount == 1 ? fromPath(call.thread, 0) : fromDescriptorAndPath(call.thread, 0);
    Path path = argument.resolvePath(call.thread, /* followsLink= */ true);
    DiskFile file = call.disk.findFile(path);
    CacheCalls.prepareDirectReads(call, file, flags);
    if (file == null && (flags & O_CREAT) != 0) {
      return createEntry(call, path);
    }
    boolean isTruncation = file != null && file.size > 0 && (flags & O_TRUNC) != 0;
    if (file == null || (!isTruncation && !file.hasWritebackError())) {
      return call.passCall();
    }
    long descriptor = isTruncation ? WriteCalls.truncateFile(call, file, 0) : call.executeCall();
    if (descriptor >= 0) {
      // A file that is opened after a sync has reported an error does not report it again.
      file.suppressWritebackError(call.getOwner((int) descriptor));
    }
    return descriptor;
  }

  private static long truncateFile(DiskCall call) throws IOException {
    PathArgument argument = fromPath(call.thread, 0);
    DiskFile file = call.findFile(argument);
    if (file == null) {
      recordOutsideChange(call, argument);
    }
    return file == null || !file.isRegular
        ? call.passCall()
        : WriteCalls.truncateFile(call, file, call.thread.getArgument(1));
  }

  private static long createLink(DiskCall call, PathArgument from, PathArgument to)
      throws IOException {
    // The lookup registers the inode, by which the disk then recognizes it under any name.
    if (call.findFile(from) == null) {
      recordOutsideChange(call, from);
    } else if (!call.disk.containsPath(to.resolvePath(call.thread, /* followsLink= */ false))) {
      call.disk.directories.commitRenamesTo(from.resolvePath(call.thread, /* followsLink= */ true));
    }
    return createEntry(call, to);
  }

  private static void recordOutsideChange(DiskCall call, PathArgument argument) throws IOException {
    call.disk.directories.recordOutsideChange(
        argument.resolvePath(call.thread, /* followsLink= */ true));
  }

  private static long createEntry(DiskCall call, PathArgument argument) throws IOException {
    Path path = argument.resolvePath(call.thread, /* followsLink= */ false);
    return call.disk.findEntry(path) == null ? createEntry(call, path) : call.passCall();
  }

  private static long createEntry(DiskCall call, Path path) throws IOException {
    if (!call.disk.containsPath(path)) {
      return call.passCall();
    }
    String description = "the creation of " + call.disk.formatName(path);
    if (call.failsCall(DiskFault.Kind.NO_SPACE, description, "ENOSPC")) {
      return -ENOSPC;
    }
    boolean isLink = call.thread.isInCall(LINK) || call.thread.isInCall(LINKAT);
    return call.recordOutput(
        call.disk.directories.createEntry(path, isLink, call), Output.OTHER, description);
  }

  private static long deleteEntry(DiskCall call, PathArgument argument) throws IOException {
    Path path = argument.resolvePath(call.thread, /* followsLink= */ false);
    return call.disk.containsPath(path)
        ? call.recordOutput(
            call.disk.directories.deleteEntry(path, call),
            Output.DELETION,
            "the deletion of " + call.disk.formatName(path))
        : call.passCall();
  }

  private static long renameEntry(DiskCall call, PathArgument from, PathArgument to)
      throws IOException {
    Path source = from.resolvePath(call.thread, /* followsLink= */ false);
    Path target = to.resolvePath(call.thread, /* followsLink= */ false);
    boolean isExchange =
        call.thread.isInCall(RENAMEAT2) && (call.thread.getIntArgument(4) & RENAME_EXCHANGE) != 0;
    if (!call.disk.containsPath(source) && !call.disk.containsPath(target)) {
      call.disk.directories.commitRenamesTo(source);
      if (isExchange) {
        call.disk.directories.commitRenamesTo(target);
      }
      return call.passCall();
    }
    return call.recordOutput(
        call.disk.directories.renameEntry(source, target, isExchange, call),
        Output.RENAME,
        "the renaming of " + call.disk.formatName(source) + " to " + call.disk.formatName(target));
  }
}
