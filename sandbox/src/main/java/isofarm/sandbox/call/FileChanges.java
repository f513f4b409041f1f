package isofarm.sandbox.call;

import static isofarm.sandbox.linux.OpenFlags.O_CLOEXEC;
import static isofarm.sandbox.linux.OpenFlags.O_CREAT;
import static isofarm.sandbox.linux.OpenFlags.O_DIRECT;
import static isofarm.sandbox.linux.OpenFlags.O_RDWR;
import static isofarm.sandbox.linux.OpenFlags.O_TRUNC;
import static isofarm.sandbox.linux.OpenFlags.O_WRONLY;
import static isofarm.sandbox.linux.Syscall.BIND;
import static isofarm.sandbox.linux.Syscall.CHDIR;
import static isofarm.sandbox.linux.Syscall.CHMOD;
import static isofarm.sandbox.linux.Syscall.CHOWN;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.COPY_FILE_RANGE;
import static isofarm.sandbox.linux.Syscall.CREAT;
import static isofarm.sandbox.linux.Syscall.FALLOCATE;
import static isofarm.sandbox.linux.Syscall.FCHMODAT;
import static isofarm.sandbox.linux.Syscall.FCHOWNAT;
import static isofarm.sandbox.linux.Syscall.FTRUNCATE;
import static isofarm.sandbox.linux.Syscall.FUTIMESAT;
import static isofarm.sandbox.linux.Syscall.INOTIFY_ADD_WATCH;
import static isofarm.sandbox.linux.Syscall.LCHOWN;
import static isofarm.sandbox.linux.Syscall.LINK;
import static isofarm.sandbox.linux.Syscall.LINKAT;
import static isofarm.sandbox.linux.Syscall.LREMOVEXATTR;
import static isofarm.sandbox.linux.Syscall.LSETXATTR;
import static isofarm.sandbox.linux.Syscall.MKDIR;
import static isofarm.sandbox.linux.Syscall.MKDIRAT;
import static isofarm.sandbox.linux.Syscall.MKNOD;
import static isofarm.sandbox.linux.Syscall.MKNODAT;
import static isofarm.sandbox.linux.Syscall.OPEN;
import static isofarm.sandbox.linux.Syscall.OPENAT;
import static isofarm.sandbox.linux.Syscall.PWRITE64;
import static isofarm.sandbox.linux.Syscall.PWRITEV;
import static isofarm.sandbox.linux.Syscall.PWRITEV2;
import static isofarm.sandbox.linux.Syscall.REMOVEXATTR;
import static isofarm.sandbox.linux.Syscall.RENAME;
import static isofarm.sandbox.linux.Syscall.RENAMEAT;
import static isofarm.sandbox.linux.Syscall.RENAMEAT2;
import static isofarm.sandbox.linux.Syscall.RMDIR;
import static isofarm.sandbox.linux.Syscall.SENDFILE;
import static isofarm.sandbox.linux.Syscall.SETXATTR;
import static isofarm.sandbox.linux.Syscall.SPLICE;
import static isofarm.sandbox.linux.Syscall.SYMLINK;
import static isofarm.sandbox.linux.Syscall.SYMLINKAT;
import static isofarm.sandbox.linux.Syscall.TRUNCATE;
import static isofarm.sandbox.linux.Syscall.UNLINK;
import static isofarm.sandbox.linux.Syscall.UNLINKAT;
import static isofarm.sandbox.linux.Syscall.UTIME;
import static isofarm.sandbox.linux.Syscall.UTIMENSAT;
import static isofarm.sandbox.linux.Syscall.UTIMES;
import static isofarm.sandbox.linux.Syscall.WRITE;
import static isofarm.sandbox.linux.Syscall.WRITEV;

import isofarm.sandbox.file.WatchFile;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Syscall;
import isofarm.sandbox.namespace.HostOverlays;
import isofarm.sandbox.namespace.PrivateMounts;
import isofarm.sandbox.network.Address;
import isofarm.sandbox.network.Socket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Gives the files that a call may change a private layer before it, and a virtual time after it.
 */
final class FileChanges {
  /** FALLOC_FL_KEEP_SIZE and FALLOC_FL_PUNCH_HOLE. */
  private static final int TMPFS_ALLOCATION_MODES = 3;

  private static final int O_TMPFILE = 0x410000;

  private final Machine machine;
  private final FileTimes times;

  // What the previous call may have changed. The kernel has executed it by the next one.
  private final List<Path> writtenFiles = new ArrayList<>();
  private final List<Path> namedFiles = new ArrayList<>();
  private long changeTime;

  FileChanges(Machine machine, FileTimes times) {
    this.machine = machine;
    this.times = times;
  }

  void prepareChanges(GuestThread thread, Syscall call) {
    switch (call) {
      case WRITE, WRITEV, PWRITE64, PWRITEV, PWRITEV2, FTRUNCATE, SENDFILE, FSYNC, FDATASYNC ->
          prepareWrite(thread, 0);
      case MSYNC -> prepareMappingSync(thread);
      case FALLOCATE -> prepareAllocation(thread);
      case COPY_FILE_RANGE, SPLICE -> prepareWrite(thread, 2);
      case OPEN -> prepareOpen(thread, 1);
      case OPENAT -> prepareOpen(thread, 2);
      case CREAT,
          TRUNCATE,
          MKDIR,
          RMDIR,
          UNLINK,
          MKNOD,
          CHMOD,
          CHOWN,
          LCHOWN,
          UTIME,
          UTIMES,
          SETXATTR,
          LSETXATTR,
          REMOVEXATTR,
          LREMOVEXATTR ->
          preparePath(thread, PathArgument.fromPath(thread, 0));
      case MKDIRAT, UNLINKAT, MKNODAT, FCHMODAT, FCHOWNAT, UTIMENSAT, FUTIMESAT ->
          preparePath(thread, PathArgument.fromDescriptorAndPath(thread, 0));
      case SYMLINK -> preparePath(thread, PathArgument.fromPath(thread, 1));
      case SYMLINKAT -> preparePath(thread, PathArgument.fromDescriptorAndPath(thread, 1));
      case RENAME, LINK -> {
        preparePath(thread, PathArgument.fromPath(thread, 0));
        preparePath(thread, PathArgument.fromPath(thread, 1));
      }
      case RENAMEAT, RENAMEAT2, LINKAT -> {
        preparePath(thread, PathArgument.fromDescriptorAndPath(thread, 0));
        preparePath(thread, PathArgument.fromDescriptorAndPath(thread, 2));
      }
      case BIND -> prepareBind(thread);
      // A later overlay would not affect the paths that are relative to the new directory.
      case CHDIR -> makeWritable(thread, PathArgument.fromPath(thread, 0));
      // Nor would it affect a watch.
      case INOTIFY_ADD_WATCH -> makeWritable(thread, PathArgument.fromPath(thread, 1));
      default -> {}
    }
  }

  void finishChanges() {
    machine.watchFiles.forEach(WatchFile::collectEvents);
    if (!writtenFiles.isEmpty() || !namedFiles.isEmpty()) {
      writtenFiles.forEach(file -> times.replaceRealTime(file, changeTime));
      namedFiles.forEach(file -> times.replacePrivateTime(file, changeTime));
      machine.watchFiles.forEach(WatchFile::discardEvents);
      writtenFiles.clear();
      namedFiles.clear();
    }
  }

  private void prepareWrite(GuestThread thread, int index) {
    if (thread.process.descriptors.findFile(thread.getIntArgument(index)) == null) {
      writtenFiles.add(PathArgument.fromDescriptor(thread, index).getBaseLink(thread));
      changeTime = FileTimes.getWallTime(thread);
    }
  }

  /** A store to a mapping is no call, so its time is that of the next sync. */
  private void prepareMappingSync(GuestThread thread) {
    for (ProcFiles.Mapping mapping : thread.process.listSharedMappings()) {
      if (mapping.containsAddress(thread.getArgument(0))) {
        new PathArgument(PathArgument.AT_FDCWD, mapping.path())
            .findHostPath(thread)
            .ifPresent(namedFiles::add);
        changeTime = FileTimes.getWallTime(thread);
      }
    }
  }

  private void prepareAllocation(GuestThread thread) {
    if ((thread.getIntArgument(1) & ~TMPFS_ALLOCATION_MODES) != 0) {
      machine.refusals.recordRefusal(thread, "a mode of fallocate that tmpfs lacks");
    }
    prepareWrite(thread, 0);
  }

  /** Before Linux 6.6, tmpfs refuses O_DIRECT. */
  private static boolean supportsDirectAccess(Path directory) {
    int descriptor = Libc.open(directory.toString(), O_TMPFILE | O_RDWR | O_DIRECT | O_CLOEXEC);
    return descriptor >= 0 && Libc.callKernel(CLOSE, descriptor, 0, 0, 0) == 0;
  }

  private void prepareOpen(GuestThread thread, int flagsIndex) {
    if ((thread.getIntArgument(flagsIndex) & O_DIRECT) != 0
        && !supportsDirectAccess(machine.init.getHostPath(PrivateMounts.SUPERVISOR_DIRECTORY))) {
      machine.refusals.recordRefusal(thread, "O_DIRECT, which the tmpfs of this kernel lacks");
    }
    if ((thread.getIntArgument(flagsIndex) & (O_WRONLY | O_RDWR | O_CREAT | O_TRUNC)) != 0) {
      preparePath(
          thread,
          flagsIndex == 1
              ? PathArgument.fromPath(thread, 0)
              : PathArgument.fromDescriptorAndPath(thread, 0));
    }
  }

  private void prepareBind(GuestThread thread) {
    if (thread.findFile() instanceof Socket socket && socket.family == Address.AF_UNIX) {
      String path = thread.memory.readString(thread.getArgument(1) + Short.BYTES);
      if (!path.isEmpty()) {
        preparePath(thread, new PathArgument(PathArgument.AT_FDCWD, path));
      }
    }
  }

  private void preparePath(GuestThread thread, PathArgument argument) {
    Path path = argument.findGuestPath(thread).orElse(PrivateMounts.DATA_ROOT);
    machine.ipcObjects.recordFileUse(machine.init, path, thread.process.node.number);
    if (!makeWritable(thread, argument, path)) {
      machine.refusals.recordRefusal(
          thread, "a change of a file of the host that has no private copy");
    }
    argument
        .findHostPath(thread)
        .ifPresent(
            file -> namedFiles.addAll(List.of(file, Objects.requireNonNull(file.getParent()))));
    changeTime = FileTimes.getWallTime(thread);
  }

  private void makeWritable(GuestThread thread, PathArgument argument) {
    var unused =
        makeWritable(
            thread, argument, argument.findGuestPath(thread).orElse(PrivateMounts.DATA_ROOT));
  }

  /** {@code path} is the guest path of {@code argument}. */
  private boolean makeWritable(GuestThread thread, PathArgument argument, Path path) {
    if (path.startsWith(PrivateMounts.DATA_ROOT)
        || HostFiles.isHostState(path.toString())
        || path.startsWith("/dev/fd")) {
      return true;
    }
    HostOverlays overlays = machine.init.overlays;
    try {
      return overlays.makeWritable(path)
          && (argument.isAbsolute()
              || !overlays.isInLayer(path)
              || Files.isWritable(argument.getBaseLink(thread)));
    } catch (IOException e) {
      return false;
    }
  }
}
