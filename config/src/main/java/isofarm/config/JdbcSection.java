package isofarm.config;

import isofarm.base.InvalidInputException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** Reads the keys of a {@code protocol: jdbc} target. */
final class JdbcSection {
  private static final List<String> KEYS = List.of("driver", "url", "statements", "abort_errors");
  private static final List<String> STATEMENT_NAMES =
      List.of(
          "create",
          "connect",
          "get",
          "get_for_update",
          "scan",
          "update",
          "append",
          "insert",
          "delete",
          "scan_reverse",
          "limit_clause",
          "delete_range",
          "update_if",
          "savepoint",
          "rollback_to",
          "reset",
          "maintain");
  private static final List<String> REQUIRED_STATEMENT_NAMES = List.of("get", "update");

  private JdbcSection() {}

  /** Returns null for another {@code protocol}. */
  static @Nullable JdbcSpec readJdbcSpec(
      YamlSection target, Protocol protocol, UnaryOperator<String> relocatePath) {
    if (protocol != Protocol.JDBC) {
      for (String key : KEYS) {
        if (target.hasKey(key)) {
          throw target.describeKeyError(key, "applies only to protocol jdbc");
        }
      }
      return null;
    }
    if (target.hasKey("bin_dir")) {
      throw target.describeKeyError("bin_dir", "protocol jdbc takes driver instead of bin_dir");
    }
    List<String> driver = target.readValueOrList("driver", relocatePath);
    if (driver.isEmpty()) {
      throw target.describeKeyError("driver", "required, as in lib/driver.jar");
    }
    return new JdbcSpec(
        driver,
        target.requireValue("url", url -> checkUrl(url, target.hasKey("command"))),
        target.hasKey("statements")
            ? readStatements(target.requireSection("statements", STATEMENT_NAMES))
            : Map.of(),
        target.findValue("abort_errors", JdbcSection::checkPattern).orElse(null));
  }

  private static Map<String, String> readStatements(YamlSection section) {
    Map<String, String> statements = new TreeMap<>();
    for (String name : STATEMENT_NAMES) {
      section.findValue(name, String::strip).ifPresent(sql -> statements.put(name, sql));
      if (section.hasNullValue(name)) {
        statements.put(name, "");
      }
      if (REQUIRED_STATEMENT_NAMES.contains(name) && "".equals(statements.get(name))) {
        throw section.describeKeyError(name, "must not be empty");
      }
    }
    return statements;
  }

  /** Instances that shared a database would read each other's writes, which are false alarms. */
  private static String checkUrl(String url, boolean hasCommand) {
    if (!url.startsWith("jdbc:")) {
      throw new InvalidInputException(
          "expected a URL that starts with jdbc:, got " + Secrets.hideUrlCredentials(url));
    }
    boolean isPrivate =
        url.contains("{data_dir}")
            || (hasCommand
                ? url.contains("{port")
                : !url.contains("//") && url.matches("jdbc:\\w+:(:?mem(ory)?\\b.*|;.*)?"));
    if (!isPrivate) {
      throw new InvalidInputException(
          "all instances would share "
              + Secrets.hideUrlCredentials(url)
              + "; expected an in-memory database, {data_dir}, or {port} with a command that starts the server");
    }
    return url;
  }

  private static String checkPattern(String pattern) {
    try {
      if (Pattern.compile(pattern).matcher("").find()) {
        throw new InvalidInputException("'" + pattern + "' matches every error");
      }
      return pattern;
    } catch (PatternSyntaxException e) {
      throw new InvalidInputException("invalid regular expression: " + e.getDescription(), e);
    }
  }
}
