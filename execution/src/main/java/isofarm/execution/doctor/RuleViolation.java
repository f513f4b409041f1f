package isofarm.execution.doctor;

/** A reply that contradicts the rule being checked. */
final class RuleViolation extends Exception {
  private static final long serialVersionUID = 1;

  private final boolean isTransient;

  /** With {@code isTransient}, the reply is allowed at any time, so the check may be repeated. */
  RuleViolation(String message, boolean isTransient) {
    super(message);
    this.isTransient = isTransient;
  }

  boolean isTransient() {
    return isTransient;
  }
}
