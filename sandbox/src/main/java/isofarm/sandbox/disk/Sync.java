package isofarm.sandbox.disk;

import static isofarm.sandbox.disk.ChangeLog.END_OF_FILE;
import static isofarm.sandbox.disk.HostFile.roundDownToPage;
import static isofarm.sandbox.disk.HostFile.roundUpToPage;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A sync in progress. It covers the changes before its start, and takes effect at its end. */
public final class Sync {
  private final ChangeLog log;

  /** Null for a sync of the file system. */
  private final @Nullable DiskFile file;

  private final long start;
  private final long end;
  private final long lastSequence;
  private final long journalSequence;

  Sync(ChangeLog log, @Nullable DiskFile file, long start, long end, boolean isDataOnly) {
    this.log = log;
    this.file = file;
    this.start = start;
    this.end = Math.min(end, END_OF_FILE);
    lastSequence = log.getSequence();
    journalSequence =
        file == null
            ? lastSequence
            : isDataOnly ? file.inode.dataSyncSequence : file.inode.syncSequence;
  }

  public void finishSync() throws IOException {
    log.commitJournal(journalSequence);
    Set<Inode> inodes = new LinkedHashSet<>();
    listDirtyWrites().forEach(write -> inodes.add(write.inode));
    for (Inode inode : inodes) {
      log.persistDirtyPages(inode, start, end, lastSequence);
    }
    // No comparison shows a store of zeros to a hole, whose writeback also stores the size.
    if (file != null && file.inode.mappedPages != null) {
      log.persistSize(file.inode, Math.min(file.size, roundUpToPage(end)), lastSequence);
    }
    // XFS flushes the device for a directory only as part of a commit.
    if (file == null || !file.isDirectory) {
      log.flushDeviceCache(lastSequence);
    }
  }

  /** Ends a sync_file_range that has waited for the writeback. */
  public void finishWriteback() {
    long sequence = log.allocateSequence();
    listDirtyWrites().stream()
        .filter(write -> write.writebackSequence == 0)
        .forEach(write -> write.writebackSequence = sequence);
  }

  /** Returns null for a sync of the file system. */
  public @Nullable DiskFile getFile() {
    return file;
  }

  /** sync(2) reports no error. */
  public boolean canFail() {
    return file != null;
  }

  /**
   * Linux reports a failed writeback once to each open file. Returns whether this sync, through the
   * descriptor that {@code owner} identifies, must report one.
   */
  public boolean takeWritebackError(long owner) {
    return file != null
        && file.inode.errorSequence > 0
        && (file.inode.informedOwners.add(owner) || lastSequence < file.inode.errorSequence);
  }

  /**
   * Ends the sync as Linux ends a failed writeback: the pages become clean, so that no later sync
   * writes them, but they stay in the cache. A write with a page outside the range stays dirty.
   *
   * @return a description of each discarded write
   */
  public List<String> discardWrites(long owner) throws IOException {
    List<ContentChange> writes =
        listDirtyWrites().stream()
            .filter(write -> write.writebackSequence == 0)
            .filter(
                write -> write.start >= roundDownToPage(start) && write.end <= roundUpToPage(end))
            .toList();
    for (ContentChange write : writes) {
      write.isDiscarded = true;
      write.inode.errorSequence = log.allocateSequence();
      write.inode.informedOwners.clear();
      write.inode.informedOwners.add(owner);
      log.persistAllocation(write.inode, write.start, write.end, write.getSequence());
    }
    return writes.stream().map(ContentChange::describeWrite).toList();
  }

  private List<ContentChange> listDirtyWrites() {
    return log.listChanges().stream()
        .filter(ContentChange.class::isInstance)
        .map(ContentChange.class::cast)
        .filter(write -> file == null || write.inode == file.inode)
        .filter(write -> write.getSequence() <= lastSequence && write.sharesPage(start, end))
        .filter(write -> !write.isJournaled() && !write.isDiscarded)
        .toList();
  }
}
