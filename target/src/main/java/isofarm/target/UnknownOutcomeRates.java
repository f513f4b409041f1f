package isofarm.target;

import isofarm.history.step.Verb;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * How often one build closes a connection or answers {@code -UNKNOWN} outside faults, over all of
 * its instances, and whether that exceeds what the protocol tolerates (journal/bug-known-14.md).
 * Thread-safe.
 */
public final class UnknownOutcomeRates {
  private static final double MAX_UNKNOWN_COMMIT_RATE = 0.1;
  private static final double MAX_CLOSE_RATE = 0.01;

  /** Up to this rate, events such as elections on an overloaded machine may affect one verb. */
  private static final double NEGLIGIBLE_CLOSE_RATE = 0.0001;

  /** The factor by which the close rate of a verb may exceed that of another. */
  private static final double MAX_CLOSE_RATE_RATIO = 3;

  /** Low enough for a test that is repeated at each outcome of a night. */
  private static final double ERROR_PROBABILITY = 1e-9;

  /** A rate that is excessive at this level calls for more statements. */
  private static final double SUSPICION_PROBABILITY = 0.05;

  /** The statements of transactions, all of which an unreliable transport affects alike. */
  private static final List<Verb> REFERENCE_VERBS =
      Stream.of(Verb.values())
          .filter(verb -> verb.isOperation() || verb == Verb.BEGIN || verb == Verb.COMMIT)
          .toList();

  private final LongAdder[] statementCounts = createCounters();
  private final LongAdder[] closedCounts = createCounters();
  private final LongAdder unknownCommitCount = new LongAdder();

  private static LongAdder[] createCounters() {
    return Stream.generate(LongAdder::new).limit(Verb.values().length).toArray(LongAdder[]::new);
  }

  public void countStatement(Verb verb) {
    statementCounts[verb.ordinal()].increment();
  }

  /** Counts the outcome of a statement that {@link #countStatement} has counted. */
  public void countOutcome(Verb verb, boolean isClosed) {
    (isClosed ? closedCounts[verb.ordinal()] : unknownCommitCount).increment();
  }

  public long getOutcomeCount() {
    return Arrays.stream(closedCounts).mapToLong(LongAdder::sum).sum() + unknownCommitCount.sum();
  }

  /**
   * Returns whether closed connections at {@code verb}, or else {@code -UNKNOWN} replies, are
   * significantly more frequent than tolerated.
   */
  public boolean isExcessive(Verb verb, boolean isClosed) {
    return isExcessive(verb, isClosed, ERROR_PROBABILITY);
  }

  /** Returns whether a rate seems higher than tolerated, although that is not yet significant. */
  public boolean isUndecided() {
    return hasExcessiveRate(SUSPICION_PROBABILITY) && !hasExcessiveRate(ERROR_PROBABILITY);
  }

  private boolean hasExcessiveRate(double probability) {
    return isExcessive(Verb.COMMIT, /* isClosed= */ false, probability)
        || Stream.of(Verb.values())
            .anyMatch(verb -> isExcessive(verb, /* isClosed= */ true, probability));
  }

  private boolean isExcessive(Verb verb, boolean isClosed, double probability) {
    long statementCount = statementCounts[verb.ordinal()].sum();
    if (!isClosed) {
      return exceedsRate(
          unknownCommitCount.sum(), statementCount, MAX_UNKNOWN_COMMIT_RATE, probability);
    }
    long closedCount = closedCounts[verb.ordinal()].sum();
    return exceedsRate(closedCount, statementCount, MAX_CLOSE_RATE, probability)
        || (exceedsRate(closedCount, statementCount, NEGLIGIBLE_CLOSE_RATE, probability)
            && REFERENCE_VERBS.stream()
                .anyMatch(
                    other ->
                        other != verb
                            && exceedsVerb(closedCount, statementCount, other, probability)));
  }

  /** Given their sum, the closed connections of two verbs divide binomially. */
  private boolean exceedsVerb(
      long closedCount, long statementCount, Verb other, double probability) {
    double weight = MAX_CLOSE_RATE_RATIO * statementCount;
    return exceedsRate(
        closedCount,
        closedCount + closedCounts[other.ordinal()].sum(),
        weight / (weight + statementCounts[other.ordinal()].sum()),
        probability);
  }

  /**
   * Returns whether Chernoff's bound rules out that {@code hitCount} of {@code trialCount} trials
   * hit with a probability of at most {@code rate}.
   */
  public static boolean exceedsRate(long hitCount, long trialCount, double rate) {
    return exceedsRate(hitCount, trialCount, rate, ERROR_PROBABILITY);
  }

  private static boolean exceedsRate(
      long hitCount, long trialCount, double rate, double probability) {
    if (hitCount <= rate * trialCount) {
      return false;
    }
    long missCount = trialCount - hitCount;
    double logLikelihoodRatio =
        hitCount * Math.log(hitCount / (rate * trialCount))
            + (missCount <= 0 ? 0 : missCount * Math.log(missCount / ((1 - rate) * trialCount)));
    return logLikelihoodRatio > -Math.log(probability);
  }
}
