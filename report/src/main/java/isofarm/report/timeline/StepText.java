package isofarm.report.timeline;

import static java.util.stream.Collectors.joining;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.report.table.ControlCharacters;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Formats requests and replies to fit in a table cell. */
public final class StepText {
  private static final int VALUE_LIMIT = 28;
  private static final int MESSAGE_LIMIT = 44;
  private static final int SQL_LIMIT = 400;
  private static final int ROW_LIMIT = 3;

  private StepText() {}

  static String formatAction(Action action) {
    String name = action.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    if (action instanceof Request request) {
      return formatRequest(request);
    } else if (action instanceof Action.Sleep sleep) {
      return "sleep " + sleep.millis() + " ms";
    } else if (action instanceof Action.Connect connect) {
      return "connect to node " + connect.node();
    }
    return name;
  }

  private static String formatRequest(Request request) {
    // Every transaction of a run has the same level, which the case's header states.
    return request.verb() == Verb.BEGIN
        ? "BEGIN"
        : request.listWords().stream().map(StepText::formatValue).collect(joining(" "));
  }

  public static String formatReply(Reply reply) {
    if (reply instanceof Reply.Status status) {
      return abbreviateText(status.text(), MESSAGE_LIMIT);
    } else if (reply instanceof Reply.Failure failure) {
      return abbreviateText(failure.text(), MESSAGE_LIMIT);
    } else if (reply instanceof Reply.Value value) {
      return formatValue(value.text());
    } else if (reply instanceof Reply.Rows rows) {
      return formatRows(rows.keysAndValues());
    }
    return "nil";
  }

  static String formatSql(String sql) {
    return abbreviateText(sql, SQL_LIMIT);
  }

  private static String formatRows(List<String> keysAndValues) {
    int rowCount = keysAndValues.size() / 2;
    return IntStream.range(0, Math.min(rowCount, ROW_LIMIT))
        .mapToObj(
            row ->
                formatValue(keysAndValues.get(2 * row))
                    + "="
                    + formatValue(keysAndValues.get(2 * row + 1)))
        .collect(joining(" ", "{", rowCount > ROW_LIMIT ? " ... " + rowCount + " rows}" : "}"));
  }

  private static String formatValue(String value) {
    String text = abbreviateText(value, VALUE_LIMIT);
    // Unquoted, the comma that ends a list would read as punctuation.
    boolean isAmbiguous =
        value.isEmpty() || value.equals("nil") || text.contains(" ") || value.endsWith(",");
    return (isAmbiguous ? "\"" + text + "\"" : text)
        + (value.length() > VALUE_LIMIT ? "(" + value.length() + "B)" : "");
  }

  /** Keeps both ends, because a list grows at its end and generated keys share long prefixes. */
  private static String abbreviateText(String text, int limit) {
    int endLength = limit / 2 - 4;
    return ControlCharacters.escapeLine(
        text.length() <= limit
            ? text
            : text.substring(0, endLength) + "..." + text.substring(text.length() - endLength));
  }
}
