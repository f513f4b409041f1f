package isofarm.transfer;

import isofarm.api.ApiLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The size and the SHA-256 of each chunk of an archive. Immutable.
 *
 * <p>A chunk starts at the magic number of a zstd frame. The packer ends frames at positions that
 * depend only on the nearby content, so two similar builds share most chunks. Any other file gets
 * chunks of {@link #MAX_CHUNK_BYTES}.
 */
public final class ChunkIndex {
  /** The number of chunks that one request may ask for. */
  public static final int MAX_RANGE_LENGTH = 16;

  static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int MIN_CHUNK_BYTES = 8 << 10;
  private static final int HASH_BYTES = 32;
  private static final int ENTRY_BYTES = Integer.BYTES + HASH_BYTES;
  static final int MAX_ENCODED_BYTES =
      (int) (ApiLimits.MAX_BUNDLE_BYTES / MIN_CHUNK_BYTES + 1) * ENTRY_BYTES;
  private static final byte[] FRAME_MAGIC = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD};

  /** By the last byte of a candidate, the distance to the next one (Horspool, 1980). */
  private static final int[] SEARCH_SHIFTS = computeSearchShifts();

  private final byte[] entries;
  private final long[] offsets;

  private ChunkIndex(byte[] entries, long[] offsets) {
    this.entries = entries;
    this.offsets = offsets;
  }

  /** Reads {@code archive} once. */
  public static ChunkIndex computeIndex(Path archive, MessageDigest digest) throws IOException {
    ByteArrayOutputStream entries = new ByteArrayOutputStream();
    byte[] buffer = new byte[MAX_CHUNK_BYTES];
    try (InputStream input = Files.newInputStream(archive)) {
      int length = input.readNBytes(buffer, 0, buffer.length);
      while (length > 0) {
        int size = findChunkEnd(buffer, length);
        digest.update(buffer, 0, size);
        entries.write(ByteBuffer.allocate(ENTRY_BYTES).putInt(size).put(digest.digest()).array());
        length -= size;
        System.arraycopy(buffer, size, buffer, 0, length);
        length += input.readNBytes(buffer, length, buffer.length - length);
      }
    }
    return decodeIndex(entries.toByteArray());
  }

  private static int[] computeSearchShifts() {
    int[] shifts = new int[256];
    Arrays.fill(shifts, FRAME_MAGIC.length);
    for (int index = 0; index < FRAME_MAGIC.length - 1; index++) {
      shifts[FRAME_MAGIC[index] & 0xFF] = FRAME_MAGIC.length - 1 - index;
    }
    return shifts;
  }

  private static int findChunkEnd(byte[] buffer, int length) {
    for (int last = MIN_CHUNK_BYTES + 3;
        last < length;
        last += SEARCH_SHIFTS[buffer[last] & 0xFF]) {
      if (buffer[last] == FRAME_MAGIC[3]
          && Arrays.equals(buffer, last - 3, last + 1, FRAME_MAGIC, 0, FRAME_MAGIC.length)) {
        return last - 3;
      }
    }
    return length;
  }

  /** The inverse of {@link #encodeIndex}. */
  public static ChunkIndex decodeIndex(byte[] entries) throws IOException {
    if (entries.length % ENTRY_BYTES != 0) {
      throw new IOException("a chunk index cannot have " + entries.length + " bytes");
    }
    long[] offsets = new long[entries.length / ENTRY_BYTES + 1];
    for (int chunk = 0; chunk < offsets.length - 1; chunk++) {
      int size = ByteBuffer.wrap(entries).getInt(chunk * ENTRY_BYTES);
      if (size < 1 || size > MAX_CHUNK_BYTES) {
        throw new IOException("chunk " + chunk + " has the invalid size " + size);
      }
      offsets[chunk + 1] = offsets[chunk] + size;
    }
    return new ChunkIndex(entries, offsets);
  }

  /** Returns, for each chunk, its size as a big-endian 32-bit integer and its hash. */
  public byte[] encodeIndex() {
    return entries.clone();
  }

  public int countChunks() {
    return offsets.length - 1;
  }

  /** Returns the position of a chunk, or for {@link #countChunks} the size of the archive. */
  public long getOffset(int chunk) {
    return offsets[chunk];
  }

  /** Returns whether most chunks end at the size limit, as they do in one large frame. */
  public boolean resemblesSingleFrame() {
    long fullCount =
        IntStream.range(0, countChunks())
            .filter(chunk -> getSize(chunk) == MAX_CHUNK_BYTES)
            .count();
    return 2 * fullCount >= countChunks() - 1;
  }

  int getSize(int chunk) {
    return (int) (offsets[chunk + 1] - offsets[chunk]);
  }

  /** Returns, for each chunk, the number of an equal chunk of {@code other}, or -1. */
  int[] matchChunks(ChunkIndex other) {
    Map<ByteBuffer, Integer> otherChunks = new HashMap<>();
    for (int chunk = 0; chunk < other.countChunks(); chunk++) {
      otherChunks.put(other.getEntry(chunk), chunk);
    }
    return IntStream.range(0, countChunks())
        .map(chunk -> otherChunks.getOrDefault(getEntry(chunk), -1))
        .toArray();
  }

  private ByteBuffer getEntry(int chunk) {
    return ByteBuffer.wrap(entries, chunk * ENTRY_BYTES, ENTRY_BYTES);
  }

  /** Returns whether {@code content} has the hash of {@code chunk}. */
  public boolean verifyChunk(int chunk, byte[] content, MessageDigest digest) {
    int end = (chunk + 1) * ENTRY_BYTES;
    return Arrays.equals(digest.digest(content), 0, HASH_BYTES, entries, end - HASH_BYTES, end);
  }

  /** Returns the unverified bytes of {@code chunk}, with zeros past the end of {@code archive}. */
  public byte[] readChunk(int chunk, FileChannel archive) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(getSize(chunk));
    int byteCount = 0;
    while (byteCount >= 0 && content.hasRemaining()) {
      byteCount = archive.read(content, getOffset(chunk) + content.position());
    }
    return content.array();
  }
}
