package isofarm.shrinker.trial;

/** Ends a search that has used the budget of its {@link ReplayEvaluator}. */
public final class BudgetExceededException extends RuntimeException {
  private static final long serialVersionUID = 1;
}
