package isofarm.shim.server;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growing buffer of RESP2 values. */
public final class ReplyBuffer {
  /** A type prefix, ten digits and two line ends. */
  private static final int MAX_FRAMING_BYTES = 15;

  private byte[] bytes = new byte[256];
  private int size;

  /** Writes a status, an error or an integer; {@code text} includes the type prefix. */
  public void writeLine(String text) {
    reserveBytes(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      // Error messages quote client input, which must not end the line.
      bytes[size++] = (byte) (character < ' ' ? ' ' : character > 0xFF ? '?' : character);
    }
    endLine();
  }

  /** Writes a bulk string, or nil if {@code value} is null. */
  @SuppressWarnings("deprecation") // The only method that copies ISO-8859-1 without allocating.
  public void writeBulk(@Nullable String value) {
    if (value == null) {
      writeLine("$-1");
      return;
    }
    reserveBytes(value.length());
    writeHeader('$', value.length());
    value.getBytes(0, value.length(), bytes, size);
    size += value.length();
    endLine();
  }

  /** Starts an array, whose {@code elementCount} elements the caller writes next. */
  public void writeArrayHeader(int elementCount) {
    reserveBytes(0);
    writeHeader('*', elementCount);
  }

  void writeInteger(int value) {
    reserveBytes(0);
    writeHeader(':', value);
  }

  void writeBuffer(ReplyBuffer source) {
    reserveBytes(source.size);
    System.arraycopy(source.bytes, 0, bytes, size, source.size);
    size += source.size;
  }

  int getSize() {
    return size;
  }

  boolean hasPrefix(int offset, String prefix) {
    for (int index = 0; index < prefix.length(); index++) {
      if (offset + index == size || bytes[offset + index] != prefix.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  /** Returns a view of the bytes from {@code offset}, which is valid until the next write. */
  ByteBuffer wrapBytes(int offset) {
    return ByteBuffer.wrap(bytes, offset, size - offset);
  }

  void clearBytes() {
    size = 0;
  }

  private void writeHeader(char typePrefix, int length) {
    bytes[size++] = (byte) typePrefix;
    writeDigits(length);
    endLine();
  }

  private void writeDigits(int value) {
    if (value >= 10) {
      writeDigits(value / 10);
    }
    bytes[size++] = (byte) ('0' + value % 10);
  }

  private void endLine() {
    bytes[size++] = '\r';
    bytes[size++] = '\n';
  }

  private void reserveBytes(int payloadBytes) {
    int requiredBytes = size + payloadBytes + MAX_FRAMING_BYTES;
    if (requiredBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * requiredBytes);
    }
  }
}
