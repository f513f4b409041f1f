package isofarm.verdict;

/**
 * What a campaign counts as a failure.
 *
 * @param limits the declared limits as text, which excuse error replies
 * @param statementTimeout as text; it decides what is a hang
 */
public record Guarantee(String isolation, String model, String limits, String statementTimeout) {
  public boolean hasSameModel(Guarantee other) {
    return isolation.equals(other.isolation) && model.equals(other.model);
  }

  /** Returns whether both judge a failure of the type {@code anomaly} alike. */
  public boolean agreesWith(Guarantee other, String anomaly) {
    return hasSameModel(other)
        && (!anomaly.equals("error-reply") || limits.equals(other.limits))
        && (!anomaly.equals("hang") || statementTimeout.equals(other.statementTimeout));
  }
}
