package isofarm.base;

/**
 * A failure of the target or the cluster (exit code 3). The message is complete and is shown
 * without a trace.
 */
public class InconclusiveException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InconclusiveException(String message) {
    super(message);
  }

  public InconclusiveException(String message, Throwable cause) {
    super(message, cause);
  }
}
