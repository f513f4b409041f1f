package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.call.PathArgument.AT_FDCWD;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Syscall.ACCESS;
import static isofarm.sandbox.linux.Syscall.CHDIR;
import static isofarm.sandbox.linux.Syscall.FACCESSAT;
import static isofarm.sandbox.linux.Syscall.FACCESSAT2;
import static isofarm.sandbox.linux.Syscall.FCHDIR;
import static isofarm.sandbox.linux.Syscall.FGETXATTR;
import static isofarm.sandbox.linux.Syscall.FLISTXATTR;
import static isofarm.sandbox.linux.Syscall.GETXATTR;
import static isofarm.sandbox.linux.Syscall.LGETXATTR;
import static isofarm.sandbox.linux.Syscall.LISTXATTR;
import static isofarm.sandbox.linux.Syscall.LLISTXATTR;
import static isofarm.sandbox.linux.Syscall.OPEN;
import static isofarm.sandbox.linux.Syscall.OPENAT;
import static isofarm.sandbox.linux.Syscall.READLINK;
import static isofarm.sandbox.linux.Syscall.READLINKAT;

import isofarm.sandbox.file.RandomFile;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.linux.FileStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The calls that open files or look up paths, without what would show the host. */
final class PathCalls {
  private static final List<String> STANDARD_STREAMS =
      List.of("/dev/stdin", "/dev/stdout", "/dev/stderr");
  private static final Set<Path> RANDOM_DEVICES =
      Set.of(Path.of("/dev/urandom"), Path.of("/dev/random"));
  private static final List<Long> HOST_STATE_DEVICES =
      Stream.of("/proc", "/sys")
          .flatMap(path -> FileStatus.findStatus(Path.of(path)).stream())
          .map(FileStatus::device)
          .toList();
  private static final int O_NOFOLLOW = 0x20000;
  private final Machine machine;
  private final HostFiles hostFiles;

  PathCalls(Machine machine, HostFiles hostFiles) {
    this.machine = machine;
    this.hostFiles = hostFiles;
  }

  void registerHandlers(CallTable table) {
    table.addHandler(thread -> openFile(thread, 0), OPEN);
    table.addHandler(thread -> openFile(thread, 1), OPENAT);
    table.addHandler(thread -> readLink(thread, 0), READLINK);
    table.addHandler(thread -> readLink(thread, 1), READLINKAT);
    table.addHandler(thread -> checkAccess(thread, 0), ACCESS);
    table.addHandler(thread -> checkAccess(thread, 1), FACCESSAT, FACCESSAT2);
    table.addKernelCalls(
        CHDIR, FCHDIR, GETXATTR, LGETXATTR, FGETXATTR, LISTXATTR, LLISTXATTR, FLISTXATTR);
  }

  private long openFile(GuestThread thread, int pathIndex) {
    String path = thread.memory.readString(thread.getArgument(pathIndex));
    machine.trace.recordEvent(thread, "path", path);
    int flags = thread.getIntArgument(pathIndex + 1);
    PathArgument file =
        new PathArgument(pathIndex == 0 ? AT_FDCWD : thread.getIntArgument(0), path);
    int descriptor =
        path.startsWith("/")
            ? Math.max(file.findDescriptor(thread), STANDARD_STREAMS.indexOf(path))
            : -1;
    if (thread.process.descriptors.findFile(descriptor) != null) {
      return DescriptorCalls.reopenDescriptor(thread, descriptor, flags);
    }
    if (!HostFiles.isHostState(path) && isOrdinaryFile(thread, file)) {
      return PASS_THROUGH;
    }
    Path resolved = file.resolvePath(thread, /* followsLink= */ (flags & O_NOFOLLOW) == 0);
    if (RANDOM_DEVICES.contains(resolved)) {
      return DescriptorCalls.installFile(
          thread, thread.executeCall(), new RandomFile(thread.choices), flags);
    } else if (HostFiles.hasReplacement(resolved.toString())) {
      return hostFiles.executeCall(thread, resolved.toString(), pathIndex);
    }
    return HostFiles.isHostState(path)
        ? hostFiles.executeCall(thread, path, pathIndex)
        : PASS_THROUGH;
  }

  /** One stat is cheaper than resolving each name. A missing file counts, unless it is a link. */
  private static boolean isOrdinaryFile(GuestThread thread, PathArgument file) {
    Optional<Path> hostPath = file.findHostPath(thread);
    return hostPath
        .flatMap(FileStatus::findStatus)
        .map(
            status ->
                (status.isRegular() || status.isDirectory())
                    && !HOST_STATE_DEVICES.contains(status.device()))
        .orElseGet(() -> hostPath.flatMap(FileStatus::findEntryStatus).isEmpty());
  }

  private long readLink(GuestThread thread, int pathIndex) {
    String path = thread.memory.readString(thread.getArgument(pathIndex));
    // realpath reads every prefix of a path, and must learn that these are no links.
    if (path.matches("/proc/(self|thread-self)")) {
      return -EINVAL;
    }
    return path.matches("/proc/\\d+/.+")
        ? hostFiles.executeCall(thread, path, pathIndex)
        : PASS_THROUGH;
  }

  private long checkAccess(GuestThread thread, int pathIndex) {
    String path = thread.memory.readString(thread.getArgument(pathIndex));
    return HostFiles.isHostState(path)
        ? hostFiles.executeCall(thread, path, pathIndex)
        : PASS_THROUGH;
  }
}
