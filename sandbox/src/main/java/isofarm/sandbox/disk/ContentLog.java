package isofarm.sandbox.disk;

import static isofarm.sandbox.disk.ChangeLog.END_OF_FILE;
import static isofarm.sandbox.disk.HostFile.PAGE_SIZE;
import static isofarm.sandbox.disk.HostFile.ZERO_PAGE;
import static isofarm.sandbox.disk.HostFile.roundDownToPage;
import static isofarm.sandbox.disk.HostFile.roundUpToPage;

import isofarm.sandbox.disk.ContentChange.Kind;
import isofarm.sandbox.time.VirtualClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Executes and logs the changes of regular files. */
public final class ContentLog {
  private final ChangeLog log;
  private final InodeTable inodes;
  private final VirtualClock clock;
  private long writeCount;

  ContentLog(ChangeLog log, InodeTable inodes, VirtualClock clock) {
    this.log = log;
    this.inodes = inodes;
    this.clock = clock;
  }

  /** Returns how many writes have been logged, also those to mappings. */
  long getWriteCount() {
    return writeCount;
  }

  /** {@code call} writes up to {@code length} bytes at {@code start}, and returns their number. */
  public long writeFile(DiskFile file, long start, long length, boolean isDirect, KernelCall call)
      throws IOException {
    if (start < 0 || start >= END_OF_FILE || length <= 0 || file.inode.isDeleted) {
      return call.executeCall();
    }
    long limit = start + Math.min(length, END_OF_FILE - start);
    logMappedWrites(file, start, limit);
    NavigableMap<Long, byte[]> oldPages = readPages(file, start, limit);
    long result = call.executeCall();
    if (result > 0) {
      ContentChange write = createWrite(Kind.WRITE, file, start, start + result, oldPages);
      write.writebackSequence = isDirect ? write.getSequence() : 0;
      file.inode.updateTimestamp(clock.getTime(), write.getSequence());
      log.addChange(write);
      updateMappedPages(file, start, start + result);
    }
    return result;
  }

  private ContentChange createWrite(
      Kind kind, DiskFile file, long start, long end, NavigableMap<Long, byte[]> oldPages) {
    writeCount++;
    ContentChange write =
        new ContentChange(kind, log.allocateSequence(), file, start, end, Math.max(file.size, end));
    write.saveSectors(start, end, oldPages);
    write.isAllocating = file.inode.markWritten(start, end) || end > file.size;
    return write;
  }

  /**
   * Logs the bytes of {@code file} from {@code durableSize} on as unsynced: as writes over zeros up
   * to {@code resizedSize}, and beyond that as one append. Before them come the overwrites of
   * {@code oldPages}.
   */
  void logGrowth(
      DiskFile file, long durableSize, long resizedSize, NavigableMap<Long, byte[]> oldPages)
      throws IOException {
    DiskFile resized = withSize(file, resizedSize);
    for (long offset : oldPages.keySet()) {
      log.addChange(
          createWrite(
              Kind.WRITE, resized, offset, Math.min(offset + PAGE_SIZE, durableSize), oldPages));
    }
    for (long offset : readPages(file, durableSize, resizedSize).keySet()) {
      long start = Math.max(offset, durableSize);
      long end = Math.min(offset + PAGE_SIZE, resizedSize);
      log.addChange(createWrite(Kind.WRITE, resized, start, end, readPagePrefix(file, start)));
    }
    if (resizedSize < file.size) {
      log.addChange(
          createWrite(
              Kind.WRITE, resized, resizedSize, file.size, readPagePrefix(file, resizedSize)));
    }
  }

  /** Returns the page that contains {@code end}, with zeros from there on. */
  private static NavigableMap<Long, byte[]> readPagePrefix(DiskFile file, long end)
      throws IOException {
    NavigableMap<Long, byte[]> pages = readPages(file, end, end + 1);
    pages.values().forEach(page -> Arrays.fill(page, (int) (end % PAGE_SIZE), PAGE_SIZE, (byte) 0));
    return pages;
  }

  private static DiskFile withSize(DiskFile file, long size) {
    return new DiskFile(
        file.name,
        size,
        /* isRegular= */ true,
        /* isDirectory= */ false,
        file.inode,
        file.hostPath);
  }

  /** {@code call} gives the file the size {@code size}. */
  public long truncateFile(DiskFile file, long size, KernelCall call) throws IOException {
    return size < 0 || size >= END_OF_FILE
        ? call.executeCall()
        : zeroRange(file, size, END_OF_FILE, /* releasesBlocks= */ true, call);
  }

  /** {@code call} is an fallocate that reserves the range, and may extend the file. */
  public long reserveRange(DiskFile file, long start, long end, KernelCall call)
      throws IOException {
    long result = zeroRange(file, file.size, file.size, /* releasesBlocks= */ false, call);
    if (result >= 0) {
      file.inode.markAllocated(start, end);
    }
    return result;
  }

  /** {@code call} replaces the range by zeros, and may change the size. */
  public long zeroRange(
      DiskFile file, long start, long end, boolean releasesBlocks, KernelCall call)
      throws IOException {
    logMappedWrites(file, start, end);
    NavigableMap<Long, byte[]> oldPages = readPages(file, start, end);
    long result = call.executeCall();
    if (result < 0 || file.inode.isDeleted) {
      return result;
    }
    ContentChange resize =
        new ContentChange(
            Kind.RESIZE, log.allocateSequence(), file, start, end, Files.size(file.hostPath));
    if (resize.zeroesBytes()) {
      oldPages.keySet().forEach(offset -> resize.saveSectors(offset, offset + PAGE_SIZE, oldPages));
    }
    file.inode.markUnwritten(start, end, releasesBlocks);
    file.inode.recordMetadataChange(resize.getSequence());
    if (resize.newSize != file.size || resize.zeroesBytes()) {
      log.addChange(resize);
      updateMappedPages(file, start, end);
    }
    return result;
  }

  /** Called for a shared mapping through which the guest can write. */
  public void recordMapping(DiskFile file) throws IOException {
    if (file.inode.mappedPages == null && !file.inode.isDeleted) {
      file.inode.mappedPages = readPages(file, 0, END_OF_FILE);
    }
  }

  /** A store to a mapping is no system call, so only a comparison of the range shows it. */
  void logMappedWrites(DiskFile file, long start, long end) throws IOException {
    NavigableMap<Long, byte[]> mappedPages = file.inode.mappedPages;
    if (mappedPages == null || start >= end) {
      return;
    }
    NavigableMap<Long, byte[]> oldPages =
        mappedPages.subMap(roundDownToPage(start), true, roundUpToPage(end), false);
    NavigableMap<Long, byte[]> newPages = readPages(file, roundDownToPage(start), end);
    NavigableSet<Long> offsets = new TreeSet<>(newPages.keySet());
    offsets.addAll(oldPages.keySet());
    for (long offset : offsets) {
      byte[] oldPage = oldPages.getOrDefault(offset, ZERO_PAGE);
      byte[] newPage = newPages.getOrDefault(offset, ZERO_PAGE);
      int startIndex = Arrays.mismatch(oldPage, newPage);
      if (startIndex >= 0 && offset + startIndex < file.size) {
        int endIndex = (int) Math.min(PAGE_SIZE, file.size - offset);
        while (oldPage[endIndex - 1] == newPage[endIndex - 1]) {
          endIndex--;
        }
        log.addChange(
            createWrite(Kind.MAPPED_WRITE, file, offset + startIndex, offset + endIndex, oldPages));
        // The store's page fault may have changed the modification time.
        file.inode.syncSequence = log.getSequence();
      }
    }
    oldPages.clear();
    oldPages.putAll(newPages);
  }

  /** Logs a store that has changed no byte of the page at {@code offset}. */
  void markPageDirty(DiskFile file, long offset) throws IOException {
    Path path = inodes.findPath(file.inode);
    if (path != null && offset < Files.size(path)) {
      DiskFile current = createFile(file.name, file.inode, path);
      long end = Math.min(offset + PAGE_SIZE, current.size);
      logMappedWrites(current, offset, end);
      log.addChange(
          createWrite(Kind.MAPPED_WRITE, current, offset, end, readPages(current, offset, end)));
    }
  }

  private static DiskFile createFile(String name, Inode inode, Path path) throws IOException {
    return new DiskFile(
        name, Files.size(path), /* isRegular= */ true, /* isDirectory= */ false, inode, path);
  }

  /** Logs the stores to all mappings. With {@code areUnmapped}, no further store can follow. */
  void logMappedWrites(boolean areUnmapped) throws IOException {
    for (Inode inode : inodes.listMappedInodes()) {
      Path path = inodes.findPath(inode);
      if (path != null) {
        String name =
            path.startsWith(inodes.hostDirectory)
                ? inodes.hostDirectory.relativize(path).toString()
                : "a deleted file";
        logMappedWrites(createFile(name, inode, path), 0, END_OF_FILE);
      }
      if (areUnmapped || inode.isDeleted) {
        inode.mappedPages = null;
      }
    }
  }

  static void updateMappedPages(DiskFile file, long start, long end) throws IOException {
    NavigableMap<Long, byte[]> mappedPages = file.inode.mappedPages;
    if (mappedPages != null && start < end) {
      mappedPages.subMap(roundDownToPage(start), roundUpToPage(end)).clear();
      try (HostFile content = new HostFile(file.hostPath)) {
        mappedPages.putAll(content.readPages(roundDownToPage(start), end));
      }
    }
  }

  /** Requires that the call has not yet changed the file's size. */
  private static NavigableMap<Long, byte[]> readPages(DiskFile file, long start, long end)
      throws IOException {
    if (start >= end || (start & -HostFile.SECTOR_SIZE) >= file.size) {
      return new TreeMap<>();
    }
    try (HostFile content = new HostFile(file.hostPath)) {
      return content.readPages(roundDownToPage(start), end);
    }
  }
}
