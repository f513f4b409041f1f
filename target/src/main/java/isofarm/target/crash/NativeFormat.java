package isofarm.target.crash;

import isofarm.target.crash.NativeFrames.Frame;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Failed assertions, uncaught exceptions and the stack traces of signal handlers in C and C++. */
final class NativeFormat implements ReportFormat {
  /** A crash handler may follow its stack trace with advice and the server's state. */
  private static final int MAX_LATER_LINE_COUNT = 150;

  private static final Pattern ASSERTION =
      Pattern.compile("(?:\\S+: )?\\S+:\\d+: (?<function>.+): Assertion `(?<condition>.*)' failed");
  private static final Pattern EXCEPTION =
      Pattern.compile("terminate called after throwing an instance of '(.*)'");
  private static final Pattern WHAT = Pattern.compile("\\s+what\\(\\): +(.*)");

  /** The messages of glibc's allocator and stack protector, of glog, and of PostgreSQL. */
  private static final Pattern MESSAGE =
      Pattern.compile(
          "(?<libc>(?:free|malloc|realloc|munmap_chunk)\\(\\): |double free or corruption"
              + "|corrupted (?:size|double-linked)|\\*\\*\\* [a-z ]+ detected \\*\\*\\*"
              + "|terminate called without|pure virtual method called)"
              + "|F\\d{4,8} [^\\]]*] |TRAP: (?=(?<trap>.*?), File: )");

  @Override
  public boolean isFirstLine(String line) {
    return (line.contains(": Assertion `") && ASSERTION.matcher(line).lookingAt())
        || EXCEPTION.matcher(line).lookingAt()
        || MESSAGE.matcher(line).lookingAt()
        || isContinuation(line);
  }

  @Override
  public boolean isContinuation(String line) {
    return line.contains("0x") && NativeFrames.parseFrame(line).isPresent();
  }

  @Override
  public Optional<CrashReport> parseReport(List<String> lines) {
    List<String> functions = listFunctions(lines);
    Matcher assertion = ASSERTION.matcher(lines.get(0));
    if (assertion.lookingAt()) {
      return Optional.of(
          CrashReport.fromStack(
              "assertion `" + assertion.group("condition") + "` failed",
              functions.isEmpty()
                  ? List.of(NativeFrames.normalizeFunction(assertion.group("function")))
                  : functions));
    }
    String message = findMessage(lines);
    return message.isEmpty() && functions.isEmpty()
        ? Optional.empty()
        : Optional.of(CrashReport.fromStack(message, functions));
  }

  private static String findMessage(List<String> lines) {
    String line = lines.get(0);
    Matcher exception = EXCEPTION.matcher(line);
    if (exception.lookingAt()) {
      Matcher what = WHAT.matcher(lines.size() > 1 ? lines.get(1) : "");
      return exception.group(1)
          + (what.matches() ? ": " + CrashReport.maskValues(what.group(1)) : "");
    }
    Matcher message = MESSAGE.matcher(line);
    if (!message.lookingAt()) {
      return "";
    } else if (message.group("trap") != null) {
      return message.group("trap");
    }
    return CrashReport.maskValues(
        message.group("libc") != null ? line : line.substring(message.end()));
  }

  /** A signal handler's own frames precede the C library's frame that delivered the signal. */
  private static List<String> listFunctions(List<String> lines) {
    List<Frame> frames =
        lines.stream().map(NativeFrames::parseFrame).flatMap(Optional::stream).toList();
    int deliveryIndex =
        IntStream.range(0, frames.size())
            .filter(index -> frames.get(index).isLibrary())
            .findFirst()
            .orElse(0);
    List<String> interrupted =
        NativeFrames.listOwnFunctions(frames.subList(deliveryIndex, frames.size()));
    return interrupted.isEmpty() ? NativeFrames.listOwnFunctions(frames) : interrupted;
  }

  @Override
  public boolean explainsExit(int exitCode, long laterLineCount) {
    return laterLineCount <= MAX_LATER_LINE_COUNT;
  }
}
