package isofarm.history.jepsen;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.history.table.LineReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts each line of Jepsen's {@code history.txt} to one line of EDN. The columns are the
 * process, the type, the function, the value and, after a tab, an error in free text. The value and
 * the error may span lines.
 */
public final class TextColumns extends InputStream {
  private static final Pattern OPERATION =
      Pattern.compile(
          "\\s*(?:(\\d+)[ \\t]+)?(:?[\\w-]+)[ \\t]+(:(?:invoke|ok|fail|info))[ \\t]+(\\S+)[ \\t]+(?=\\S)");

  private static final Pattern PROCESS_COLUMN = Pattern.compile("\\d+\\s+:");

  private final LineReader lines;
  private ByteArrayInputStream pending = new ByteArrayInputStream(new byte[0]);

  /** Whether the latest operation has an error, whose text may span lines. */
  private boolean isInErrorText;

  // The state of the value, which continues on the next line inside a collection or a string.
  private int depth;
  private boolean isInString;

  TextColumns(InputStream input) {
    lines = new LineReader(input);
  }

  /** Returns whether a file that starts with {@code prefix} has this format. */
  public static boolean matchesPrefix(String prefix) {
    return OPERATION.matcher(prefix).lookingAt();
  }

  @Override
  public int read() throws IOException {
    return hasPendingBytes() ? pending.read() : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    return hasPendingBytes() ? pending.read(target, offset, length) : -1;
  }

  private boolean hasPendingBytes() throws IOException {
    String line = pending.available() > 0 ? null : lines.readLine();
    if (line != null) {
      pending = new ByteArrayInputStream((convertLine(line) + "\n").getBytes(UTF_8));
    }
    return pending.available() > 0;
  }

  private String convertLine(String line) {
    Matcher columns = OPERATION.matcher(line);
    boolean isOperation = columns.lookingAt();
    if (depth > 0 || isInString) {
      if (isOperation) {
        throw lines.createError("the value of the previous operation is not closed");
      }
      return convertValue(line);
    } else if (isOperation) {
      // The checker ignores the nemesis, whose values need not be EDN.
      isInErrorText = columns.group(2).equals(":nemesis");
      return "{:index "
          + Objects.requireNonNullElse(columns.group(1), "nil")
          + " :process "
          + columns.group(2)
          + " :type "
          + columns.group(3)
          + " :f "
          + columns.group(4)
          + " :value "
          + (isInErrorText ? "nil}" : convertValue(line.substring(columns.end())));
    } else if (line.isEmpty()
        || line.startsWith(";")
        || line.startsWith("#")
        || (isInErrorText && !PROCESS_COLUMN.matcher(line).lookingAt())) {
      return "";
    }
    throw lines.createError("expected the columns process, type, function and value");
  }

  /** Returns the part of {@code text} that belongs to the value, and closes the map at its end. */
  private String convertValue(String text) {
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (next == '\\') {
        index++;
      } else if (next == '"' || isInString) {
        isInString ^= next == '"';
      } else if (next == '[' || next == '{' || next == '(') {
        depth++;
      } else if (next == ']' || next == '}' || next == ')') {
        depth--;
      } else if (next == '\t' && depth == 0) {
        isInErrorText = true;
        return text.substring(0, index) + "}";
      }
    }
    return depth > 0 || isInString ? text : text + "}";
  }
}
