package isofarm.target.crash;

import java.util.List;
import java.util.Optional;

/** The reports of one language's runtime or of one tool. */
interface ReportFormat {
  boolean isFirstLine(String line);

  /** Returns whether {@code line} continues an open report, although it could also start one. */
  default boolean isContinuation(String line) {
    return false;
  }

  /**
   * Returns nothing if {@code lines} are no report after all, or only the consequence of an earlier
   * one. They begin with a first line, and may end with unrelated output.
   */
  Optional<CrashReport> parseReport(List<String> lines);

  /**
   * Returns whether the report is the cause of an exit.
   *
   * @param exitCode -1 if the command still runs
   * @param laterLineCount the lines without indentation that follow the report's first
   */
  boolean explainsExit(int exitCode, long laterLineCount);
}
