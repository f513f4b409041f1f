package isofarm.sandbox.linux;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The fields of a struct stat that identify a file and show its changes. Times are nanoseconds. */
public record FileStatus(
    long device, long inode, int mode, long size, long modificationTime, long changeTime) {
  private static final int STAT_SIZE = 144;
  private static final int AT_FDCWD = -100;
  private static final int TYPE_SHIFT = 12;

  /** Follows symbolic links. */
  public static Optional<FileStatus> findStatus(Path file) {
    ByteBuffer status = Libc.createStructure(STAT_SIZE);
    return Libc.readFileStatus(file, Libc.getBytes(status)) == 0
        ? Optional.of(decodeStatus(status))
        : Optional.empty();
  }

  /** Follows no final symbolic link. */
  public static Optional<FileStatus> findEntryStatus(Path file) {
    return Optional.ofNullable(
        findEntryStatus(AT_FDCWD, (file + "\0").getBytes(StandardCharsets.UTF_8)));
  }

  /** Takes the arguments of {@link Libc#readEntryStatus}. */
  public static @Nullable FileStatus findEntryStatus(int directory, byte[] path) {
    ByteBuffer status = Libc.createStructure(STAT_SIZE);
    return Libc.readEntryStatus(directory, path, Libc.getBytes(status)) == 0
        ? decodeStatus(status)
        : null;
  }

  private static FileStatus decodeStatus(ByteBuffer status) {
    return new FileStatus(
        status.getLong(0),
        status.getLong(8),
        status.getInt(24),
        status.getLong(48),
        TimeUnit.SECONDS.toNanos(status.getLong(88)) + status.getLong(96),
        TimeUnit.SECONDS.toNanos(status.getLong(104)) + status.getLong(112));
  }

  public boolean isDirectory() {
    return mode >> TYPE_SHIFT == 4;
  }

  public boolean isRegular() {
    return mode >> TYPE_SHIFT == 8;
  }

  public boolean isSymbolicLink() {
    return mode >> TYPE_SHIFT == 10;
  }

  /** Gives this modification time to {@code file}, unless its status {@code current} has it. */
  public void restoreModificationTime(Path file, FileStatus current) throws IOException {
    if (current.modificationTime == modificationTime) {
      return;
    }
    long seconds = Math.floorDiv(modificationTime, TimeUnit.SECONDS.toNanos(1));
    long nanos = modificationTime - TimeUnit.SECONDS.toNanos(seconds);
    ByteBuffer times =
        Libc.createStructure(32).putLong(seconds).putLong(nanos).putLong(seconds).putLong(nanos);
    if (Libc.utimensat(
            AT_FDCWD,
            file.toString(),
            Libc.getBytes(times),
            isSymbolicLink() ? 0x100 /* AT_SYMLINK_NOFOLLOW */ : 0)
        != 0) {
      throw new IOException("cannot set the modification time of " + file);
    }
  }
}
