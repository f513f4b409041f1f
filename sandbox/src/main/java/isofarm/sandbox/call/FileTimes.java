package isofarm.sandbox.call;

import static isofarm.sandbox.time.Nanos.MILLISECOND;
import static isofarm.sandbox.time.Nanos.SECOND;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.namespace.PrivateMounts;
import isofarm.sandbox.time.NodeClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * Virtual modification times. They are stored in the inodes, so they follow renames and links. A
 * time within the real lifetime of the instance marks a change that has no virtual time yet.
 */
final class FileTimes {
  /** The time of files whose own would show the host. */
  static final long DEFAULT_TIME = NodeClock.BOOT_WALL_TIME;

  final long privateDevice;
  private final long realStartTime;
  private final Machine machine;

  FileTimes(Machine machine) {
    this.machine = machine;
    Path directory = machine.init.getHostPath(PrivateMounts.DATA_ROOT);
    try {
      privateDevice = (Long) Files.getAttribute(directory, "unix:dev");
      realStartTime = Files.getLastModifiedTime(directory).to(TimeUnit.NANOSECONDS);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static long getWallTime(GuestThread thread) {
    return thread.process.node.clock.getValue(NodeClock.CLOCK_REALTIME);
  }

  /** The inode's access time would show the host's clock after a read. */
  long getAccessTime(long modificationTime) {
    return machine.usesOlderBehavior ? DEFAULT_TIME : modificationTime;
  }

  boolean isRealTime(long time) {
    return time >= realStartTime && time <= System.currentTimeMillis() * MILLISECOND + SECOND;
  }

  /** For the link of a descriptor, which leads only to a private file or a read-only mount. */
  void replaceRealTime(Path file, long time) {
    replaceTime(file, time, false);
  }

  /**
   * For a path, in which an absolute symbolic link would lead the supervisor to the host's files.
   */
  boolean replacePrivateTime(Path file, long time) {
    return replaceTime(file, time, true);
  }

  private boolean replaceTime(Path file, long time, boolean requiresPrivateDevice) {
    ByteBuffer status = Libc.createStructure(StatusCalls.STAT_SIZE);
    if (Libc.readFileStatus(file, Libc.getBytes(status)) != 0
        || (requiresPrivateDevice && status.getLong(StatusCalls.DEVICE_OFFSET) != privateDevice)
        || !isRealTime(StatusCalls.getModificationTime(status))) {
      return false;
    }
    // The first change of a file is its creation.
    machine.inodeNumbers.recordBirthTime(
        status.getLong(StatusCalls.DEVICE_OFFSET), status.getLong(StatusCalls.INODE_OFFSET), time);
    ByteBuffer times = Libc.createStructure(2 * TimeFormat.SIZE);
    times
        .putLong(time / SECOND)
        .putLong(time % SECOND)
        .putLong(time / SECOND)
        .putLong(time % SECOND);
    return Libc.utimensat(PathArgument.AT_FDCWD, file.toString(), Libc.getBytes(times), 0) == 0;
  }
}
