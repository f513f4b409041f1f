package isofarm.replication.blob;

import isofarm.replication.BlobHash;
import isofarm.replication.ReplicationException.DiskFull;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.UUID;
import java.util.function.LongPredicate;

/**
 * A temporary file that is hashed while it is written. Closing deletes it unless it was renamed.
 *
 * <p>Every write failure is a {@link DiskFull}; read failures of the source pass through unchanged.
 */
final class IncomingBlob implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  /** One large fsync at the end would stall the fsyncs of the log on the same file system. */
  private static final long SYNC_INTERVAL_BYTES = 8 << 20;

  private final Path path;
  private final FileChannel channel;
  private final LongPredicate hasSpace;
  private final WriteMonitor monitor;
  private final MessageDigest digest = BlobHash.createDigest();
  private long size;
  private long syncedSize;

  IncomingBlob(Path directory, LongPredicate hasSpace, WriteMonitor monitor) throws DiskFull {
    this.path = directory.resolve(UUID.randomUUID().toString());
    this.hasSpace = hasSpace;
    this.monitor = monitor;
    channel =
        monitor.callWrite(
            path,
            () -> FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE));
  }

  /** Appends {@code source} up to its end or up to {@code maxSize} bytes in total. */
  void copyFrom(InputStream source, long maxSize) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    int length;
    while ((length = source.readNBytes(buffer, 0, (int) Math.min(BUFFER_BYTES, maxSize - size)))
        > 0) {
      digest.update(buffer, 0, length);
      ByteBuffer chunk = ByteBuffer.wrap(buffer, 0, length);
      monitor.runWrite(path, () -> writeChunk(chunk));
    }
  }

  private void writeChunk(ByteBuffer chunk) throws IOException {
    if (!hasSpace.test(chunk.remaining())) {
      throw new IOException("the free space is reserved for the log");
    }
    while (chunk.hasRemaining()) {
      size += channel.write(chunk);
    }
    if (size - syncedSize >= SYNC_INTERVAL_BYTES) {
      channel.force(false);
      syncedSize = size;
    }
  }

  /** Fsyncs the content and returns its hash. */
  BlobHash finishContent() throws DiskFull {
    monitor.runWrite(path, () -> channel.force(true));
    return BlobHash.fromDigest(digest.digest());
  }

  Path getPath() {
    return path;
  }

  long getSize() {
    return size;
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(path);
  }
}
