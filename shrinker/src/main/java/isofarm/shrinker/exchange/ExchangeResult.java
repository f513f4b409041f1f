package isofarm.shrinker.exchange;

/**
 * The result of {@link CaseExchange}.
 *
 * @param reason one sentence that justifies {@code outcome}
 */
public record ExchangeResult(Outcome outcome, String reason) {
  /** Whether two cases show one bug. */
  public enum Outcome {
    SAME_BUG,
    /** Both cases fail on the build, and no exchange shows that they have one bug. */
    DIFFERENT,
    /** A case does not fail on the build, or is too rare or too long for the experiment. */
    UNDECIDED
  }
}
