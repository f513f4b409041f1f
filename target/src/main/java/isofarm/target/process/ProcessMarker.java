package isofarm.target.process;

import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A number that every descendant of a command inherits, in its environment and as its soft
 * RLIMIT_RSS. Linux ignores that limit (getrlimit(2)), and keeps it for a process that clears its
 * environment.
 *
 * @param digits for a launcher, a prefix of the digits of each of its commands
 */
record ProcessMarker(String digits) {
  private static final String VARIABLE = "ISOFARM_PROCESS";
  private static final String LIMIT_LABEL = "Max resident set          ";

  /** Batch systems such as Slurm set a hard limit, which the soft limit cannot exceed. */
  private static final boolean CAN_SET_LIMIT =
      Pattern.compile(LIMIT_LABEL + "\\S+ +unlimited")
          .matcher(ProcessStatus.readProcessFile(ProcessHandle.current().pid(), "limits"))
          .find();

  static ProcessMarker createLauncherMarker() {
    return new ProcessMarker(
        Long.toString(new SecureRandom().nextLong(100_000_000_000L, 900_000_000_000L)));
  }

  ProcessMarker createCommandMarker(int processNumber) {
    return new ProcessMarker(
        String.format(Locale.ROOT, "%s%07d", digits, processNumber % 10_000_000));
  }

  void markCommand(ProcessBuilder builder) {
    builder.environment().put(VARIABLE, digits);
    if (CAN_SET_LIMIT) {
      builder.command().addAll(0, List.of("prlimit", "--rss=" + digits + ":", "--"));
    }
  }

  /**
   * Returns the texts of which one is in /proc/PID/environ or /proc/PID/limits of a marked process.
   */
  List<String> listTexts() {
    return List.of(VARIABLE + "=" + digits, LIMIT_LABEL + digits);
  }

  boolean marksProcess(long pid) {
    String content =
        ProcessStatus.readProcessFile(pid, "environ")
            + ProcessStatus.readProcessFile(pid, "limits");
    return listTexts().stream().anyMatch(content::contains);
  }
}
