package isofarm.target.crash;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The stack traces of exceptions, and the JVM's own fatal errors. Servers also log the exceptions
 * that they handle, so one must come shortly before the exit.
 */
final class JvmFormat implements ReportFormat {
  private static final int MAX_LATER_LINE_COUNT = 25;

  /** A root cause follows the exceptions that wrap it, and so replaces them. */
  private static final Pattern EXCEPTION =
      Pattern.compile(
          "(?:Exception in thread \".*?\" |Caused by: )?[\\w$.]+\\.(?<type>[A-Z][\\w$]*+)(?:: (?<message>.*))?");

  private static final Pattern FRAME =
      Pattern.compile("\\s+at (?:[^\\s(]*/(?!0x))?(?<name>[^\\s(]+)\\(.*");
  private static final Pattern LIBRARY_FUNCTION =
      Pattern.compile("(?:javax?|jdk|sun|com\\.sun|kotlin|scala|clojure\\.lang)\\..*");

  private static final String FATAL_ERROR = "# A fatal error has been detected by the Java Runtime";
  private static final Pattern FATAL_MESSAGE = Pattern.compile("#  (\\w[^(]*?) \\(.*");
  private static final Pattern PROBLEMATIC_FRAME =
      Pattern.compile(
          "# [CVJjv] +(?:\\[.*?] +|\\d+%? +c\\d )?(\\S.*?)(?:\\(.*|\\+0x\\w+])?(?:\\+0x\\w+)?");

  @Override
  public boolean isFirstLine(String line) {
    return line.startsWith(FATAL_ERROR) || EXCEPTION.matcher(line).matches();
  }

  @Override
  public Optional<CrashReport> parseReport(List<String> lines) {
    Matcher exception = EXCEPTION.matcher(lines.get(0));
    if (!exception.matches()) {
      return Optional.of(
          CrashReport.fromStack(
              streamMatches(FATAL_MESSAGE, lines).findFirst().orElse(""),
              streamMatches(PROBLEMATIC_FRAME, lines).limit(1).toList()));
    }
    List<String> functions = streamMatches(FRAME, lines).toList();
    if (functions.isEmpty()) {
      return Optional.empty();
    }
    String message = exception.group("message");
    return Optional.of(
        CrashReport.fromStack(
            exception.group("type")
                + (message == null ? "" : ": " + CrashReport.maskValues(message)),
            functions.stream()
                .filter(LIBRARY_FUNCTION.asMatchPredicate().negate())
                .map(JvmFormat::normalizeMethod)
                .toList()));
  }

  private static Stream<String> streamMatches(Pattern pattern, List<String> lines) {
    return lines.stream().map(pattern::matcher).filter(Matcher::matches).map(each -> each.group(1));
  }

  /** Removes the package, and the numbers of lambdas and anonymous classes. */
  private static String normalizeMethod(String name) {
    return name.replaceFirst(".*\\.(?=[^.]+\\.)", "").replaceAll("lambda\\$|\\$\\d+", "");
  }

  @Override
  public boolean explainsExit(int exitCode, long laterLineCount) {
    return Signal.isDeliberateExit(exitCode) && laterLineCount <= MAX_LATER_LINE_COUNT;
  }
}
