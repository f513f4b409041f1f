package isofarm.target;

import isofarm.base.InconclusiveException;
import isofarm.history.proof.TargetFailure;
import isofarm.target.process.BindErrors;

/** A node has crashed before it was first ready. The next start that succeeds reports the crash. */
public final class StartCrashException extends InconclusiveException {
  private static final long serialVersionUID = 1;

  private final transient TargetFailure.Crash crash;
  private final boolean hasBindError;

  /** {@code message} includes the node's log. */
  public StartCrashException(String message, TargetFailure.Crash crash) {
    this(message, crash, BindErrors.hasBindError(message));
  }

  /** {@code hasBindError} refers to the node's whole log; {@code message} has only its end. */
  public StartCrashException(String message, TargetFailure.Crash crash, boolean hasBindError) {
    super(message);
    this.hasBindError = hasBindError;
    this.crash = crash.hasSanitizerReport() ? crash : crash.markDuringStart();
  }

  boolean hasBindError() {
    return hasBindError;
  }

  TargetFailure.Crash getCrash() {
    return crash;
  }
}
