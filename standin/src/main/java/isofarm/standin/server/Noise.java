package isofarm.standin.server;

import java.util.Arrays;

/**
 * The unseeded disturbances that make an instance resemble a real database. Zero means off. All are
 * off by default because they make replies depend on more than the order of requests; turn them on
 * to test replay, shrinking and failure handling (journal/standin-noise.md).
 */
public final class Noise {
  /** A replay of 10 statements has two {@code BEGIN}s, which a timer cannot abort. */
  private static final int ABORTABLE_STATEMENTS_PER_REPLAY = 8;

  private static final long DRIFT_JITTER_NANOS = 500_000;

  /** Per statement of an open transaction. */
  public double timerAbortProbability;

  /** Per {@code COMMIT}. */
  public double unknownCommitProbability;

  // Per statement.
  public double jitterProbability;
  public double slowStatementProbability;
  public double droppedConnectionProbability;
  public double crashProbability;
  public double hangProbability;

  public long maxJitterNanos = DRIFT_JITTER_NANOS;
  public long slowDelayNanos = 1_000_000_000;
  public long statementDelayNanos;
  public long transactionLifetimeNanos;
  public long backgroundGcNanos;
  public long startDelayNanos;

  /**
   * Sets timer aborts and jitter so that {@code divergenceProbability} of short replays diverge.
   */
  public void calibrateDrift(double divergenceProbability) {
    timerAbortProbability =
        1 - Math.pow(1 - divergenceProbability, 1.0 / ABORTABLE_STATEMENTS_PER_REPLAY);
    jitterProbability = timerAbortProbability;
  }

  boolean affectsStatements() {
    return timerAbortProbability
                + unknownCommitProbability
                + jitterProbability
                + slowStatementProbability
                + droppedConnectionProbability
                + crashProbability
                + hangProbability
            > 0
        || statementDelayNanos > 0
        || transactionLifetimeNanos > 0;
  }

  /** Returns a text that differs between any two different settings. */
  public String formatSettings() {
    double[] probabilities = {
      timerAbortProbability,
      unknownCommitProbability,
      jitterProbability,
      slowStatementProbability,
      droppedConnectionProbability,
      crashProbability,
      hangProbability
    };
    StringBuilder text = new StringBuilder();
    for (double probability : probabilities) {
      text.append(Double.doubleToLongBits(probability)).append(',');
    }
    return text
        + Arrays.toString(
            new long[] {
              maxJitterNanos,
              slowDelayNanos,
              statementDelayNanos,
              transactionLifetimeNanos,
              backgroundGcNanos,
              startDelayNanos
            });
  }
}
