package isofarm.target;

import isofarm.base.InconclusiveException;
import isofarm.history.proof.TargetFailure;
import isofarm.target.process.BindErrors;
import java.util.regex.Pattern;

/**
 * A node has exited or timed out before it was first ready. The next start that succeeds reports
 * that as a crash.
 */
public final class StartCrashException extends InconclusiveException {
  /** The crash of a start that has exceeded {@code start_timeout}. */
  public static final TargetFailure.Crash TIMEOUT =
      new TargetFailure.Crash("the target exceeded start_timeout");

  private static final long serialVersionUID = 1;

  /** A start that takes this part of {@code start_timeout} can exceed it on a loaded host. */
  private static final int MAX_START_TIME_DIVISOR = 10;

  /** ENOMEM, EAGAIN, EMFILE, ENFILE and ENOSPC, and how runtimes report the first two. */
  private static final Pattern SHORTAGE_MESSAGE =
      Pattern.compile(
          "(?i)cannot allocate memory|resource temporarily unavailable|too many open files"
              + "|no space left|\\bE(NOMEM|AGAIN|[MN]FILE|NOSPC)\\b|out ?of ?memory"
              + "|insufficient memory|can't start new thread");

  private final transient TargetFailure.Crash crash;
  private final long creationNanos = System.nanoTime();
  private final boolean needsControl;
  private final boolean hasBindError;
  private final boolean hasShortageMessage;

  /** {@code message} includes the node's log. */
  public StartCrashException(String message, TargetFailure.Crash crash) {
    this(message, crash, message, /* needsControl= */ false);
  }

  /**
   * For a native start. Only {@code log} can excuse it, because {@code message} includes the
   * command.
   */
  public StartCrashException(String message, TargetFailure.Crash crash, String log) {
    this(message, crash, log, !crash.isAbnormalExit());
  }

  private StartCrashException(
      String message, TargetFailure.Crash crash, String log, boolean needsControl) {
    super(message);
    this.needsControl = needsControl;
    hasBindError = BindErrors.hasBindError(log);
    hasShortageMessage = SHORTAGE_MESSAGE.matcher(log).find();
    this.crash = crash.hasSanitizerReport() ? crash : crash.markDuringStart();
  }

  /** Returns whether this is a plain exit or a timeout, which {@link StartControl} must confirm. */
  boolean needsControl() {
    return needsControl;
  }

  /**
   * Returns whether the host can have caused this failure. A port can be taken at the bind and free
   * again at the exit. A message counts only if {@code readyLog}, of a successful start, lacks it.
   */
  boolean isExplained(String readyLog, Target target) {
    if (crash.equals(TIMEOUT.markDuringStart())
        && target
                .getStartTime()
                .compareTo(target.getSpec().startTimeout().dividedBy(MAX_START_TIME_DIVISOR))
            > 0) {
      return true;
    }
    return (!crash.hasMemoryFault() && hasBindError && !BindErrors.hasBindError(readyLog))
        || (needsControl() && hasShortageMessage && !SHORTAGE_MESSAGE.matcher(readyLog).find());
  }

  /** Returns whether a native node has exited without a signal or a crash report. */
  boolean isPlainExit() {
    return needsControl && !crash.equals(TIMEOUT.markDuringStart());
  }

  boolean isNewerThan(long nanos) {
    return creationNanos - nanos > 0;
  }

  TargetFailure.Crash getCrash() {
    return crash;
  }
}
