package isofarm.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import org.apache.commons.codec.digest.DigestUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that a download fills with verified chunks. Thread-safe. A write error is an {@link
 * UncheckedIOException}, because no other source would avoid it.
 */
final class PartialArchive implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartialArchive.class);

  private final ChunkIndex index;
  private final ChunkSchedule schedule;
  private final FileChannel channel;

  PartialArchive(Path file, ChunkIndex index) throws IOException {
    this.index = index;
    schedule =
        new ChunkSchedule(index.countChunks(), new SplittableRandom(new SecureRandom().nextLong()));
    channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  ChunkIndex getIndex() {
    return index;
  }

  ChunkSchedule getSchedule() {
    return schedule;
  }

  /** Keeps the intact chunks that an interrupted download has left in the file. */
  void recoverChunks() throws IOException {
    long size = channel.truncate(index.getOffset(index.countChunks())).size();
    MessageDigest digest = DigestUtils.getSha256Digest();
    for (int chunk = 0; chunk < index.countChunks() && index.getOffset(chunk) < size; chunk++) {
      if (index.verifyChunk(chunk, index.readChunk(chunk, channel), digest)) {
        schedule.markStored(chunk);
      }
    }
  }

  /** Copies the missing chunks of which {@code base} has an intact copy. */
  void copyChunks(StoredArchive base) throws ClosedByInterruptException {
    int[] matches = index.matchChunks(base.index());
    try (FileChannel baseChannel = FileChannel.open(base.file())) {
      for (int chunk = 0; chunk < matches.length; chunk++) {
        if (matches[chunk] >= 0 && schedule.isMissing(chunk)) {
          storeChunk(chunk, base.index().readChunk(matches[chunk], baseChannel));
        }
      }
    } catch (ClosedByInterruptException e) {
      throw e;
    } catch (IOException e) {
      LOGGER.debug("cannot reuse the chunks of {}", base.file(), e);
    }
  }

  /** Stores {@code content} and returns true, if it has the hash of {@code chunk}. */
  boolean storeChunk(int chunk, byte[] content) {
    if (!index.verifyChunk(chunk, content, DigestUtils.getSha256Digest())) {
      return false;
    }
    ByteBuffer buffer = ByteBuffer.wrap(content);
    try {
      while (buffer.hasRemaining()) {
        channel.write(buffer, index.getOffset(chunk) + buffer.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    schedule.markStored(chunk);
    return true;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
