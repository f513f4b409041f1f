package isofarm.target.process;

import isofarm.target.Deployment;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Recognizes in one node's log a restart that failed on a port which was free again at its exit.
 * The message alone can be harmless, or be the target's own defect, so it only earns a repetition.
 */
public final class BindErrors {
  /** The message and the name of EADDRINUSE. */
  private static final Pattern MESSAGE =
      Pattern.compile("(?i)address (already )?in use|EADDRINUSE");

  /** As in 127.0.0.1:4000, port 4000 and ('127.0.0.1', 4000), but not in a file's name. */
  private static final Pattern PORT = Pattern.compile("(?i)(?::|\\bport |', )(\\d{1,5})\\b");

  private boolean isMessageHarmless;
  private boolean hasRepeatedRestart;

  /** Takes the {@code log} of a node whose latest start has become ready. */
  void acceptReadyStart(String log, List<Integer> ports) {
    isMessageHarmless |= hasMessage(log, ports);
    hasRepeatedRestart = false;
  }

  /** Returns whether to repeat the restart that ended {@code log}: once until the node is ready. */
  boolean acceptFailedRestart(String log, List<Integer> ports) {
    boolean repeats = !isMessageHarmless && !hasRepeatedRestart && hasMessage(log, ports);
    hasRepeatedRestart |= repeats;
    return repeats;
  }

  public static boolean hasBindError(String log) {
    return MESSAGE.matcher(log).find();
  }

  /** Without one of {@code ports}, the message may be about the target's own stale socket file. */
  private static boolean hasMessage(String log, List<Integer> ports) {
    return log.substring(Math.max(0, log.lastIndexOf(Deployment.RESTART_NOTE)))
        .lines()
        .filter(MESSAGE.asPredicate())
        .flatMap(line -> PORT.matcher(line).results())
        .anyMatch(port -> ports.contains(Integer.valueOf(port.group(1))));
  }
}
