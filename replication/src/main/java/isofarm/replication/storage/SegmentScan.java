package isofarm.replication.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The valid prefix of a Ratis log segment.
 *
 * <p>A segment is a header, then entries (varint length, protobuf, CRC-32C of both), then zeros.
 * The reader of Ratis reports neither where corruption starts nor what follows it.
 *
 * @param validBytes the length of the prefix
 * @param nextIndex the index after the prefix's last entry
 * @param lastTerm the term of that entry, or 0
 * @param corrupt whether a valid entry follows the invalid one
 * @param hasZeroSector whether a sector between the prefix and that entry is all zeros. A power
 *     loss leaves that if the disk wrote only later sectors of an unsynced append
 */
record SegmentScan(
    int validBytes, long nextIndex, long lastTerm, boolean corrupt, boolean hasZeroSector) {
  private static final int SECTOR_BYTES = 512;

  /** The protobuf tags with which an entry starts: field 1, the term, and field 2, the index. */
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

  private static final int INDEX_TAG = LogEntryProto.INDEX_FIELD_NUMBER << 3;

  private record Entry(long term, long index, int endOffset) {}

  /**
   * Scans the entries from {@code startIndex} to at most {@code endIndex}. Like the reader of
   * Ratis, it ignores the stale entries that a closed segment can hold past the end index in its
   * name.
   */
  static SegmentScan scanSegment(Path file, long startIndex, long endIndex) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int headerBytes = SegmentedRaftLogFormat.getHeaderLength();
    if (bytes.length < headerBytes
        || SegmentedRaftLogFormat.matchHeader(bytes, 0, headerBytes) < headerBytes) {
      return scanTail(bytes, new Entry(0, startIndex - 1, 0));
    }
    Entry last = new Entry(0, startIndex - 1, headerBytes);
    for (Entry next;
        last.index < endIndex
            && (next = readEntry(bytes, last.endOffset, last.index + 1, 0)) != null; ) {
      last = next;
    }
    return scanTail(bytes, last);
  }

  /** Tries every offset, because the invalid entry's length may be the corrupt part. */
  private static SegmentScan scanTail(byte[] bytes, Entry last) {
    long nextIndex = last.index + 1;
    for (int offset = last.endOffset; offset < bytes.length; offset++) {
      if (bytes[offset] != 0
          && readEntry(bytes, offset, nextIndex, offset - last.endOffset) != null) {
        return new SegmentScan(
            last.endOffset,
            nextIndex,
            last.term,
            true,
            containsZeroSector(bytes, last.endOffset, offset));
      }
    }
    return new SegmentScan(last.endOffset, nextIndex, last.term, false, false);
  }

  /**
   * Only the part from {@code startOffset} counts, since the first sector also holds older entries.
   */
  private static boolean containsZeroSector(byte[] bytes, int startOffset, int endOffset) {
    boolean isZero = true;
    for (int offset = startOffset; offset < endOffset; offset++) {
      isZero &= bytes[offset] == 0;
      if ((offset + 1) % SECTOR_BYTES == 0) {
        if (isZero) {
          return true;
        }
        isZero = true;
      }
    }
    return false;
  }

  /**
   * Returns the entry at {@code offset} if it is intact and at most {@code maxGap} after {@code
   * minIndex}.
   */
  private static @Nullable Entry readEntry(byte[] bytes, int offset, long minIndex, int maxGap) {
    CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
    try {
      long checksumOffset = (long) input.readRawVarint32() + offset + input.getTotalBytesRead();
      if (checksumOffset <= offset
          || checksumOffset + Integer.BYTES > bytes.length
          || input.readRawByte() != TERM_TAG) {
        return null;
      }
      long term = input.readUInt64();
      // Protobuf omits a field whose value is 0.
      long index = input.readRawByte() == INDEX_TAG ? input.readUInt64() : 0;
      return index >= minIndex
              && index <= minIndex + maxGap
              && hasValidChecksum(bytes, offset, (int) checksumOffset)
          ? new Entry(term, index, (int) checksumOffset + Integer.BYTES)
          : null;
    } catch (IOException e) {
      return null;
    }
  }

  private static boolean hasValidChecksum(byte[] bytes, int offset, int checksumOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, checksumOffset - offset);
    return ByteBuffer.wrap(bytes).getInt(checksumOffset) == (int) checksum.getValue();
  }
}
