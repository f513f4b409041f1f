package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.ENOENT;
import static isofarm.sandbox.linux.Syscall.ACCESS;
import static isofarm.sandbox.linux.Syscall.CHDIR;
import static isofarm.sandbox.linux.Syscall.FACCESSAT;
import static isofarm.sandbox.linux.Syscall.FACCESSAT2;
import static isofarm.sandbox.linux.Syscall.FCHDIR;
import static isofarm.sandbox.linux.Syscall.FGETXATTR;
import static isofarm.sandbox.linux.Syscall.FLISTXATTR;
import static isofarm.sandbox.linux.Syscall.FSTAT;
import static isofarm.sandbox.linux.Syscall.FSTATFS;
import static isofarm.sandbox.linux.Syscall.GETDENTS;
import static isofarm.sandbox.linux.Syscall.GETDENTS64;
import static isofarm.sandbox.linux.Syscall.GETXATTR;
import static isofarm.sandbox.linux.Syscall.LGETXATTR;
import static isofarm.sandbox.linux.Syscall.LISTXATTR;
import static isofarm.sandbox.linux.Syscall.LLISTXATTR;
import static isofarm.sandbox.linux.Syscall.LSTAT;
import static isofarm.sandbox.linux.Syscall.NEWFSTATAT;
import static isofarm.sandbox.linux.Syscall.OPEN;
import static isofarm.sandbox.linux.Syscall.OPENAT;
import static isofarm.sandbox.linux.Syscall.READLINK;
import static isofarm.sandbox.linux.Syscall.READLINKAT;
import static isofarm.sandbox.linux.Syscall.STAT;
import static isofarm.sandbox.linux.Syscall.STATFS;
import static isofarm.sandbox.time.Nanos.SECOND;

import isofarm.sandbox.file.RandomFile;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.ErrnoException;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.namespace.PrivateMounts;
import isofarm.sandbox.time.NodeClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The calls that open files or read their metadata, without what would show the host. */
final class PathCalls {
  private static final Pattern DESCRIPTOR_PATH =
      Pattern.compile("/(?:dev|proc/self)/fd/(\\d{1,9})");
  private static final List<String> STANDARD_STREAMS =
      List.of("/dev/stdin", "/dev/stdout", "/dev/stderr");
  private static final Set<String> RANDOM_DEVICES = Set.of("/dev/urandom", "/dev/random");
  private static final int TYPE_DIRECTORY = 4;
  private static final int TYPE_REGULAR = 8;
  private static final long FILE_TIME = NodeClock.BOOT_WALL_TIME / SECOND;

  // The size of a struct stat, and offsets in it.
  static final int STAT_SIZE = 144;
  static final int DEVICE_OFFSET = 0;
  static final int INODE_OFFSET = 8;
  private static final int LINK_COUNT_OFFSET = 16;
  private static final int MODE_OFFSET = 24;
  private static final int SIZE_OFFSET = 48;
  private static final int BLOCK_COUNT_OFFSET = 64;
  private static final int ACCESS_TIME_OFFSET = 72;
  private static final int MODIFICATION_TIME_OFFSET = 88;
  private static final int CHANGE_TIME_OFFSET = 104;

  private final Machine machine;
  private final HostFiles hostFiles;
  private final long privateDevice;

  PathCalls(Machine machine) {
    this.machine = machine;
    hostFiles = new HostFiles(machine);
    try {
      privateDevice =
          (Long) Files.getAttribute(machine.init.getHostPath(PrivateMounts.DATA_ROOT), "unix:dev");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void registerHandlers(CallTable table) {
    table.addHandler(thread -> openFile(thread, 0), OPEN);
    table.addHandler(thread -> openFile(thread, 1), OPENAT);
    table.addHandler(thread -> readLink(thread, 0), READLINK);
    table.addHandler(thread -> readLink(thread, 1), READLINKAT);
    table.addHandler(thread -> getFileStatus(thread, 1), STAT, FSTAT, LSTAT);
    table.addHandler(thread -> getFileStatus(thread, 2), NEWFSTATAT);
    table.addHandler(PathCalls::getFileSystemStatus, STATFS, FSTATFS);
    table.addKernelCalls(
        ACCESS,
        FACCESSAT,
        FACCESSAT2,
        GETDENTS,
        GETDENTS64,
        CHDIR,
        FCHDIR,
        GETXATTR,
        LGETXATTR,
        FGETXATTR,
        LISTXATTR,
        LLISTXATTR,
        FLISTXATTR);
  }

  private long openFile(GuestThread thread, int pathIndex) {
    String path = thread.memory.readString(thread.getArgument(pathIndex));
    machine.trace.recordEvent(thread, "path", path);
    int flags = thread.getIntArgument(pathIndex + 1);
    Matcher descriptorPath = DESCRIPTOR_PATH.matcher(path);
    int descriptor =
        descriptorPath.matches()
            ? Integer.parseInt(descriptorPath.group(1))
            : STANDARD_STREAMS.indexOf(path);
    if (thread.process.descriptors.findFile(descriptor) != null) {
      return DescriptorCalls.reopenDescriptor(thread, descriptor, flags);
    } else if (RANDOM_DEVICES.contains(path)) {
      return DescriptorCalls.installFile(
          thread, thread.executeCall(), new RandomFile(thread.choices), flags);
    }
    return HostFiles.isHostState(path)
        ? thread.executeCall(
            OPEN, putReplacement(thread, path), flags, thread.getArgument(pathIndex + 2))
        : PASS_THROUGH;
  }

  private long readLink(GuestThread thread, int pathIndex) {
    String path = thread.memory.readString(thread.getArgument(pathIndex));
    // realpath reads every prefix of a path, and must learn that these are no links.
    if (path.matches("/proc/(self|thread-self)")) {
      return -EINVAL;
    }
    return path.matches("/proc/\\d+/.+")
        ? thread.executeCall(
            READLINK,
            putReplacement(thread, path),
            thread.getArgument(pathIndex + 1),
            thread.getArgument(pathIndex + 2))
        : PASS_THROUGH;
  }

  private long putReplacement(GuestThread thread, String path) {
    String replacement;
    try {
      replacement = hostFiles.findReplacement(thread, path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (replacement == null || replacement.length() >= SharedPage.SCRATCH_SIZE) {
      throw new ErrnoException(ENOENT);
    }
    return machine.sharedPage.putScratchString(replacement);
  }

  /** Keeps the modification time of the host's files, which a JVM compares with its archives. */
  private long getFileStatus(GuestThread thread, int resultIndex) {
    long result = thread.executeCall();
    if (result != 0) {
      return result;
    }
    ByteBuffer status = thread.memory.readStructure(thread.getArgument(resultIndex), STAT_SIZE);
    int type = status.getInt(MODE_OFFSET) >> 12;
    if (type != TYPE_REGULAR || status.getLong(DEVICE_OFFSET) == privateDevice) {
      status.putLong(DEVICE_OFFSET, status.getLong(DEVICE_OFFSET) == privateDevice ? 1 : 2);
      putFileTime(status, MODIFICATION_TIME_OFFSET);
      putFileTime(status, CHANGE_TIME_OFFSET);
    }
    if (type == TYPE_DIRECTORY) {
      status
          .putLong(LINK_COUNT_OFFSET, 1)
          .putLong(SIZE_OFFSET, 4096)
          .putLong(BLOCK_COUNT_OFFSET, 8);
    } else if (type != TYPE_REGULAR) {
      status.putLong(INODE_OFFSET, 1);
    }
    putFileTime(status, ACCESS_TIME_OFFSET);
    thread.memory.writeBytes(thread.getArgument(resultIndex), Libc.getBytes(status));
    return 0;
  }

  private static void putFileTime(ByteBuffer status, int offset) {
    status.putLong(offset, FILE_TIME).putLong(offset + Long.BYTES, 0);
  }

  /** Replaces the counts of blocks and inodes, and the file system's id. */
  private static long getFileSystemStatus(GuestThread thread) {
    long result = thread.executeCall();
    if (result == 0) {
      long count = 1 << 24;
      thread.memory.writeLongs(thread.getArgument(1) + 16, count, count, count, count, count, 0);
    }
    return result;
  }
}
