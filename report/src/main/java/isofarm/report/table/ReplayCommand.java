package isofarm.report.table;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats the shell commands that replay a report's cases. Paths are as the user gave them.
 *
 * @param program how the user invokes isofarm
 * @param directory the report's directory; null for the dashboard
 * @param campaignFile null to replay on the stored target
 * @param hasCluster whether a cluster keeps serving the cases
 */
public record ReplayCommand(
    String program, @Nullable Path directory, @Nullable Path campaignFile, boolean hasCluster) {
  private static final String INSTALLED_PROGRAM = "isofarm";
  private static final Pattern SAFE_WORD = Pattern.compile("[\\w@%+=:,./-]+");

  public static final ReplayCommand FOR_DASHBOARD =
      new ReplayCommand(INSTALLED_PROGRAM, null, null, true);

  /** Returns a command for the current directory. */
  public String formatForCase(String caseId) {
    return formatCommand(
        program,
        directory == null ? caseId : directory.resolve(ReportPaths.getCaseFile(caseId)).toString(),
        campaignFile);
  }

  /** Returns the commands for a report's own files, each labeled with where it works. */
  public List<Fact> listPageCommands(String id, String reportPath) {
    List<Fact> commands = new ArrayList<>();
    if (directory != null) {
      commands.add(
          new Fact(
              "In the report's directory",
              formatCommand(
                  program.contains("/") ? resolvePath(Path.of(program)).toString() : program,
                  reportPath,
                  campaignFile == null ? null : resolvePath(campaignFile))));
    }
    if (hasCluster) {
      commands.add(
          new Fact(
              "From the cluster of ISOFARM_CONFIG", formatCommand(INSTALLED_PROGRAM, id, null)));
    }
    return commands;
  }

  private static Path resolvePath(Path path) {
    return path.toAbsolutePath().normalize();
  }

  private static String formatCommand(String program, String subject, @Nullable Path campaignFile) {
    return Stream.concat(
            Stream.of(program, "replay", subject),
            campaignFile == null
                ? Stream.empty()
                : Stream.of("--campaign", campaignFile.toString()))
        .map(ReplayCommand::quoteWord)
        .collect(joining(" "));
  }

  /** Quotes {@code word} for a POSIX shell, if it needs that. */
  public static String quoteWord(String word) {
    return SAFE_WORD.matcher(word).matches() ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
