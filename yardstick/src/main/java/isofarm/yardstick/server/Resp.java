package isofarm.yardstick.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The RESP2 encoding. */
final class Resp {
  static final String OK = "+OK\r\n";

  private Resp() {}

  static String[] readRequest(InputStream input) throws IOException {
    var words = new String[readLength(input, '*')];
    for (int index = 0; index < words.length; index++) {
      words[index] = new String(input.readNBytes(readLength(input, '$')), ISO_8859_1);
      input.skipNBytes(2);
    }
    return words;
  }

  static String encodeBulk(@Nullable String value) {
    return value == null ? "$-1\r\n" : "$" + value.length() + "\r\n" + value + "\r\n";
  }

  static String encodeInteger(long value) {
    return ":" + value + "\r\n";
  }

  /** Encodes {@code elements}, each of which is a string or a long. */
  static String encodeArray(List<?> elements) {
    var reply = new StringBuilder("*" + elements.size() + "\r\n");
    for (Object element : elements) {
      reply.append(
          element instanceof Long value ? encodeInteger(value) : encodeBulk((String) element));
    }
    return reply.toString();
  }

  static String encodeError(String message) {
    return "-" + message.replace('\r', ' ').replace('\n', ' ') + "\r\n";
  }

  private static int readLength(InputStream input, char marker) throws IOException {
    if (input.read() != marker) {
      throw new EOFException("expected the marker " + marker);
    }
    int length = 0;
    for (int digit = input.read(); digit != '\r'; digit = input.read()) {
      if (digit < '0' || digit > '9') {
        throw new IOException("expected a digit, but read the byte " + digit);
      }
      length = length * 10 + digit - '0';
    }
    input.skipNBytes(1);
    return length;
  }
}
