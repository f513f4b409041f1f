package isofarm.history.step;

/** What a client knows about the end of a transaction. */
public enum Outcome {
  /** The commit was acknowledged. */
  COMMITTED,
  /** The transaction was rolled back, or never requested a commit. */
  ABORTED,
  /** The transaction may have committed, may commit at any later time, or may never commit. */
  UNKNOWN
}
