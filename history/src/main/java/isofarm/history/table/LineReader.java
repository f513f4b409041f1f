package isofarm.history.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.InvalidInputException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads the lines of a history in a text format, with a limit on their length. */
public final class LineReader {
  /** Equal to the limit of an EDN token. */
  private static final int MAXIMUM_LINE_BYTES = 16 << 20;

  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private int position;
  private int limit;
  private int lineNumber;
  private boolean followsCarriageReturn;

  public LineReader(InputStream input) {
    this.input = input;
  }

  /** Returns the next line without surrounding whitespace, or null at the end of the input. */
  public @Nullable String readLine() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    lineNumber++;
    while (position < limit || fillBuffer()) {
      position += followsCarriageReturn && buffer[position] == '\n' ? 1 : 0;
      followsCarriageReturn = false;
      int start = position;
      while (position < limit && buffer[position] != '\n' && buffer[position] != '\r') {
        position++;
      }
      line.write(buffer, start, position - start);
      if (line.size() > MAXIMUM_LINE_BYTES) {
        throw createError("the line is longer than " + MAXIMUM_LINE_BYTES + " bytes");
      } else if (position < limit) {
        followsCarriageReturn = buffer[position++] == '\r';
        return line.toString(UTF_8).strip();
      }
    }
    return line.size() == 0 ? null : line.toString(UTF_8).strip();
  }

  private boolean fillBuffer() throws IOException {
    position = 0;
    limit = input.read(buffer);
    return limit > 0;
  }

  /** Returns an error that names the current line. */
  public InvalidInputException createError(String cause) {
    return new InvalidInputException("line " + lineNumber + ": " + cause);
  }
}
