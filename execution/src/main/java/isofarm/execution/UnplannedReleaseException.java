package isofarm.execution;

/** A source has left its plan after the target executed it, so that the run cannot be recorded. */
public final class UnplannedReleaseException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  UnplannedReleaseException(String message) {
    super(message);
  }
}
