package isofarm.checker.verifier;

/** The first claim of a proof that the history does not support. */
final class Rejection extends RuntimeException {
  private static final long serialVersionUID = 1;

  Rejection(String reason) {
    super(reason, null, false, false);
  }

  static void require(boolean condition, String reason) {
    if (!condition) {
      throw new Rejection(reason);
    }
  }
}
