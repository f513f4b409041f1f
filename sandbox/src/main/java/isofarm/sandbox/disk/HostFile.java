package isofarm.sandbox.disk;

import static isofarm.sandbox.linux.OpenFlags.O_CLOEXEC;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.LSEEK;

import isofarm.sandbox.linux.FileStatus;
import isofarm.sandbox.linux.Libc;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The supervisor's access to the content of a guest's file, whatever its permissions. */
final class HostFile implements AutoCloseable {
  static final int SECTOR_SIZE = 512;

  /** The size of a page, and of a block of the file system. */
  static final int PAGE_SIZE = 4096;

  static final byte[] ZERO_PAGE = new byte[PAGE_SIZE];
  private static final int SEEK_DATA = 3;
  private static final int SEEK_HOLE = 4;

  private final Path path;
  private final RandomAccessFile file;

  /** The status before the first change, whose modification time {@link #close} restores. */
  private @Nullable FileStatus oldStatus;

  HostFile(Path path) throws IOException {
    this.path = path;
    if (Files.isReadable(path) && Files.isWritable(path)) {
      file = new RandomAccessFile(path.toFile(), "rw");
      return;
    }
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
    Files.setPosixFilePermissions(path, EnumSet.allOf(PosixFilePermission.class));
    file = new RandomAccessFile(path.toFile(), "rw");
    Files.setPosixFilePermissions(path, permissions);
  }

  static long roundDownToPage(long offset) {
    return offset & -PAGE_SIZE;
  }

  static long roundUpToPage(long offset) {
    return roundDownToPage(offset + PAGE_SIZE - 1);
  }

  /** Returns, by offset, the pages that overlap the range and contain a byte other than zero. */
  NavigableMap<Long, byte[]> readPages(long start, long end) throws IOException {
    NavigableMap<Long, byte[]> pages = new TreeMap<>();
    long limit = Math.min(end, file.length());
    // A mapped or preallocated file can have gigabytes of holes.
    int descriptor = limit - start > 16 * PAGE_SIZE ? Libc.open(path.toString(), O_CLOEXEC) : -1;
    try {
      long offset = roundDownToPage(start);
      while (offset >= 0 && offset < limit) {
        long holeOffset =
            descriptor < 0 ? limit : Libc.callKernel(LSEEK, descriptor, offset, SEEK_HOLE, 0);
        file.seek(offset);
        for (; offset < Math.min(holeOffset, limit); offset += PAGE_SIZE) {
          byte[] page = new byte[PAGE_SIZE];
          if (file.read(page) > 0 && !Arrays.equals(page, ZERO_PAGE)) {
            pages.put(offset, page);
          }
        }
        offset = descriptor < 0 ? limit : Libc.callKernel(LSEEK, descriptor, offset, SEEK_DATA, 0);
      }
    } finally {
      if (descriptor >= 0) {
        Libc.callKernel(CLOSE, descriptor, 0, 0, 0);
      }
    }
    return pages;
  }

  /** Writes the part of {@code bytes} that lies within the file's size. */
  void overwriteBytes(long offset, byte[] bytes) throws IOException {
    long length = Math.min(bytes.length, file.length() - offset);
    if (length > 0) {
      saveStatus();
      file.seek(offset);
      file.write(bytes, 0, (int) length);
    }
  }

  long getSize() throws IOException {
    return file.length();
  }

  void setSize(long size) throws IOException {
    saveStatus();
    file.setLength(size);
  }

  private void saveStatus() {
    if (oldStatus == null) {
      oldStatus = FileStatus.findStatus(path).orElseThrow();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
    if (oldStatus != null) {
      oldStatus.restoreModificationTime(path, FileStatus.findStatus(path).orElseThrow());
    }
  }
}
