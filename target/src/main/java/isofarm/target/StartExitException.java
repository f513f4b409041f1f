package isofarm.target;

import isofarm.base.InconclusiveException;

/** A sandboxed node has exited before it was first ready, without a signal or a crash report. */
public final class StartExitException extends InconclusiveException {
  private static final long serialVersionUID = 1;

  public StartExitException(String message) {
    super(message);
  }
}
