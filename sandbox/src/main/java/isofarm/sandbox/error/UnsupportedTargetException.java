package isofarm.sandbox.error;

/** The target uses a feature of the kernel that the sandbox does not emulate. */
public final class UnsupportedTargetException extends SandboxException {
  private static final long serialVersionUID = 1;

  /** {@code feature} is a noun phrase, such as "system call 70". */
  public UnsupportedTargetException(String feature) {
    super("the sandbox does not support " + feature);
  }
}
