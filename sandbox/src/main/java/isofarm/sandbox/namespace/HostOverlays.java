package isofarm.sandbox.namespace;

import static isofarm.sandbox.linux.OpenFlags.O_CLOEXEC;
import static isofarm.sandbox.linux.OpenFlags.O_PATH;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.GETEGID;
import static isofarm.sandbox.linux.Syscall.GETEUID;
import static isofarm.sandbox.linux.Syscall.MOUNT;
import static isofarm.sandbox.linux.Syscall.MOUNT_SETATTR;
import static isofarm.sandbox.linux.Syscall.OPEN;

import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Makes the host's files read-only, and mounts private copy-on-write layers where a guest writes.
 * All layers are directories of the instance's tmpfs.
 *
 * <p>One overlay of / is impossible: in a user namespace, a lower directory may contain no mount.
 */
public final class HostOverlays {
  private static final int MS_BIND = 0x1000;
  private static final int MS_REC = 0x4000;
  private static final int MS_PRIVATE = 0x40000;
  private static final int AT_FDCWD = -100;
  private static final int AT_RECURSIVE = 0x8000;
  private static final int MOUNT_ATTR_RDONLY = 1;
  private static final int MOUNT_ATTR_SIZE = 32;
  private static final Path ROOT = Path.of("/");
  private static final String LAYER_PREFIX = PrivateMounts.SUPERVISOR_DIRECTORY + "/layer";

  private final CallInjector init;

  /** The guest paths of the overlays and of the copied files. */
  private final List<Path> privatePaths = new ArrayList<>();

  /** The host path of each guest path that shows it without a layer. */
  private final Map<Path, Path> readOnlyMounts = new HashMap<>();

  private int layerCount;

  /** Affects only the mount namespace of {@code init}. */
  HostOverlays(CallInjector init) {
    this.init = init;
    // A mount that the host adds later would be writable.
    init.requireCall(MOUNT, 0, init.putString(ROOT), 0, MS_REC | MS_PRIVATE, 0);
    changeAttributes(ROOT, AT_RECURSIVE, MOUNT_ATTR_RDONLY, 0);
    // Threads are named through /proc.
    changeAttributes(Path.of("/proc"), 0, 0, MOUNT_ATTR_RDONLY);
  }

  private void changeAttributes(Path path, int flags, long setBits, long clearedBits) {
    long attributes = init.putLongs(setBits, clearedBits, 0, 0);
    init.requireCall(
        MOUNT_SETATTR, AT_FDCWD, init.putString(path), flags, attributes, MOUNT_ATTR_SIZE);
  }

  /** Shows {@code hostPath}, which init has opened as {@code descriptor}, at {@code guestPath}. */
  void mountHostPath(Path hostPath, long descriptor, Path guestPath) throws IOException {
    if (!Files.isDirectory(hostPath) || !mountOverlay(hostPath, descriptor, guestPath)) {
      long source = init.putString("/proc/self/fd/" + descriptor);
      init.requireCall(MOUNT, source, init.putString(guestPath), 0, MS_BIND | MS_REC, 0);
      readOnlyMounts.put(guestPath, hostPath);
    }
  }

  /**
   * Prepares for a change of the absolute {@code guestPath}, which need not exist. Returns false if
   * the host would allow that change, but the path stays read-only.
   */
  public boolean makeWritable(Path guestPath) throws IOException {
    if (PrivateMounts.isPrivate(guestPath)) {
      Path source = readOnlyMounts.get(guestPath);
      if (source != null && Files.isRegularFile(source)) {
        return copyFile(source, guestPath);
      }
      return readOnlyMounts.keySet().stream().noneMatch(guestPath::startsWith);
    }
    Path existing = guestPath;
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    Path realPath = existing.toRealPath();
    boolean isFile = Files.isRegularFile(realPath);
    if (PrivateMounts.isPrivate(realPath)
        || isInLayer(realPath)
        || !(isFile || Files.isDirectory(realPath))) {
      return true;
    }
    Path directory = isFile ? Objects.requireNonNull(realPath.getParent()) : realPath;
    if (Files.isWritable(directory) && coverDirectory(directory)) {
      return true;
    }
    return !Files.isWritable(realPath) || (isFile && copyFile(realPath, realPath));
  }

  /** Whether {@code guestPath} has a layer, which hides it from earlier descriptors. */
  public boolean isInLayer(Path guestPath) {
    return privatePaths.stream().anyMatch(guestPath::startsWith);
  }

  /**
   * Covers the highest ancestor that allows changes of {@code directory}, so that its siblings need
   * no further mount. The kernel copies up only directories whose owner is mapped.
   */
  private boolean coverDirectory(Path directory) throws IOException {
    List<Path> mountPoints = ProcFiles.readMountPoints(init.tracee.hostTid);
    Path top = null;
    for (Path path = directory; path != null; path = path.getParent()) {
      Path candidate = path;
      if (!Files.isWritable(path)
          || mountPoints.stream()
              .anyMatch(point -> point.startsWith(candidate) && !point.equals(candidate))) {
        break;
      }
      top = path;
      if (!hasMappedOwner(path) || mountPoints.contains(path)) {
        break;
      }
    }
    if (top == null) {
      return false;
    }
    long descriptor = init.attemptCall(OPEN, init.putString(top), O_PATH | O_CLOEXEC);
    boolean isMounted = descriptor >= 0 && mountOverlay(top, descriptor, top);
    init.attemptCall(CLOSE, descriptor);
    return isMounted;
  }

  private static boolean hasMappedOwner(Path path) throws IOException {
    return (int) Files.getAttribute(path, "unix:uid") == Libc.callKernel(GETEUID, 0, 0, 0, 0)
        && (int) Files.getAttribute(path, "unix:gid") == Libc.callKernel(GETEGID, 0, 0, 0, 0);
  }

  private boolean mountOverlay(Path hostPath, long descriptor, Path guestPath) throws IOException {
    Path layer = allocateLayer();
    Files.createDirectory(getHostPath(layer));
    Files.createDirectory(getHostPath(layer.resolve("work")));
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(hostPath);
    permissions.addAll(PosixFilePermissions.fromString("rwx------"));
    Files.setPosixFilePermissions(
        Files.createDirectory(getHostPath(layer.resolve("upper"))), permissions);
    // Without xino, the inode numbers of directories would come from a counter of the host.
    String options =
        "lowerdir=/proc/self/fd/%d,upperdir=%s/upper,workdir=%2$s/work,userxattr,xino=on"
            .formatted(descriptor, layer);
    long type = init.putString("overlay");
    return init.attemptCall(
                MOUNT, type, init.putString(guestPath), type, 0, init.putString(options))
            == 0
        && privatePaths.add(guestPath);
  }

  private boolean copyFile(Path hostPath, Path guestPath) throws IOException {
    Path copy = allocateLayer();
    Files.copy(hostPath, getHostPath(copy));
    readOnlyMounts.remove(guestPath);
    return init.attemptCall(MOUNT, init.putString(copy), init.putString(guestPath), 0, MS_BIND, 0)
            == 0
        && privatePaths.add(guestPath);
  }

  public int getLayerCount() {
    return layerCount;
  }

  /** Whether {@code guestPath} is the storage of a layer, or lies in that. */
  public static boolean isLayerStorage(Path guestPath) {
    return guestPath.toString().startsWith(LAYER_PREFIX);
  }

  private Path allocateLayer() {
    return Path.of(LAYER_PREFIX + layerCount++);
  }

  private Path getHostPath(Path guestPath) {
    return ProcFiles.getPath(init.tracee.hostTid, "root" + guestPath);
  }
}
