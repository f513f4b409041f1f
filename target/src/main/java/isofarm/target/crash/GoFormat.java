package isofarm.target.crash;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Go's panics and fatal errors. */
final class GoFormat implements ReportFormat {
  private static final Pattern FIRST_LINE =
      Pattern.compile(
          "(?:(?:panic|fatal error): (?:runtime error: )?|(?=SIG(?:SEGV|ABRT|BUS|FPE|ILL): ))"
              + "(.*?)(?: \\[recovered.*])?");

  private static final Pattern GOROUTINE = Pattern.compile("goroutine [1-9]\\d* .*\\[.*]:");
  private static final Pattern FRAME = Pattern.compile(" *(\\S+)\\([^()]*\\)");
  private static final Pattern TRACEBACK_LINE =
      Pattern.compile("(?:\\s.*|created by .*|\\.{3}.*|" + GOROUTINE + "|" + FRAME + ")?");
  private static final Pattern LIBRARY_FUNCTION =
      Pattern.compile(
          "(?:runtime|internal|sync|log|reflect|sort|slices|maps|bytes|strings|strconv|bufio|io|os"
              + "|fmt|syscall|time|context|errors|container|encoding|net|math|go\\.uber\\.org/zap)[./].*");

  @Override
  public boolean isFirstLine(String line) {
    return FIRST_LINE.matcher(line).matches();
  }

  @Override
  public Optional<CrashReport> parseReport(List<String> lines) {
    Matcher firstLine = FIRST_LINE.matcher(lines.get(0));
    List<String> stack =
        lines.stream()
            .dropWhile(GOROUTINE.asMatchPredicate().negate())
            .takeWhile(line -> !line.isBlank())
            .toList();
    if (stack.isEmpty() || !firstLine.matches()) {
      return Optional.empty();
    }
    // The frames above a call of panic belong to deferred functions, which may panic again.
    int start = stack.size() - 1;
    while (start > 0 && !stack.get(start).startsWith("panic(")) {
      start--;
    }
    if (start > 1 && wasRecovered(lines)) {
      return Optional.empty();
    }
    return Optional.of(
        CrashReport.fromStack(
            CrashReport.maskValues(firstLine.group(1)),
            listOwnFunctions(stack.subList(start + 1, stack.size()))));
  }

  /**
   * Returns whether a deferred function has printed the report, and other output follows. The
   * runtime's own report of a deferred function's panic also names the earlier one.
   */
  private static boolean wasRecovered(List<String> lines) {
    return lines.stream()
            .takeWhile(GOROUTINE.asMatchPredicate().negate())
            .noneMatch(line -> line.contains("[recovered") || line.startsWith("\tpanic: "))
        && lines.stream()
            .dropWhile(GOROUTINE.asMatchPredicate().negate())
            .anyMatch(TRACEBACK_LINE.asMatchPredicate().negate());
  }

  /** Returns the functions without their import paths and the numbers of closures. */
  static List<String> listOwnFunctions(List<String> lines) {
    return lines.stream()
        .map(FRAME::matcher)
        .filter(Matcher::matches)
        .map(frame -> frame.group(1))
        .filter(LIBRARY_FUNCTION.asMatchPredicate().negate())
        .map(name -> name.replaceAll("\\[.*]|[(*)]|\\.(?:func|gowrap|deferwrap)[\\d.]+", ""))
        .map(name -> name.replaceFirst("/v\\d+\\.", ".").replaceFirst(".*/", ""))
        .toList();
  }

  /** A report that was not recovered ends the process, and may list any number of goroutines. */
  @Override
  public boolean explainsExit(int exitCode, long laterLineCount) {
    return true;
  }
}
