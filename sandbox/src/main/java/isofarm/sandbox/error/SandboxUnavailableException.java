package isofarm.sandbox.error;

/** The platform refuses something that every sandbox needs. */
public final class SandboxUnavailableException extends SandboxException {
  private static final long serialVersionUID = 1;

  public SandboxUnavailableException(String message) {
    super(message);
  }
}
