package isofarm.standin.engine;

import isofarm.shim.server.Encodable;
import isofarm.shim.server.ReplyBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A RESP reply. */
public sealed interface Reply extends Outcome, Encodable {
  /** A status ({@code +}), error ({@code -}) or integer ({@code :}) line, with its type prefix. */
  record Line(String text) implements Reply {
    public static final Line OK = new Line("+OK");

    public static Line ofError(String reason) {
      return new Line("-ERR " + reason);
    }

    public static Line ofInteger(int value) {
      return new Line(":" + value);
    }

    @Override
    public void writeTo(ReplyBuffer buffer) {
      buffer.writeLine(text);
    }
  }

  /** A bulk string, or nil if {@code value} is null. */
  record Bulk(@Nullable String value) implements Reply {
    @Override
    public void writeTo(ReplyBuffer buffer) {
      buffer.writeBulk(value);
    }
  }

  /** An array of replies. */
  record Array(List<Reply> elements) implements Reply {
    @Override
    public void writeTo(ReplyBuffer buffer) {
      buffer.writeArrayHeader(elements.size());
      for (Reply element : elements) {
        element.writeTo(buffer);
      }
    }

    public static Array ofStrings(Collection<String> strings) {
      List<Reply> elements = new ArrayList<>(strings.size());
      for (String string : strings) {
        elements.add(new Bulk(string));
      }
      return new Array(elements);
    }

    public static Array ofIntegers(List<Integer> integers) {
      List<Reply> elements = new ArrayList<>(integers.size());
      for (int integer : integers) {
        elements.add(Line.ofInteger(integer));
      }
      return new Array(elements);
    }

    /** Returns the flat array key, value, key, value of {@code rows}, which are sorted. */
    public static Array ofRows(Map<String, String> rows) {
      List<Reply> elements = new ArrayList<>(2 * rows.size());
      for (Map.Entry<String, String> row : rows.entrySet()) {
        elements.add(new Bulk(row.getKey()));
        elements.add(new Bulk(row.getValue()));
      }
      return new Array(elements);
    }
  }
}
