package isofarm.shim.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accumulates a connection's input and splits it into RESP arrays of bulk strings. */
final class RequestDecoder {
  private static final int MAX_ELEMENT_COUNT = 64;
  private static final int MAX_ELEMENT_BYTES = 1 << 20;
  private static final int MAX_BUFFERED_BYTES = 4 << 20;
  private static final int MAX_INTEGER = Integer.MAX_VALUE / 10 - 1;
  private static final int INCOMPLETE = -1;

  private byte[] bytes = new byte[256];
  private int start;
  private int end;
  private int cursor;

  boolean hasInput() {
    return start < end;
  }

  void clearInput() {
    start = 0;
    end = 0;
  }

  /** Consumes the remaining bytes of {@code input}. */
  void appendInput(ByteBuffer input) throws ProtocolException {
    int length = input.remaining();
    if (end + length > bytes.length) {
      int requiredBytes = end - start + length;
      if (requiredBytes > MAX_BUFFERED_BYTES) {
        throw new ProtocolException(
            "more than " + MAX_BUFFERED_BYTES + " bytes of unprocessed input");
      }
      byte[] target = requiredBytes > bytes.length ? new byte[2 * requiredBytes] : bytes;
      System.arraycopy(bytes, start, target, 0, end - start);
      bytes = target;
      end -= start;
      start = 0;
    }
    input.get(bytes, end, length);
    end += length;
  }

  /** Removes and returns the next request, or returns null if it has not arrived completely. */
  @Nullable List<String> pollRequest() throws ProtocolException {
    cursor = start;
    int elementCount = readLength('*', MAX_ELEMENT_COUNT);
    if (elementCount == INCOMPLETE) {
      return null;
    }
    if (elementCount == 0) {
      throw new ProtocolException("empty request");
    }
    List<String> request = new ArrayList<>(elementCount);
    while (request.size() < elementCount) {
      int length = readLength('$', MAX_ELEMENT_BYTES);
      if (length == INCOMPLETE || cursor + length + 2 > end) {
        return null;
      }
      request.add(new String(bytes, cursor, length, ISO_8859_1));
      cursor += length;
      expectByte('\r');
      expectByte('\n');
    }
    start = cursor;
    return request;
  }

  /** Removes and returns a RESP integer, or returns -1 if it has not arrived completely. */
  int pollInteger() throws ProtocolException {
    cursor = start;
    int value = readLength(':', MAX_INTEGER);
    if (value != INCOMPLETE) {
      start = cursor;
    }
    return value;
  }

  private int readLength(char typePrefix, int maximum) throws ProtocolException {
    if (cursor == end) {
      return INCOMPLETE;
    }
    expectByte(typePrefix);
    int length = 0;
    while (cursor < end && bytes[cursor] >= '0' && bytes[cursor] <= '9') {
      length = 10 * length + (bytes[cursor++] - '0');
      if (length > maximum) {
        throw new ProtocolException("length after '" + typePrefix + "' exceeds " + maximum);
      }
    }
    if (cursor + 2 > end) {
      return INCOMPLETE;
    }
    expectByte('\r');
    expectByte('\n');
    return length;
  }

  private void expectByte(char expected) throws ProtocolException {
    int actual = bytes[cursor++] & 0xFF;
    if (actual != expected) {
      throw new ProtocolException(
          "expected byte " + (int) expected + " in a RESP array of bulk strings, got " + actual);
    }
  }
}
