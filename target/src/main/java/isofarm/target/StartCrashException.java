package isofarm.target;

import isofarm.base.InconclusiveException;
import isofarm.history.proof.TargetFailure;

/** A node has crashed before it was first ready. The next start that succeeds reports the crash. */
public final class StartCrashException extends InconclusiveException {
  private static final long serialVersionUID = 1;

  private final transient TargetFailure.Crash crash;

  /** {@code message} includes the node's log. */
  public StartCrashException(String message, TargetFailure.Crash crash) {
    super(message);
    this.crash = crash.hasSanitizerReport() ? crash : crash.markDuringStart();
  }

  TargetFailure.Crash getCrash() {
    return crash;
  }
}
