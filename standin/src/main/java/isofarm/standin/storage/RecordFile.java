package isofarm.standin.storage;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;

/**
 * A file of records, each stored as checksum, length and content. A record is first buffered, and
 * survives a kill only once it is flushed.
 */
public final class RecordFile {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Disk disk;
  private final String fileName;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private int byteCount;
  private boolean hasTornTail;

  public RecordFile(Disk disk, String fileName) {
    this.disk = disk;
    this.fileName = fileName;
  }

  /** Returns the stored records that precede the first incomplete or corrupt one. */
  public List<RecordReader> readRecords() {
    ByteBuffer content = ByteBuffer.wrap(disk.readFile(fileName));
    List<RecordReader> records = new ArrayList<>();
    byteCount = 0;
    while (content.remaining() >= HEADER_BYTES) {
      int checksum = content.getInt();
      int length = content.getInt();
      if (length <= 0 || length > content.remaining()) {
        break;
      }
      byte[] bytes = new byte[length];
      content.get(bytes);
      if (computeChecksum(bytes) != checksum) {
        break;
      }
      records.add(new RecordReader(bytes));
      byteCount = content.position();
    }
    hasTornTail = byteCount < content.limit();
    return records;
  }

  /** Removes the bytes at which {@link #readRecords} stopped, which would hide later records. */
  public void truncateTornTail() {
    if (hasTornTail) {
      disk.replaceFile(fileName, Arrays.copyOf(disk.readFile(fileName), byteCount));
      hasTornTail = false;
    }
  }

  public void bufferRecord(RecordWriter record) {
    byte[] bytes = record.toByteArray();
    buffer.writeBytes(
        new RecordWriter().writeInt(computeChecksum(bytes)).writeBytes(bytes).toByteArray());
  }

  public void flushBuffer() {
    flushBufferExcept(0);
  }

  /** Appends the buffer to the file, except for its last {@code retainedByteCount} bytes. */
  public void flushBufferExcept(int retainedByteCount) {
    int flushedByteCount = buffer.size() - retainedByteCount;
    if (flushedByteCount > 0) {
      byte[] bytes = buffer.toByteArray();
      disk.appendBytes(fileName, Arrays.copyOf(bytes, flushedByteCount));
      byteCount += flushedByteCount;
      buffer.reset();
      buffer.write(bytes, flushedByteCount, retainedByteCount);
    }
  }

  /** Atomically replaces the stored records with the buffered ones. */
  public void replaceWithBuffer() {
    disk.replaceFile(fileName, buffer.toByteArray());
    byteCount = buffer.size();
    buffer.reset();
  }

  /** Returns the size of the stored records. */
  public int getByteCount() {
    return byteCount;
  }

  public void deleteFile() {
    disk.deleteFile(fileName);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
