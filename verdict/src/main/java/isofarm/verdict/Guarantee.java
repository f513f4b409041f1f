package isofarm.verdict;

/**
 * What a campaign counts as a failure.
 *
 * @param limits the declared limits as text, which excuse error replies
 * @param timeouts those of a statement and of a start as text, which decide what is a hang
 * @param faultTolerance as text; it decides which faults a schedule may combine
 */
public record Guarantee(
    String isolation, String model, String limits, String timeouts, String faultTolerance) {
  public boolean hasSameIsolation(Guarantee other) {
    return isolation.equals(other.isolation);
  }

  /** Returns whether both judge a failure of the type {@code anomaly} alike. */
  public boolean agreesWith(Guarantee other, String anomaly) {
    return hasSameIsolation(other)
        && model.equals(other.model)
        && faultTolerance.equals(other.faultTolerance)
        && (!anomaly.equals("error-reply") || limits.equals(other.limits))
        && (!anomaly.equals("hang") || timeouts.equals(other.timeouts));
  }
}
