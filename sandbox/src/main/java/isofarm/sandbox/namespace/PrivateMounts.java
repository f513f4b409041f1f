package isofarm.sandbox.namespace;

import static isofarm.sandbox.linux.OpenFlags.O_PATH;
import static isofarm.sandbox.linux.Syscall.CHMOD;
import static isofarm.sandbox.linux.Syscall.MKDIR;
import static isofarm.sandbox.linux.Syscall.MOUNT;
import static isofarm.sandbox.linux.Syscall.OPEN;

import isofarm.sandbox.linux.Libc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Replaces the directories in which programs keep temporary state with parts of one tmpfs. */
public final class PrivateMounts {
  /** An empty directory for the caller's files. */
  public static final Path DATA_ROOT = Path.of("/tmp/sandbox-data");

  /** The directory of the sandbox's own files. */
  public static final Path SUPERVISOR_DIRECTORY = Path.of("/dev/shm/.sandbox");

  /** The last one is also the mount point of the tmpfs, and so must be replaced last. */
  public static final List<Path> PRIVATE_DIRECTORIES =
      List.of(Path.of("/tmp"), Path.of("/var/tmp"), Path.of("/dev/shm"));

  private static final int MS_BIND = 0x1000;

  private PrivateMounts() {}

  /** Whether the host's file at {@code path} is invisible in an instance. */
  public static boolean isHidden(Path path) {
    return PRIVATE_DIRECTORIES.stream()
        .anyMatch(root -> path.startsWith(root) && !path.equals(root));
  }

  /** Whether {@code path} is a private directory or lies in one. */
  public static boolean isPrivate(Path path) {
    return PRIVATE_DIRECTORIES.stream().anyMatch(path::startsWith);
  }

  /** {@code mounts} has the host path of each guest path, and must be sorted by the latter. */
  static void createMounts(
      CallInjector init, HostOverlays overlays, Path hostRoot, Map<Path, Path> mounts)
      throws IOException {
    // The sources may lie in the private directories, so they are opened first.
    Map<Path, Long> sourceDescriptors = new LinkedHashMap<>();
    for (Map.Entry<Path, Path> mount : mounts.entrySet()) {
      long descriptor = init.attemptCall(OPEN, init.putString(mount.getValue()), O_PATH);
      if (descriptor < 0) {
        throw new IOException(mount.getValue() + ": " + Libc.strerror((int) -descriptor));
      }
      sourceDescriptors.put(mount.getKey(), descriptor);
    }
    Path mountPoint = PRIVATE_DIRECTORIES.get(PRIVATE_DIRECTORIES.size() - 1);
    long tmpfs = init.putString("tmpfs");
    init.requireCall(MOUNT, tmpfs, init.putString(mountPoint), tmpfs, 0, 0);
    for (int index = 0; index < PRIVATE_DIRECTORIES.size(); index++) {
      long source = init.putString(mountPoint.resolve("directory" + index));
      init.requireCall(MKDIR, source, 0);
      init.requireCall(CHMOD, source, 01777);
      if (Files.isDirectory(PRIVATE_DIRECTORIES.get(index))) {
        init.requireCall(
            MOUNT, source, init.putString(PRIVATE_DIRECTORIES.get(index)), 0, MS_BIND, 0);
      }
    }
    init.requireCall(MKDIR, init.putString(DATA_ROOT), 0755);
    init.requireCall(MKDIR, init.putString(SUPERVISOR_DIRECTORY), 0755);
    for (Map.Entry<Path, Path> mount : mounts.entrySet()) {
      createMountPoint(Path.of(hostRoot + mount.getKey().toString()), mount.getValue());
      overlays.mountHostPath(
          mount.getValue(),
          Objects.requireNonNull(sourceDescriptors.get(mount.getKey())),
          mount.getKey());
    }
  }

  private static void createMountPoint(Path mountPoint, Path source) throws IOException {
    if (!Files.exists(mountPoint)) {
      // Files.createDirectories resolves /proc/PID/root as a link to the host's root.
      Path parent = Objects.requireNonNull(mountPoint.getParent());
      createMountPoint(parent, parent.getRoot());
      if (Files.isDirectory(source)) {
        Files.createDirectory(mountPoint);
      } else {
        Files.createFile(mountPoint);
      }
    }
  }
}
