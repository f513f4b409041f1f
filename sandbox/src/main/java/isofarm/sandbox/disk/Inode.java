package isofarm.sandbox.disk;

import static isofarm.sandbox.disk.HostFile.PAGE_SIZE;
import static isofarm.sandbox.disk.HostFile.roundUpToPage;
import static isofarm.sandbox.time.Nanos.MILLISECOND;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the file system knows about a file or a directory besides its content. */
final class Inode {
  /** The longest tick of the clock for timestamps, at HZ=100. */
  private static final long TIMESTAMP_RESOLUTION = 10 * MILLISECOND;

  /** The host's number, which changes when a restore recreates the file. */
  long number;

  /** The host path under which the inode was last seen. */
  Path path;

  /** The last change of any metadata, up to which fsync commits the journal. */
  long syncSequence;

  /** The last change of the metadata that fdatasync commits. */
  long dataSyncSequence;

  /** The links that the model holds to undo deletions. */
  int retainedLinkCount;

  /** The guest has used the inode under a name outside the data directory. */
  boolean hasOutsideName;

  /** No power loss can give the inode a name again. */
  boolean isDeleted;

  /**
   * The logged content of a file with a shared, writable mapping, by offset, without zero pages.
   */
  @Nullable NavigableMap<Long, byte[]> mappedPages;

  /** When a writeback last discarded pages, since the node's start; 0 for never. */
  long errorSequence;

  /** The descriptors through which a sync has reported that. */
  final Set<Long> informedOwners = new HashSet<>();

  /** A write to any other block changes metadata, even if fallocate has reserved the block. */
  private final BitSet writtenBlocks = new BitSet();

  private final BitSet allocatedBlocks = new BitSet();
  private long nextTimestampTime;

  /** Creates the state of a file whose first {@code size} bytes have been written. */
  Inode(long number, Path path, long size) {
    this.number = number;
    this.path = path;
    markWritten(0, size);
  }

  private static int getBlock(long offset) {
    return (int) Math.min(offset / PAGE_SIZE, Integer.MAX_VALUE);
  }

  /** Returns whether the range has a block that was not yet written. */
  boolean markWritten(long start, long end) {
    int endBlock = getBlock(roundUpToPage(end));
    boolean hasNewBlock = writtenBlocks.nextClearBit(getBlock(start)) < endBlock;
    writtenBlocks.set(getBlock(start), endBlock);
    markAllocated(start, end);
    return hasNewBlock;
  }

  void markAllocated(long start, long end) {
    allocatedBlocks.set(getBlock(start), getBlock(roundUpToPage(end)));
  }

  /** Applies to the blocks that lie wholly within the range. */
  void markUnwritten(long start, long end, boolean releasesBlocks) {
    int startBlock = getBlock(roundUpToPage(start));
    int endBlock = Math.max(startBlock, getBlock(end));
    writtenBlocks.clear(startBlock, endBlock);
    if (releasesBlocks) {
      allocatedBlocks.clear(startBlock, endBlock);
    }
  }

  long countWrittenBytes() {
    return (long) writtenBlocks.cardinality() * PAGE_SIZE;
  }

  /** Returns how many bytes can be written at {@code offset} without a free block. */
  long countAllocatedBytes(long offset) {
    return Math.max(0, (long) allocatedBlocks.nextClearBit(getBlock(offset)) * PAGE_SIZE - offset);
  }

  /** A write changes the modification time only if the clock for timestamps has ticked. */
  void updateTimestamp(long time, long sequence) {
    if (time >= nextTimestampTime) {
      nextTimestampTime = time + TIMESTAMP_RESOLUTION;
      syncSequence = sequence;
    }
  }

  void recordMetadataChange(long sequence) {
    syncSequence = sequence;
    dataSyncSequence = sequence;
  }
}
