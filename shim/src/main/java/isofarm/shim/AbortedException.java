package isofarm.shim;

/**
 * A conflict, deadlock or lock timeout, after which the transaction can never commit. The reason
 * {@code NOTPRIMARY} says that only the primary serves the transaction.
 */
public final class AbortedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public AbortedException(String reason) {
    super(reason, null, false, false);
  }
}
