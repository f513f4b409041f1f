package isofarm.target.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.history.step.Reply;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into RESP2 values. An integer is decoded as a {@link Reply.Value} with its
 * digits, and a flat array, such as a request, as {@link Reply.Rows}.
 */
public final class RespDecoder {
  static final int MAX_MESSAGE_BYTES = 64 << 20;

  private static final int INITIAL_BUFFER_BYTES = 256;

  /** A larger buffer is released after its message, because each connection has a decoder. */
  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
  private int position;
  private int limit;

  /** The elements so far of an array that has not arrived completely. */
  private @Nullable List<String> elements;

  private int elementCount;
  private int messageByteCount;

  /** The length of the nested array that has not arrived completely, or -1. */
  private int nestedValueCount = -1;

  /** Consumes the remaining bytes of {@code input}. */
  public void appendInput(ByteBuffer input) throws ProtocolException {
    int length = input.remaining();
    messageByteCount += length;
    if (messageByteCount > MAX_MESSAGE_BYTES) {
      throw new ProtocolException("a message exceeds " + MAX_MESSAGE_BYTES + " bytes");
    }
    if (position == limit) {
      position = 0;
      limit = 0;
    }
    if (limit + length > buffer.length) {
      limit -= position;
      buffer =
          Arrays.copyOfRange(
              buffer, position, position + Math.max(buffer.length, 2 * (limit + length)));
      position = 0;
    }
    input.get(buffer, limit, length);
    limit += length;
  }

  public boolean hasInput() {
    return position < limit;
  }

  /** Returns the next value, or null if it has not arrived completely. */
  public @Nullable Reply pollValue() throws ProtocolException {
    return finishMessage(pollFlatValue());
  }

  private @Nullable Reply pollFlatValue() throws ProtocolException {
    return elements != null || (hasInput() && buffer[position] == '*') ? pollArray() : pollScalar();
  }

  private @Nullable Reply finishMessage(@Nullable Reply value) {
    if (value != null) {
      messageByteCount = limit - position;
      if (buffer.length > MAX_RETAINED_BUFFER_BYTES && !hasInput()) {
        buffer = new byte[INITIAL_BUFFER_BYTES];
      }
    }
    return value;
  }

  /**
   * Like {@link #pollValue}, but adds the values of an array to {@code values} as they arrive, and
   * returns the array as empty. Pass the same list until the result is not null.
   */
  @Nullable Reply pollNestedArray(List<Reply> values) throws ProtocolException {
    if (nestedValueCount < 0) {
      if (!hasInput() || buffer[position] != '*') {
        return pollValue();
      }
      int lineEnd = findLineEnd();
      if (lineEnd < 0) {
        return null;
      }
      nestedValueCount = Math.max(0, parseLength(lineEnd));
      position = lineEnd + 2;
    }
    while (values.size() < nestedValueCount) {
      Reply value = pollFlatValue();
      if (value == null) {
        return null;
      }
      values.add(value);
    }
    nestedValueCount = -1;
    return finishMessage(new Reply.Rows(List.of()));
  }

  private @Nullable Reply pollArray() throws ProtocolException {
    if (elements == null) {
      int lineEnd = findLineEnd();
      if (lineEnd < 0) {
        return null;
      }
      elementCount = Math.max(0, parseLength(lineEnd));
      position = lineEnd + 2;
      elements = new ArrayList<>(Math.min(elementCount, 1024));
    }
    List<String> result = elements;
    while (result.size() < elementCount) {
      Reply element = pollScalar();
      if (element == null) {
        return null;
      } else if (element instanceof Reply.Value value) {
        result.add(value.text());
      } else if (element instanceof Reply.Status status) {
        result.add(status.text());
      } else {
        throw new ProtocolException("an array contains a nil or an error");
      }
    }
    elements = null;
    return new Reply.Rows(result);
  }

  private @Nullable Reply pollScalar() throws ProtocolException {
    if (!hasInput()) {
      return null;
    }
    byte type = buffer[position];
    if (type != '+' && type != '$' && type != '-' && type != ':') {
      throw new ProtocolException(String.format("unexpected RESP2 type byte 0x%02x", type));
    }
    int lineEnd = findLineEnd();
    if (lineEnd < 0) {
      return null;
    }
    if (type == '$') {
      return pollBulkString(lineEnd);
    }
    int start = position + 1;
    position = lineEnd + 2;
    if (type == '+' && lineEnd - start == 2 && buffer[start] == 'O' && buffer[start + 1] == 'K') {
      return Reply.OK;
    }
    String text = new String(buffer, start, lineEnd - start, ISO_8859_1);
    return type == '+'
        ? new Reply.Status(text)
        : type == '-' ? new Reply.Failure(text) : new Reply.Value(text);
  }

  private @Nullable Reply pollBulkString(int lineEnd) throws ProtocolException {
    int length = parseLength(lineEnd);
    int start = lineEnd + 2;
    if (length < 0) {
      position = start;
      return Reply.NIL;
    }
    if (limit - start < length + 2) {
      return null;
    }
    if (buffer[start + length] != '\r' || buffer[start + length + 1] != '\n') {
      throw new ProtocolException("a bulk string does not end with CRLF at its stated length");
    }
    position = start + length + 2;
    return new Reply.Value(new String(buffer, start, length, ISO_8859_1));
  }

  /** Returns the index of the CR that ends the current line, or -1. */
  private int findLineEnd() throws ProtocolException {
    for (int index = position + 1; index < limit; index++) {
      if (buffer[index] == '\n') {
        if (buffer[index - 1] != '\r') {
          throw new ProtocolException("a line ends with LF instead of CRLF");
        }
        return index - 1;
      }
    }
    return -1;
  }

  private int parseLength(int lineEnd) throws ProtocolException {
    int start = position + 1;
    if (lineEnd - start == 2 && buffer[start] == '-' && buffer[start + 1] == '1') {
      return -1;
    }
    int length = 0;
    for (int index = start; index < Math.max(lineEnd, start + 1); index++) {
      int digit = buffer[index] - '0';
      length = 10 * length + digit;
      if (digit < 0 || digit > 9 || length > MAX_MESSAGE_BYTES) {
        throw new ProtocolException("a length is not a number from -1 to " + MAX_MESSAGE_BYTES);
      }
    }
    return length;
  }
}
