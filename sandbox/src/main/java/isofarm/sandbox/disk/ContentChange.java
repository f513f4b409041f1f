package isofarm.sandbox.disk;

import static isofarm.sandbox.disk.HostFile.SECTOR_SIZE;
import static isofarm.sandbox.disk.HostFile.ZERO_PAGE;
import static isofarm.sandbox.disk.HostFile.roundDownToPage;
import static isofarm.sandbox.disk.HostFile.roundUpToPage;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A change of the bytes from {@link #start} to {@link #end} of a file, or of its size. */
final class ContentChange implements Change {
  enum Kind {
    WRITE,
    /** The stores to a shared mapping since the last comparison. */
    MAPPED_WRITE,
    /** A truncation or an fallocate, which leaves zeros in the range. */
    RESIZE
  }

  private static final byte[] ZERO_SECTOR = new byte[SECTOR_SIZE];

  final Kind kind;
  final Inode inode;
  final String name;
  final long start;
  final long end;
  private final long sequence;

  /** The previous content of each sector in which this change is not durable, by offset. */
  final NavigableMap<Long, byte[]> oldSectors = new TreeMap<>();

  /** The size of the file without this change and all later ones. */
  long oldSize;

  long newSize;

  /** The write needs a change of metadata, without which it cannot be read after a crash. */
  boolean isAllocating;

  /** The sequence number at which the write reached the device's cache; 0 if it has not. */
  long writebackSequence;

  /** The writeback has failed, and the kernel considers the pages clean. */
  boolean isDiscarded;

  private final boolean isAppend;
  private int sectorCount;

  ContentChange(Kind kind, long sequence, DiskFile file, long start, long end, long newSize) {
    this.kind = kind;
    this.sequence = sequence;
    this.start = start;
    this.end = end;
    this.newSize = newSize;
    inode = file.inode;
    name = file.name;
    oldSize = file.size;
    isAppend = start >= file.size;
  }

  /** Saves the sector at {@code offset} from {@code oldPages}, which omits zero pages. */
  void saveSector(long offset, Map<Long, byte[]> oldPages) {
    byte[] page = oldPages.get(roundDownToPage(offset));
    int index = (int) (offset % ZERO_PAGE.length);
    oldSectors.put(
        offset, page == null ? ZERO_SECTOR : Arrays.copyOfRange(page, index, index + SECTOR_SIZE));
    sectorCount++;
  }

  /** Saves each sector from {@code firstOffset} to {@code endOffset} that this change overlaps. */
  void saveSectors(long firstOffset, long endOffset, Map<Long, byte[]> oldPages) {
    for (long offset = Math.max(start, firstOffset) & -SECTOR_SIZE;
        offset < Math.min(end, endOffset);
        offset += SECTOR_SIZE) {
      saveSector(offset, oldPages);
    }
  }

  @Override
  public long getSequence() {
    return sequence;
  }

  @Override
  public boolean isJournaled() {
    return kind == Kind.RESIZE;
  }

  boolean isDurable() {
    return !isJournaled() && oldSectors.isEmpty() && oldSize >= newSize;
  }

  /** Returns whether this resize changes existing bytes, which an extension does not. */
  boolean zeroesBytes() {
    return start < Math.min(end, oldSize);
  }

  boolean sharesPage(long rangeStart, long rangeEnd) {
    return start < roundUpToPage(rangeEnd) && end > roundDownToPage(rangeStart);
  }

  /** Returns whether undoing this change shrinks the file to less than {@code size}. */
  boolean growsBelow(long size) {
    return oldSize < Math.min(size, newSize);
  }

  /**
   * Makes the undoing of this change preserve the later {@code resize}, which is durable. A page
   * that it has zeroed in part has been written back whole.
   */
  void applyResize(ContentChange resize) {
    if (resize.zeroesBytes()) {
      oldSectors.subMap(roundDownToPage(resize.start), roundUpToPage(resize.end)).clear();
    }
    if (resize.newSize != resize.oldSize) {
      oldSectors.tailMap(resize.newSize).clear();
      oldSize = resize.newSize;
      newSize = resize.newSize;
    }
  }

  /** Requires that all later changes of the file have been undone. */
  void undoChange(HostFile file) throws IOException {
    file.setSize(oldSize);
    for (Map.Entry<Long, byte[]> sector : oldSectors.entrySet()) {
      file.overwriteBytes(sector.getKey(), sector.getValue());
    }
    inode.markUnwritten(oldSize, ChangeLog.END_OF_FILE, /* releasesBlocks= */ false);
    if (isJournaled()) {
      inode.markAllocated(start, Math.max(start, Math.min(end, oldSize)));
    } else if (isAllocating) {
      inode.markUnwritten(roundDownToPage(start), roundUpToPage(end), /* releasesBlocks= */ false);
    }
  }

  @Override
  public String describeLoss() {
    if (isJournaled()) {
      return oldSize == newSize
          ? "lost the zeroing of %s bytes at offset %s of %s".formatted(end - start, start, name)
          : "lost the resizing of %s from %s to %s bytes".formatted(name, oldSize, newSize);
    } else if (oldSectors.size() < sectorCount) {
      return "tore %s: lost %s of its %s sectors%s"
          .formatted(
              describeWrite(),
              oldSectors.size(),
              sectorCount,
              oldSectors.isEmpty() ? "" : ", the first at offset " + oldSectors.firstKey());
    }
    return "lost " + describeWrite() + (isAppend && oldSize > start ? ", leaving zeros" : "");
  }

  String describeWrite() {
    return "the %s of %s bytes at offset %s of %s"
        .formatted(kind == Kind.WRITE ? "write" : "mapped write", end - start, start, name);
  }
}
