package isofarm.sandbox.error;

/**
 * A snapshot cannot be taken or restored. It says nothing about the target, which a real start
 * serves.
 */
public final class SnapshotException extends SandboxException {
  private static final long serialVersionUID = 1;

  public SnapshotException(String message) {
    super(message);
  }

  public SnapshotException(String message, Throwable cause) {
    super(message, cause);
  }
}
