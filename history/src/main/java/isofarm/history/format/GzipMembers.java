package isofarm.history.format;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Decompresses all members of a gzip file, which may end with zero padding. The JDK's decoder ends
 * silently at a corrupt later header, and that of Commons Compress refuses the padding.
 */
final class GzipMembers extends InputStream {
  private final InputStream input;
  private InputStream member;

  /** {@code input} must support {@code mark}, and is not closed. */
  GzipMembers(InputStream input) throws IOException {
    this.input = input;
    member = new GzipCompressorInputStream(input);
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = readNBytes(1);
    return bytes.length == 0 ? -1 : bytes[0] & 0xff;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int readCount = member.read(buffer, offset, length);
    while (readCount < 0 && hasNextMember()) {
      member = new GzipCompressorInputStream(input);
      readCount = member.read(buffer, offset, length);
    }
    return readCount;
  }

  private boolean hasNextMember() throws IOException {
    input.mark(1);
    int next = input.read();
    if (next > 0) {
      input.reset();
      return true;
    }
    while (next == 0) {
      next = input.read();
    }
    if (next > 0) {
      throw new IOException("the gzip file has data after its zero padding");
    }
    return false;
  }
}
