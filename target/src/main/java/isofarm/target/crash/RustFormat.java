package isofarm.target.crash;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rust's panics. One that ends only a thread or a task can precede an unrelated exit. */
final class RustFormat implements ReportFormat {
  private static final int MAX_LATER_LINE_COUNT = 20;

  /** Before Rust 1.73, the message precedes the location. */
  private static final Pattern FIRST_LINE =
      Pattern.compile(
          "thread '.*?' (?:\\(\\d+\\) )?panicked at "
              + "(?:(?<file>\\S+):\\d+:\\d+:|'(?<message>.*?)(?:', (?<oldFile>\\S+):\\d+:\\d+)?)");

  private static final Pattern FRAME = Pattern.compile(" +\\d+: +(?:0x\\p{XDigit}+ - )?(.+)");
  private static final Pattern LIBRARY_SOURCE = Pattern.compile(" +at /rustc/.*");

  /** Panics that only pass on an earlier one. */
  private static final Pattern CONSEQUENCE =
      Pattern.compile(
          "PoisonError|JoinError::Panic|: Any \\{|cannot unwind|panic in a destructor|a scoped thread panicked");

  @Override
  public boolean isFirstLine(String line) {
    return FIRST_LINE.matcher(line).matches();
  }

  @Override
  public Optional<CrashReport> parseReport(List<String> lines) {
    Matcher firstLine = FIRST_LINE.matcher(lines.get(0));
    if (!firstLine.matches()) {
      return Optional.empty();
    }
    boolean isOldFormat = firstLine.group("message") != null;
    String message =
        isOldFormat ? firstLine.group("message") : lines.size() > 1 ? lines.get(1) : "";
    String file = firstLine.group(isOldFormat ? "oldFile" : "file");
    List<String> functions = listOwnFunctions(lines);
    return CONSEQUENCE.matcher(message).find()
        ? Optional.empty()
        : Optional.of(
            CrashReport.fromStack(
                CrashReport.maskValues(message),
                functions.isEmpty() && file != null
                    ? List.of(file.replaceFirst(".*/(?=[^/]+/)", ""))
                    : functions));
  }

  private static List<String> listOwnFunctions(List<String> lines) {
    List<String> functions = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      Matcher frame = FRAME.matcher(lines.get(index));
      String source = index + 1 < lines.size() ? lines.get(index + 1) : "";
      if (frame.matches() && !LIBRARY_SOURCE.matcher(source).matches()) {
        functions.add(NativeFrames.normalizeFunction(frame.group(1)));
      }
    }
    functions.removeIf(NativeFrames::isLibraryFunction);
    return functions;
  }

  @Override
  public boolean explainsExit(int exitCode, long laterLineCount) {
    return Signal.isDeliberateExit(exitCode) && laterLineCount <= MAX_LATER_LINE_COUNT;
  }
}
