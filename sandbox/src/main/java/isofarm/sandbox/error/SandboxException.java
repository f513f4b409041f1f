package isofarm.sandbox.error;

/** The sandbox cannot continue. The run is inconclusive: this is never the target's failure. */
public class SandboxException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SandboxException(String message) {
    super(message);
  }

  public SandboxException(String message, Throwable cause) {
    super(message, cause);
  }
}
