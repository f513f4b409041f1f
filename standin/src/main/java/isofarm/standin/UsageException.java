package isofarm.standin;

/** An invalid command line; the message names the option and the cause. */
final class UsageException extends Exception {
  private static final long serialVersionUID = 1;

  UsageException(String message) {
    super(message);
  }
}
