package isofarm.transfer;

import isofarm.api.ApiException;
import isofarm.api.ApiLimits;
import isofarm.api.ErrorCode;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * An archive as its difference from a base. Each record starts with a big-endian 32-bit integer n.
 * If n is positive, n bytes of the archive follow; otherwise it stands for chunk -n of the base.
 */
public final class BundleDelta {
  private BundleDelta() {}

  /** Returns the content of a chunk of the base. */
  public interface ChunkReader {
    byte[] readChunk(int chunk) throws IOException;
  }

  /** Returns the bytes of {@code index} that {@code base} lacks. */
  public static long countNewBytes(ChunkIndex index, ChunkIndex base) {
    int[] matches = index.matchChunks(base);
    return IntStream.range(0, matches.length)
        .filter(chunk -> matches[chunk] < 0)
        .mapToLong(index::getSize)
        .sum();
  }

  public static void writeDelta(StoredArchive archive, ChunkIndex base, Path file)
      throws IOException {
    int[] matches = archive.index().matchChunks(base);
    try (FileChannel channel = FileChannel.open(archive.file());
        DataOutputStream output =
            new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      for (int chunk = 0; chunk < matches.length; chunk++) {
        if (matches[chunk] >= 0) {
          output.writeInt(-matches[chunk]);
        } else {
          output.writeInt(archive.index().getSize(chunk));
          output.write(archive.index().readChunk(chunk, channel));
        }
      }
    }
  }

  /** Returns the archive that {@code delta} describes. The caller verifies its hash. */
  public static InputStream applyDelta(InputStream delta, ChunkIndex base, ChunkReader baseReader) {
    return new InputStream() {
      private InputStream chunk = InputStream.nullInputStream();
      private long byteCount;

      @Override
      public int read() throws IOException {
        return advanceChunk() ? chunk.read() : -1;
      }

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        return advanceChunk() ? chunk.read(buffer, offset, length) : -1;
      }

      private boolean advanceChunk() throws IOException {
        if (chunk.available() == 0) {
          byte[] content = readRecord(delta, base, baseReader);
          byteCount += content.length;
          ApiLimits.requireWithinLimit(byteCount, ApiLimits.MAX_BUNDLE_BYTES);
          chunk = new ByteArrayInputStream(content);
        }
        return chunk.available() > 0;
      }
    };
  }

  /** Returns no bytes at the end of {@code delta}. */
  private static byte[] readRecord(InputStream delta, ChunkIndex base, ChunkReader baseReader)
      throws IOException {
    byte[] header = delta.readNBytes(Integer.BYTES);
    if (header.length < Integer.BYTES) {
      return new byte[0];
    }
    int value = ByteBuffer.wrap(header).getInt();
    if (value > ChunkIndex.MAX_CHUNK_BYTES || value <= -base.countChunks()) {
      throw new ApiException(ErrorCode.INVALID, "the delta has the invalid record " + value);
    }
    return value > 0 ? delta.readNBytes(value) : baseReader.readChunk(-value);
  }
}
