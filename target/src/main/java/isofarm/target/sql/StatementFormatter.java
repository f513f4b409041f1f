package isofarm.target.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.base.InvalidInputException;
import isofarm.config.IsolationLevel;
import isofarm.config.sql.SqlSchema;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.sql.dialect.Dialect;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Translates requests into SQL text for one server version. Immutable. */
final class StatementFormatter {
  private static final Pattern VARIABLE = Pattern.compile("\\$(table|key|value|start|end|hash)");
  private static final String SELECT = "SELECT v FROM $table WHERE k = $key";

  private final Dialect dialect;
  private final List<String> putForms;
  private final List<String> appendForms;
  private final Map<String, String> tasks;

  StatementFormatter(Dialect dialect, int majorVersion) {
    this.dialect = dialect;
    putForms = dialect.listWriteForms(Verb.PUT, majorVersion);
    appendForms = dialect.listWriteForms(Verb.APPEND, majorVersion);
    tasks = dialect.listTasks(majorVersion);
  }

  int countWriteForms() {
    return Math.max(putForms.size(), appendForms.size());
  }

  List<String> listTaskNames() {
    return tasks.keySet().stream().sorted().toList();
  }

  /** Returns null for a pause point command, an unknown task or an unknown isolation level. */
  @Nullable String formatSql(Request request) {
    String template =
        switch (request.verb()) {
          case BEGIN -> formatBegin(request.first());
          case GET -> SELECT;
          case GETFORUPDATE -> SELECT + " FOR UPDATE";
          case SCAN -> "SELECT k, v FROM $table WHERE k >= $start AND k < $end ORDER BY k";
          case PUT -> putForms.get(Math.floorMod(request.form(), putForms.size()));
          case APPEND -> appendForms.get(Math.floorMod(request.form(), appendForms.size()));
          case DELETE -> "DELETE FROM $table WHERE k = $key";
          case COMMIT, ROLLBACK -> request.verb().name();
          case MAINTAIN -> tasks.get(request.first());
          case YIELDS, RESUME -> null;
        };
    return template == null ? null : substituteVariables(template, request);
  }

  private @Nullable String formatBegin(String levelName) {
    try {
      return dialect.formatBegin(IsolationLevel.parseName(levelName));
    } catch (InvalidInputException e) {
      return null;
    }
  }

  private static long hashKey(String key) {
    return UUID.nameUUIDFromBytes(key.getBytes(ISO_8859_1)).getMostSignificantBits();
  }

  private String substituteVariables(String template, Request request) {
    StringBuilder sql = new StringBuilder();
    Matcher matcher = VARIABLE.matcher(template);
    int offset = 0;
    while (matcher.find()) {
      sql.append(template, offset, matcher.start())
          .append(
              switch (matcher.group(1)) {
                case "table" -> SqlSchema.TABLE;
                case "key", "start" -> dialect.formatLiteral(request.first());
                case "hash" -> Long.toString(hashKey(request.first()));
                default -> dialect.formatLiteral(request.second());
              });
      offset = matcher.end();
    }
    return sql.append(template, offset, template.length()).toString();
  }
}
