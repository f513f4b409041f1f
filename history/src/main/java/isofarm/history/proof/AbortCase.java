package isofarm.history.proof;

/**
 * One branch of a case analysis on an unknown outcome.
 *
 * @param anomaly what the history shows if {@code transaction} did not commit, and the transactions
 *     of the preceding cases of the same proof did
 */
public record AbortCase(long transaction, Anomaly anomaly) {}
