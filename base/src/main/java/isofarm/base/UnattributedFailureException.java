package isofarm.base;

/** The target failed, and it is unknown whether the target or isofarm caused that. */
public final class UnattributedFailureException extends InconclusiveException {
  private static final long serialVersionUID = 1;

  public UnattributedFailureException(String message) {
    super(message);
  }
}
