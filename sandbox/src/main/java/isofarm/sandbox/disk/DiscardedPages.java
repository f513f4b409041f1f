package isofarm.sandbox.disk;

import static isofarm.sandbox.disk.ChangeLog.END_OF_FILE;
import static isofarm.sandbox.disk.HostFile.PAGE_SIZE;
import static isofarm.sandbox.disk.HostFile.SECTOR_SIZE;
import static isofarm.sandbox.disk.HostFile.roundDownToPage;
import static isofarm.sandbox.disk.HostFile.roundUpToPage;

import isofarm.sandbox.linux.ProcFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The pages whose writeback has failed. They are clean, so no sync writes them, and they keep their
 * content until they are evicted.
 *
 * <p>A store to a mapping makes such a page dirty even if it changes no byte. Only the page table
 * shows that store, and it shows a load too. A page that may have been stored to counts as dirty.
 */
public final class DiscardedPages {
  /** A discarded page, which was absent from the page table of {@code hostTid}. */
  private record WatchedPage(DiskFile file, long offset, int hostTid, long address) {}

  private final ChangeLog log;
  private final InodeTable inodes;
  private final ContentLog contents;
  private final List<WatchedPage> watchedPages = new ArrayList<>();

  DiscardedPages(ChangeLog log, InodeTable inodes, ContentLog contents) {
    this.log = log;
    this.inodes = inodes;
    this.contents = contents;
  }

  private boolean hasDiscardedPage(DiskFile file) {
    return file.hasWritebackError() && !listOffsets(file, 0, END_OF_FILE).isEmpty();
  }

  private NavigableSet<Long> listOffsets(DiskFile file, long start, long end) {
    NavigableSet<Long> offsets = new TreeSet<>();
    for (ContentChange write : log.listChanges(file.inode, Long.MAX_VALUE)) {
      if (write.isDiscarded) {
        write
            .oldSectors
            .subMap(start, end)
            .keySet()
            .forEach(each -> offsets.add(roundDownToPage(each)));
      }
    }
    return offsets;
  }

  private NavigableSet<Long> listOffsets(DiskFile file, ProcFiles.Mapping mapping) {
    return listOffsets(file, mapping.offset(), mapping.offset() + mapping.end() - mapping.start());
  }

  /** Requires that the page table of {@code hostTid} has no entry for {@code mapping}. */
  public void watchMapping(DiskFile file, int hostTid, ProcFiles.Mapping mapping) {
    for (long offset : listOffsets(file, mapping)) {
      watchedPages.add(
          new WatchedPage(file, offset, hostTid, mapping.start() + offset - mapping.offset()));
    }
  }

  /** Called for a writable {@code mapping} whose stores cannot be watched. */
  public void assumeStores(DiskFile file, ProcFiles.Mapping mapping) throws IOException {
    for (long offset : listOffsets(file, mapping)) {
      contents.markPageDirty(file, offset);
    }
  }

  /** Called for a new writable mapping of {@code file}. */
  public void assumeStores(DiskFile file) throws IOException {
    if (hasDiscardedPage(file)) {
      for (long offset : listOffsets(file, 0, END_OF_FILE)) {
        contents.markPageDirty(file, offset);
      }
    }
  }

  /** Called for a fork, whose child has its own page table. */
  public void assumeStores() throws IOException {
    markPagesDirty(List.copyOf(watchedPages));
  }

  /** Makes each watched page dirty that has been accessed or unmapped. */
  public void detectStores() throws IOException {
    List<WatchedPage> accessedPages = new ArrayList<>();
    for (int hostTid : watchedPages.stream().map(WatchedPage::hostTid).distinct().toList()) {
      List<ProcFiles.Mapping> mappings =
          inodes.hostTids.get().contains(hostTid) ? ProcFiles.readMappings(hostTid) : List.of();
      for (WatchedPage page : watchedPages) {
        if (page.hostTid == hostTid && (!isMapped(page, mappings) || isPresent(page))) {
          accessedPages.add(page);
        }
      }
    }
    markPagesDirty(accessedPages);
  }

  private static boolean isMapped(WatchedPage page, List<ProcFiles.Mapping> mappings) {
    return mappings.stream()
        .anyMatch(
            mapping ->
                mapping.containsAddress(page.address)
                    && page.file.isMappedBy(mapping)
                    && mapping.offset() + page.address - mapping.start() == page.offset);
  }

  private static boolean isPresent(WatchedPage page) throws IOException {
    byte[] entry = new byte[Long.BYTES];
    try (RandomAccessFile pageMap =
        new RandomAccessFile(ProcFiles.getPath(page.hostTid, "pagemap").toFile(), "r")) {
      pageMap.seek(page.address / PAGE_SIZE * Long.BYTES);
      pageMap.readFully(entry);
    }
    // Bit 63 of the little-endian entry.
    return entry[Long.BYTES - 1] < 0;
  }

  private void markPagesDirty(List<WatchedPage> pages) throws IOException {
    watchedPages.removeAll(pages);
    for (WatchedPage page : pages) {
      if (!listOffsets(page.file, page.offset, page.offset + PAGE_SIZE).isEmpty()) {
        contents.markPageDirty(page.file, page.offset);
      }
    }
  }

  /** Gives the discarded pages that overlap the range the content that the device has. */
  public void evictPages(DiskFile file, long start, long end) throws IOException {
    if (!hasDiscardedPage(file)) {
      return;
    }
    long firstOffset = roundDownToPage(start);
    long endOffset = roundUpToPage(Math.min(end, END_OF_FILE));
    contents.logMappedWrites(file, firstOffset, endOffset);
    detectStores();
    evictPages(inode -> inode == file.inode, firstOffset, endOffset);
    ContentLog.updateMappedPages(file, firstOffset, endOffset);
  }

  /** Requires that the node has no process. */
  void evictAllPages() throws IOException {
    watchedPages.clear();
    evictPages(inode -> true, 0, END_OF_FILE);
  }

  /** A page that has been changed again since its failed writeback is dirty, and so stays. */
  private void evictPages(Predicate<Inode> isSelected, long start, long end) throws IOException {
    List<Change> changes = new ArrayList<>(log.listChanges());
    Collections.reverse(changes);
    List<ContentChange> laterChanges = new ArrayList<>();
    for (Change change : changes) {
      if (change instanceof ContentChange write && isSelected.test(write.inode)) {
        if (write.isDiscarded) {
          restoreSectors(write, start, end, laterChanges);
        } else if (!write.isJournaled() || write.zeroesBytes()) {
          laterChanges.add(write);
        }
      }
    }
    log.removeDurableChanges();
  }

  private void restoreSectors(
      ContentChange write, long start, long end, List<ContentChange> laterChanges)
      throws IOException {
    Path path = inodes.findPath(write.inode);
    if (path == null) {
      return;
    }
    try (HostFile file = new HostFile(path)) {
      Iterator<Map.Entry<Long, byte[]>> sectors =
          write.oldSectors.subMap(start, end).entrySet().iterator();
      while (sectors.hasNext()) {
        Map.Entry<Long, byte[]> sector = sectors.next();
        long offset = sector.getKey();
        if (laterChanges.stream()
            .noneMatch(
                later ->
                    later.inode == write.inode && later.sharesPage(offset, offset + SECTOR_SIZE))) {
          file.overwriteBytes(offset, sector.getValue());
          sectors.remove();
        }
      }
    }
  }
}
