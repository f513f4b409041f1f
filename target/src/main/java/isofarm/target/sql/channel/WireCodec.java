package isofarm.target.sql.channel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The text query messages of one wire protocol, on one connection. */
public abstract class WireCodec {
  final List<String> cells = new ArrayList<>();
  long affectedRowCount;
  @Nullable SQLException error;

  abstract ByteBuffer encodeQuery(byte[] sql);

  /** Returns the size of the message at the position of {@code input}, or -1 without its header. */
  abstract int measureMessage(ByteBuffer input);

  /** Decodes {@code message}, with its header. Returns whether it is the last of a result. */
  abstract boolean decodeMessage(ByteBuffer message);

  /** Consumes the complete messages of {@code input}. Returns null until a result is complete. */
  final @Nullable SqlResult decodeResult(ByteBuffer input) {
    for (int size = measureMessage(input);
        size >= 0 && size <= input.remaining();
        size = measureMessage(input)) {
      ByteBuffer message = input.slice(input.position(), size);
      input.position(input.position() + size);
      if (decodeMessage(message)) {
        SqlResult result = new SqlResult(List.copyOf(cells), affectedRowCount, error);
        cells.clear();
        affectedRowCount = 0;
        error = null;
        return result;
      }
    }
    return null;
  }

  static String readText(ByteBuffer message, int length) {
    byte[] bytes = new byte[length];
    message.get(bytes);
    return new String(bytes, ISO_8859_1);
  }
}
