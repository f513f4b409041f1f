package isofarm.history.format;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a sequence of JSON values into chunks that can be parsed separately. In valid JSON, only a
 * line break stands between two braces at the top level: nested values have a comma between them,
 * and a string cannot contain a line break.
 */
final class JsonChunks {
  /** No chunk is extended past this size, so that an endless value is never held in memory. */
  private static final int MAXIMUM_CHUNK_BYTES = 1 << 22;

  private final InputStream input;
  private final int chunkBytes;
  private byte[] remainder = new byte[0];

  JsonChunks(InputStream input, int chunkBytes) {
    this.input = input;
    this.chunkBytes = chunkBytes;
  }

  /** Returns the next whole values, or null if only {@link #openRemainder} is left. */
  byte @Nullable [] readChunk() throws IOException {
    while (remainder.length < MAXIMUM_CHUNK_BYTES) {
      int offset = remainder.length;
      byte[] buffer = Arrays.copyOf(remainder, Math.addExact(offset, Math.max(offset, chunkBytes)));
      int length = offset + input.readNBytes(buffer, offset, buffer.length - offset);
      int end = length < buffer.length ? length : findLastBoundary(buffer);
      remainder = Arrays.copyOfRange(buffer, end, length);
      if (end > 0 || length == 0) {
        return length == 0 ? null : Arrays.copyOf(buffer, end);
      }
    }
    return null;
  }

  /** Returns the input after the last chunk. */
  InputStream openRemainder() {
    return new SequenceInputStream(new ByteArrayInputStream(remainder), input);
  }

  /** Returns the index of the last top-level object that starts a line, or 0. */
  private static int findLastBoundary(byte[] buffer) {
    for (int index = buffer.length - 1; index >= "}\r\n".length(); index--) {
      if (buffer[index] == '{'
          && buffer[index - 1] == '\n'
          && buffer[buffer[index - 2] == '\r' ? index - 3 : index - 2] == '}') {
        return index;
      }
    }
    return 0;
  }
}
