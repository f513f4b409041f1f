package isofarm.sandbox.disk;

import static isofarm.sandbox.disk.HostFile.SECTOR_SIZE;
import static isofarm.sandbox.disk.HostFile.roundDownToPage;
import static isofarm.sandbox.disk.HostFile.roundUpToPage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The changes that are not durable, oldest first, and the rules by which they become durable. */
final class ChangeLog {
  /** Exceeds every offset, and can be rounded up to a page. */
  static final long END_OF_FILE = 1L << 62;

  // Beyond these limits the oldest changes become durable, as by background writeback.
  private static final int MAX_CHANGE_COUNT = 1024;
  private static final int MAX_SECTOR_COUNT = (64 << 20) / SECTOR_SIZE;

  private final List<Change> changes = new ArrayList<>();
  private long sequence;
  private long committedSequence;

  /** At least the number of saved sectors, with those of deleted files. */
  private long sectorCountBound;

  long getSequence() {
    return sequence;
  }

  long allocateSequence() {
    return ++sequence;
  }

  List<Change> listChanges() {
    return List.copyOf(changes);
  }

  /** Returns the changes of {@code inode} up to {@code lastSequence}. */
  List<ContentChange> listChanges(Inode inode, long lastSequence) {
    List<ContentChange> result = new ArrayList<>();
    for (Change change : changes) {
      if (change instanceof ContentChange content
          && content.inode == inode
          && content.getSequence() <= lastSequence) {
        result.add(content);
      }
    }
    return result;
  }

  void addChange(Change change) throws IOException {
    changes.add(change);
    sectorCountBound += countSectors(change);
    if (changes.size() > MAX_CHANGE_COUNT || sectorCountBound > MAX_SECTOR_COUNT) {
      sectorCountBound = changes.stream().mapToLong(ChangeLog::countSectors).sum();
      for (Change oldest : listChanges()) {
        if (changes.size() <= MAX_CHANGE_COUNT / 2 && sectorCountBound <= MAX_SECTOR_COUNT / 2) {
          break;
        }
        sectorCountBound -= countSectors(oldest);
        persistChange(oldest);
      }
    }
  }

  private static long countSectors(Change change) {
    if (change instanceof NameChange name
        && name.removed() instanceof NameChange.RetainedFile file) {
      return file.inode().countWrittenBytes() / SECTOR_SIZE;
    }
    return change instanceof ContentChange content ? content.oldSectors.size() : 0;
  }

  void persistChange(Change change) throws IOException {
    if (change instanceof ContentChange write && !write.isJournaled()) {
      persistRange(write.inode, write.start, write.end, write.getSequence());
    } else {
      commitJournal(change.getSequence());
    }
  }

  /** Makes all metadata up to {@code lastSequence} durable. */
  void commitJournal(long lastSequence) throws IOException {
    if (lastSequence <= committedSequence) {
      return;
    }
    committedSequence = lastSequence;
    for (Change change : listChanges()) {
      if (change.getSequence() > lastSequence) {
        break;
      } else if (change instanceof NameChange name && name.removed() != null) {
        name.removed().releaseEntry();
      } else if (change instanceof ContentChange resize && resize.isJournaled()) {
        listChanges(resize.inode, resize.getSequence() - 1).stream()
            .filter(earlier -> !earlier.isJournaled())
            .forEach(write -> write.applyResize(resize));
      }
    }
    changes.removeIf(
        change ->
            (change.isJournaled() && change.getSequence() <= lastSequence)
                || (change instanceof ContentChange content
                    && (content.isDurable() || content.inode.isDeleted)));
    flushDeviceCache(lastSequence);
  }

  /** Makes the writes durable that have reached the device up to {@code lastSequence}. */
  void flushDeviceCache(long lastSequence) throws IOException {
    for (Change change : listChanges()) {
      if (change instanceof ContentChange write
          && write.writebackSequence > 0
          && write.writebackSequence <= lastSequence) {
        write.writebackSequence = 0;
        persistChange(write);
      }
    }
  }

  /**
   * Returns up to which sequence number the journal must be committed before the range can be read
   * in its version of {@code lastSequence}.
   */
  long findRequiredSequence(Inode inode, long start, long end, long lastSequence) {
    List<ContentChange> fileChanges = listChanges(inode, lastSequence);
    long size = findRequiredSize(fileChanges, start, end);
    return fileChanges.stream()
        .filter(each -> (each.isAllocating && each.sharesPage(start, end)) || each.growsBelow(size))
        .mapToLong(Change::getSequence)
        .max()
        .orElse(0);
  }

  /**
   * Returns the size that the writeback of the range stores: the end of its last page that is new
   * or beyond the durable size, unless the file ends before that.
   */
  private static long findRequiredSize(List<ContentChange> fileChanges, long start, long end) {
    long durableSize = fileChanges.stream().mapToLong(each -> each.oldSize).min().orElse(0);
    return fileChanges.stream()
        .filter(write -> !write.isJournaled() && write.sharesPage(start, end))
        .filter(write -> write.isAllocating || write.end > durableSize)
        .mapToLong(write -> Math.min(write.newSize, roundUpToPage(Math.min(write.end, end))))
        .max()
        .orElse(0);
  }

  /** Makes the allocation of the range's pages durable, with the size that they need. */
  void persistAllocation(Inode inode, long start, long end, long lastSequence) throws IOException {
    commitJournal(findRequiredSequence(inode, start, end, lastSequence));
    persistSize(
        inode, findRequiredSize(listChanges(inode, lastSequence), start, end), lastSequence);
  }

  /** Makes the growth of {@code inode} up to {@code size} durable. */
  void persistSize(Inode inode, long size, long lastSequence) throws IOException {
    List<ContentChange> fileChanges = listChanges(inode, lastSequence);
    for (ContentChange change : fileChanges) {
      if (change.growsBelow(size)) {
        commitJournal(change.getSequence());
      }
    }
    for (ContentChange write : fileChanges) {
      if (!write.isJournaled()) {
        write.oldSize = Math.max(write.oldSize, size);
      }
    }
  }

  /** Makes the sectors of the range durable in their version of {@code lastSequence}. */
  void persistRange(Inode inode, long start, long end, long lastSequence) throws IOException {
    persistAllocation(inode, start, end, lastSequence);
    for (ContentChange change : listChanges(inode, lastSequence)) {
      change.oldSectors.subMap(start & -SECTOR_SIZE, end).clear();
    }
    removeDurableChanges();
  }

  void removeDurableChanges() {
    changes.removeIf(change -> change instanceof ContentChange content && content.isDurable());
  }

  /** Writes back the pages of the range that were dirty at {@code lastSequence}. */
  void persistDirtyPages(Inode inode, long start, long end, long lastSequence) throws IOException {
    List<ContentChange> writes = listChanges(inode, lastSequence);
    if (writes.stream().noneMatch(write -> write.isDiscarded)) {
      persistRange(inode, roundDownToPage(start), roundUpToPage(end), lastSequence);
      return;
    }
    for (ContentChange write : writes) {
      if (!write.isDiscarded && !write.isJournaled() && write.sharesPage(start, end)) {
        persistRange(
            inode,
            roundDownToPage(Math.max(start, write.start)),
            roundUpToPage(Math.min(end, write.end)),
            lastSequence);
      }
    }
  }

  /** Called once the changes have been undone. */
  void clearChanges() {
    changes.clear();
    committedSequence = sequence;
  }
}
