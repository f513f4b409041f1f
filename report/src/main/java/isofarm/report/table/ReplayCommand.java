package isofarm.report.table;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Formats the shell commands that replay a report's files. */
public final class ReplayCommand {
  /** The commands for files that were downloaded into the current directory. */
  public static final ReplayCommand FOR_DOWNLOADS =
      new ReplayCommand("isofarm", ReportPaths::getDownloadName, List.of());

  private static final Pattern SAFE_WORD = Pattern.compile("[\\w@%+=:,./-]+");

  private final String program;
  private final UnaryOperator<String> locateFile;
  private final List<String> options;

  private ReplayCommand(String program, UnaryOperator<String> locateFile, List<String> options) {
    this.program = program;
    this.locateFile = locateFile;
    this.options = options;
  }

  /**
   * Returns the commands for a report in {@code directory}.
   *
   * @param program how the user invokes isofarm
   * @param options further arguments of {@code replay}, such as {@code --campaign FILE}
   */
  public static ReplayCommand forDirectory(String program, Path directory, List<String> options) {
    return new ReplayCommand(program, path -> directory.resolve(path).toString(), options);
  }

  public String formatForCase(String caseId) {
    return formatForFile(ReportPaths.getCaseFile(caseId));
  }

  public String formatForFile(String reportPath) {
    return Stream.concat(
            Stream.of(program, "replay", locateFile.apply(reportPath)), options.stream())
        .map(ReplayCommand::quoteWord)
        .collect(joining(" "));
  }

  private static String quoteWord(String word) {
    return SAFE_WORD.matcher(word).matches() ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
