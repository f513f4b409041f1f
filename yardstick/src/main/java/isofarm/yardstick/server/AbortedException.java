package isofarm.yardstick.server;

/** A conflict or deadlock after which the transaction must be rolled back. */
public final class AbortedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public AbortedException(String reason) {
    super(reason, null, false, false);
  }
}
