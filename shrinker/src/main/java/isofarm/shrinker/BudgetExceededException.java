package isofarm.shrinker;

/** Thrown by the cost listener of a {@link TrialRunner} to end the triage of one sighting. */
final class BudgetExceededException extends RuntimeException {
  private static final long serialVersionUID = 1;
}
