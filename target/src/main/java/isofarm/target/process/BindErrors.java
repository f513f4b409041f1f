package isofarm.target.process;

import java.util.regex.Pattern;

/**
 * Recognizes in one node's log a restart that failed on a port which was free again at its exit.
 * The message alone can be harmless, or be the target's own defect, so it only earns a repetition.
 */
final class BindErrors {
  /** The message and the name of EADDRINUSE. */
  private static final Pattern MESSAGE =
      Pattern.compile("(?i)address (already )?in use|EADDRINUSE");

  private boolean isMessageHarmless;
  private boolean hasRepeatedRestart;

  /** Takes the {@code log} of a node whose latest start has become ready. */
  void acceptReadyStart(String log) {
    isMessageHarmless |= hasMessage(log);
    hasRepeatedRestart = false;
  }

  /** Returns whether to repeat the restart that ended {@code log}: once until the node is ready. */
  boolean acceptFailedRestart(String log) {
    boolean repeats = !isMessageHarmless && !hasRepeatedRestart && hasMessage(log);
    hasRepeatedRestart |= repeats;
    return repeats;
  }

  private static boolean hasMessage(String log) {
    return MESSAGE.matcher(log).find(Math.max(0, log.lastIndexOf(TargetProcess.RESTART_NOTE)));
  }
}
