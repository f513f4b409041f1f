package isofarm.sandbox.call;

import static isofarm.sandbox.linux.Syscall.FSTAT;
import static isofarm.sandbox.linux.Syscall.FSTATFS;
import static isofarm.sandbox.linux.Syscall.GETDENTS;
import static isofarm.sandbox.linux.Syscall.GETDENTS64;
import static isofarm.sandbox.linux.Syscall.LSTAT;
import static isofarm.sandbox.linux.Syscall.NEWFSTATAT;
import static isofarm.sandbox.linux.Syscall.STAT;
import static isofarm.sandbox.linux.Syscall.STATFS;
import static isofarm.sandbox.linux.Syscall.STATX;
import static isofarm.sandbox.time.Nanos.SECOND;

import isofarm.sandbox.disk.Disk;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.InodeNumbers;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.FileStatus;
import isofarm.sandbox.linux.Libc;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The calls that read the metadata of files, without what would show the host. */
final class StatusCalls {
  // The size of a struct stat, and offsets in it.
  static final int STAT_SIZE = 144;
  static final int DEVICE_OFFSET = 0;
  static final int INODE_OFFSET = 8;
  private static final int LINK_COUNT_OFFSET = 16;
  private static final int MODE_OFFSET = 24;
  private static final int USER_OFFSET = 28;
  private static final int SPECIAL_DEVICE_OFFSET = 40;
  private static final int SIZE_OFFSET = 48;
  private static final int BLOCK_SIZE_OFFSET = 56;
  private static final int BLOCK_COUNT_OFFSET = 64;
  private static final int ACCESS_TIME_OFFSET = 72;
  private static final int MODIFICATION_TIME_OFFSET = 88;
  private static final int CHANGE_TIME_OFFSET = 104;

  private static final int TYPE_DIRECTORY = 4;
  private static final int TYPE_REGULAR = 8;
  private static final int AT_STATX_SYNC_TYPE = 0x6000;

  private static final long TMPFS_MAGIC = 0x01021994;
  private static final long EXT4_SUPER_MAGIC = 0xef53;

  private static final int STATX_SIZE = 256;
  private static final int STATX_BASIC_STATS_AND_BTIME = 0xfff;

  /** The end of the scratch memory, whose start may hold a path. */
  private static final long STATUS_ADDRESS =
      SharedPage.SCRATCH_ADDRESS + SharedPage.SCRATCH_SIZE - STAT_SIZE;

  private final HostFiles hostFiles;
  private final FileTimes times;

  /** The host numbers the devices of overlays, so guests see them in the order of first use. */
  private final Map<Long, Integer> deviceNumbers = new HashMap<>();

  private final InodeNumbers inodeNumbers;

  StatusCalls(HostFiles hostFiles, FileTimes times, InodeNumbers inodeNumbers) {
    this.inodeNumbers = inodeNumbers;
    this.hostFiles = hostFiles;
    this.times = times;
    deviceNumbers.put(times.privateDevice, 1);
  }

  void registerHandlers(CallTable table) {
    table.addHandler(
        thread -> getStatus(thread, PathArgument.fromPath(thread, 0), 0, 1), STAT, LSTAT);
    table.addHandler(
        thread -> getStatus(thread, PathArgument.fromDescriptor(thread, 0), 0, 1), FSTAT);
    table.addHandler(
        thread -> getStatus(thread, PathArgument.fromDescriptorAndPath(thread, 0), 1, 2),
        NEWFSTATAT);
    table.addHandler(this::getExtendedStatus, STATX);
    table.addHandler(this::listEntries, GETDENTS, GETDENTS64);
    table.addHandler(
        thread -> getFileSystemStatus(thread, PathArgument.fromPath(thread, 0)), STATFS);
    table.addHandler(
        thread -> getFileSystemStatus(thread, PathArgument.fromDescriptor(thread, 0)), FSTATFS);
  }

  static long getModificationTime(ByteBuffer status) {
    return status.getLong(MODIFICATION_TIME_OFFSET) * SECOND
        + status.getLong(MODIFICATION_TIME_OFFSET + Long.BYTES);
  }

  private long getStatus(GuestThread thread, PathArgument file, int pathIndex, int resultIndex) {
    long result = hostFiles.executeCall(thread, file.path(), pathIndex);
    if (result == 0) {
      long address = thread.getArgument(resultIndex);
      thread.memory.writeBytes(address, Libc.getBytes(readStatus(thread, file, address)));
    }
    return result;
  }

  /** Both kinds of entry start with the inode number, and have their length at offset 16. */
  private long listEntries(GuestThread thread) {
    long length = thread.executeCall();
    if (length > 0) {
      long device =
          FileStatus.findStatus(PathArgument.fromDescriptor(thread, 0).getBaseLink(thread))
              .map(FileStatus::device)
              .orElse(0L);
      ByteBuffer entries = thread.memory.readStructure(thread.getArgument(1), (int) length);
      for (int offset = 0; offset < length; offset += entries.getShort(offset + 16)) {
        entries.putLong(offset, inodeNumbers.getGuestNumber(device, entries.getLong(offset)));
      }
      thread.memory.writeBytes(thread.getArgument(1), Libc.getBytes(entries));
    }
    return length;
  }

  private long getExtendedStatus(GuestThread thread) {
    PathArgument file = PathArgument.fromDescriptorAndPath(thread, 0);
    long pathAddress =
        HostFiles.isHostState(file.path())
            ? hostFiles.putReplacement(thread, file.path())
            : thread.getArgument(1);
    long result =
        thread.executeCall(
            NEWFSTATAT,
            file.descriptor(),
            pathAddress,
            STATUS_ADDRESS,
            thread.getIntArgument(2) & ~AT_STATX_SYNC_TYPE);
    if (result == 0) {
      long device = thread.memory.readLong(STATUS_ADDRESS + DEVICE_OFFSET);
      long inode = thread.memory.readLong(STATUS_ADDRESS + INODE_OFFSET);
      ByteBuffer status = readStatus(thread, file, STATUS_ADDRESS);
      long birthTime = inodeNumbers.recordBirthTime(device, inode, FileTimes.DEFAULT_TIME);
      thread.memory.writeBytes(thread.getArgument(4), encodeExtendedStatus(status, birthTime));
    }
    return result;
  }

  /** Converts a struct stat to a struct statx. */
  private static byte[] encodeExtendedStatus(ByteBuffer status, long birthTime) {
    ByteBuffer extended = Libc.createStructure(STATX_SIZE);
    extended
        .putInt(STATX_BASIC_STATS_AND_BTIME)
        .putInt(status.getInt(BLOCK_SIZE_OFFSET))
        .putLong(0);
    // The group follows the user in both.
    extended.putInt(status.getInt(LINK_COUNT_OFFSET)).putLong(status.getLong(USER_OFFSET));
    extended.putInt(status.getInt(MODE_OFFSET)).putLong(status.getLong(INODE_OFFSET));
    extended
        .putLong(status.getLong(SIZE_OFFSET))
        .putLong(status.getLong(BLOCK_COUNT_OFFSET))
        .putLong(0);
    extended
        .putLong(status.getLong(ACCESS_TIME_OFFSET))
        .putLong(status.getLong(ACCESS_TIME_OFFSET + Long.BYTES));
    extended.putLong(birthTime / SECOND).putLong(birthTime % SECOND);
    for (int offset : new int[] {CHANGE_TIME_OFFSET, MODIFICATION_TIME_OFFSET}) {
      extended.putLong(status.getLong(offset)).putLong(status.getLong(offset + Long.BYTES));
    }
    for (int offset : new int[] {SPECIAL_DEVICE_OFFSET, DEVICE_OFFSET}) {
      int device = status.getInt(offset);
      extended.putInt(device >> 8 & 0xfff).putInt((device & 0xff) | (device >>> 12 & ~0xff));
    }
    return Libc.getBytes(extended);
  }

  private ByteBuffer readStatus(GuestThread thread, PathArgument file, long address) {
    ByteBuffer status = thread.memory.readStructure(address, STAT_SIZE);
    int type = status.getInt(MODE_OFFSET) >> 12;
    long time = chooseTime(thread, file, status);
    Disk disk = thread.process.node.disk;
    if (disk != null && status.getLong(DEVICE_OFFSET) == times.privateDevice) {
      status.putLong(
          LINK_COUNT_OFFSET,
          status.getLong(LINK_COUNT_OFFSET)
              - disk.countRetainedLinks(status.getLong(INODE_OFFSET)));
    }
    status.putLong(
        INODE_OFFSET,
        inodeNumbers.getGuestNumber(status.getLong(DEVICE_OFFSET), status.getLong(INODE_OFFSET)));
    putTime(status, MODIFICATION_TIME_OFFSET, time);
    putTime(status, CHANGE_TIME_OFFSET, time);
    putTime(status, ACCESS_TIME_OFFSET, times.getAccessTime(time));
    // A database may skip the syncs of a file that shares its device with /dev/shm.
    boolean isSharedMemory =
        status.getLong(DEVICE_OFFSET) == times.privateDevice
            && file.findGuestPath(thread).filter(path -> path.startsWith("/dev/shm")).isPresent();
    status.putLong(
        DEVICE_OFFSET,
        deviceNumbers.computeIfAbsent(
            isSharedMemory ? -1 : status.getLong(DEVICE_OFFSET),
            unused -> deviceNumbers.size() + 1));
    if (type == TYPE_DIRECTORY) {
      status
          .putLong(LINK_COUNT_OFFSET, 1)
          .putLong(SIZE_OFFSET, 4096)
          .putLong(BLOCK_COUNT_OFFSET, 8);
    } else if (type == TYPE_REGULAR) {
      // As on a file system without holes. A restore does not repeat preallocations.
      status.putLong(BLOCK_COUNT_OFFSET, (status.getLong(SIZE_OFFSET) + 4095) / 4096 * 8);
    }
    return status;
  }

  /** Keeps the time of the host's regular files, which a JVM compares with its archives. */
  private long chooseTime(GuestThread thread, PathArgument file, ByteBuffer status) {
    long time = getModificationTime(status);
    boolean isPrivate = status.getLong(DEVICE_OFFSET) == times.privateDevice;
    if (!times.isRealTime(time)) {
      return isPrivate || status.getInt(MODE_OFFSET) >> 12 == TYPE_REGULAR
          ? time
          : FileTimes.DEFAULT_TIME;
    }
    // No call has made this change, as with a store to a mapping.
    long now = FileTimes.getWallTime(thread);
    return isPrivate
            && file.findHostPath(thread)
                .filter(path -> times.replacePrivateTime(path, now))
                .isPresent()
        ? now
        : FileTimes.DEFAULT_TIME;
  }

  private static void putTime(ByteBuffer status, int offset, long time) {
    status.putLong(offset, time / SECOND).putLong(offset + Long.BYTES, time % SECOND);
  }

  /**
   * Replaces the counts of blocks and inodes, and the file system's id. A database may skip its
   * syncs on a tmpfs, so the one that stands for disks has the type of ext4.
   */
  private static long getFileSystemStatus(GuestThread thread, PathArgument file) {
    long result = thread.executeCall();
    if (result == 0) {
      long address = thread.getArgument(1);
      long count = 1 << 24;
      thread.memory.writeLongs(address + 16, count, count, count, count, count, 0);
      if (thread.memory.readLong(address) == TMPFS_MAGIC && !isInMemory(thread, file)) {
        thread.memory.writeLongs(address, EXT4_SUPER_MAGIC);
      }
    }
    return result;
  }

  private static boolean isInMemory(GuestThread thread, PathArgument file) {
    Path path = file.resolvePath(thread, /* followsLink= */ true);
    return path.startsWith("/dev") || path.toString().startsWith("/memfd:");
  }
}
