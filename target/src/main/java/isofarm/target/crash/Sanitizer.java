package isofarm.target.crash;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The tools whose reports are failures even if the process goes on running. */
enum Sanitizer implements ReportFormat {
  ADDRESS("AddressSanitizer", "==ERROR: AddressSanitizer: ", "SUMMARY: .*"),
  MEMORY("MemorySanitizer", "==WARNING: MemorySanitizer: ", "SUMMARY: .*"),
  THREAD("ThreadSanitizer", "WARNING: ThreadSanitizer: ", "SUMMARY: .*"),
  UNDEFINED_BEHAVIOR("UBSan", ": runtime error: ", "|SUMMARY: .*"),
  GO_RACE("Go's race detector", "WARNING: DATA RACE", "={18}");

  /** AddressSanitizer ends with a dump of its shadow memory. */
  private static final int MAX_LATER_LINE_COUNT = 30;

  private static final int RACE_EXIT_CODE = 66;

  /** A header of the C++ library, such as {@code array}, has no extension but always a column. */
  private static final Pattern SOURCE_LOCATION =
      Pattern.compile(
          "([^\\s/:]+\\.(?:[cChH]|cc|hh|[chit]pp|[chit]xx|[ch]\\+\\+|cppm|in[cl]|ic|tcc|def|[yl]|yy|ll)"
              + "|(?<![^/])[a-z_]+(?=:\\d+:\\d)):\\d+(?::\\d+)?: runtime error: ");

  /** Diagnostics of the runtime, such as one about its memory layout, have no process id here. */
  private static final Pattern THREAD_REPORT_SUFFIX = Pattern.compile(" \\(pid=\\d+\\)");

  /** The rest of a first line describes the address. */
  private static final Pattern ERROR_NAME = Pattern.compile("(.*?)(?: on | \\(|: | 0x|$)");

  private static final Pattern ACCESS =
      Pattern.compile("(?i) *(?:previous )?(?:atomic )?(?:read|write) (?:of size|at 0x).*");

  final String toolName;
  private final String marker;
  private final Pattern lastLine;

  Sanitizer(String toolName, String marker, String lastLine) {
    this.toolName = toolName;
    this.marker = marker;
    this.lastLine = Pattern.compile(lastLine);
  }

  /** An unfinished line of the target can precede a report. */
  @Override
  public boolean isFirstLine(String line) {
    return switch (this) {
      // Go's recovered panics, which a server may log, also contain the marker.
      case UNDEFINED_BEHAVIOR -> line.contains(marker) && SOURCE_LOCATION.matcher(line).find();
      case GO_RACE -> line.endsWith(marker);
      // These two runtimes also print harmless diagnostics with the marker.
      case THREAD -> line.contains(marker) && THREAD_REPORT_SUFFIX.matcher(line).find();
      case MEMORY -> line.contains(marker + "use-of-uninitialized-value");
      case ADDRESS -> line.contains(marker);
    };
  }

  boolean isLastLine(String line) {
    return lastLine.matcher(line).matches();
  }

  @Override
  public Optional<CrashReport> parseReport(List<String> lines) {
    String firstLine = lines.get(0);
    String message = firstLine.replaceFirst(".*?" + Pattern.quote(marker), "");
    Matcher errorName = ERROR_NAME.matcher(message);
    if (this == GO_RACE) {
      message = "data race";
    } else if (this != UNDEFINED_BEHAVIOR && errorName.lookingAt()) {
      message = errorName.group(1);
    }
    message = CrashReport.maskValues(message);
    List<List<String>> accesses = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      if (ACCESS.matcher(lines.get(index)).matches()) {
        accesses.add(listFunctions(lines.subList(index, lines.size())));
      }
    }
    if (accesses.size() > 1) {
      return Optional.of(CrashReport.fromAccesses(message, accesses));
    }
    List<String> functions = listFunctions(lines);
    Matcher location = SOURCE_LOCATION.matcher(firstLine);
    return Optional.of(
        CrashReport.fromStack(
            message,
            functions.isEmpty() && location.find() ? List.of(location.group(1)) : functions));
  }

  /** Returns the target's functions in the first stack of {@code lines}. */
  private List<String> listFunctions(List<String> lines) {
    List<String> stack = lines.stream().takeWhile(line -> !line.isBlank()).toList();
    return this == GO_RACE
        ? GoFormat.listOwnFunctions(stack)
        : NativeFrames.listOwnFunctions(
            stack.stream().map(NativeFrames::parseFrame).flatMap(Optional::stream).toList());
  }

  @Override
  public boolean explainsExit(int exitCode, long laterLineCount) {
    boolean isHalt =
        switch (this) {
          case THREAD, GO_RACE -> exitCode == RACE_EXIT_CODE;
          default -> exitCode == 1 || Signal.fromExitCode(exitCode).orElse(null) == Signal.SIGABRT;
        };
    return isHalt && laterLineCount <= MAX_LATER_LINE_COUNT;
  }
}
