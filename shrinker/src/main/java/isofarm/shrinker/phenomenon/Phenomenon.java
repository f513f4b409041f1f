package isofarm.shrinker.phenomenon;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.TransactionMode;

/**
 * An event that some concurrency control protocols prevent. It needs no witness reads, so one
 * phenomenon underlies anomalies of many names and cycles of many lengths. It is not a proof.
 * Causes are declared before their consequences.
 */
public enum Phenomenon {
  UNBLOCKED_OVERWRITE(
      Family.MISSED_CONFLICT,
      "missed write lock",
      "A write does not wait for an open transaction that wrote the key"),
  UNBLOCKED_READ(
      Family.MISSED_CONFLICT,
      "missed write lock",
      "A read does not wait for an open transaction that wrote the key"),
  UNBLOCKED_WRITE(
      Family.MISSED_CONFLICT,
      "missed read lock",
      "A write does not wait for an open transaction that read the key"),
  DIRTY_READ(Family.DIRTY_READ, "dirty read", "A read returns an uncommitted write"),
  CONCURRENT_WRITES(
      Family.MISSED_CONFLICT,
      "lost update",
      "Two concurrent transactions write one key and both commit"),
  CORRUPT_READ(Family.WRONG_VERSION, "corrupt read", "A read returns a value that was not written"),
  MISSED_OWN_WRITE(
      Family.OWN_WRITE, "missed own write", "A read misses a write of its own transaction"),
  STALE_READ(
      Family.WRONG_VERSION,
      "stale read",
      "A read misses a write that committed before its transaction began"),
  READ_AFTER_SNAPSHOT(
      Family.WRONG_VERSION,
      "read skew",
      "A read returns a write that committed after its transaction's snapshot"),
  SNAPSHOT_READ(
      Family.WRONG_VERSION, "stale read", "A read misses a write that committed before the read"),
  UNVALIDATED_READ(
      Family.MISSED_CONFLICT,
      "missed read conflict",
      "A transaction commits although a key that it read was overwritten"),
  UNVALIDATED_READ_OF_WRITER(
      Family.MISSED_CONFLICT,
      "missed read conflict",
      "A writing transaction commits although a key that it read was overwritten"),
  CYCLE(Family.CYCLE, "cycle", "Transactions that have no serial order all commit"),
  FRACTURED_READ(
      Family.WRONG_VERSION,
      "read skew",
      "A transaction reads one write of a commit and misses another");

  /** The phenomena that one faulty mechanism can produce. */
  public enum Family {
    MISSED_CONFLICT,
    DIRTY_READ,
    OWN_WRITE,
    WRONG_VERSION,
    CYCLE
  }

  public final Family family;
  public final String title;
  public final String sentence;

  Phenomenon(Family family, String title, String sentence) {
    this.family = family;
    this.title = title;
    this.sentence = sentence;
  }

  /** Returns whether a transaction in {@code mode} may show this, whatever plain ones do. */
  boolean isPermittedIn(TransactionMode mode) {
    ConsistencyModel model = mode.ownModel();
    return switch (this) {
      case UNBLOCKED_OVERWRITE, DIRTY_READ, CORRUPT_READ, MISSED_OWN_WRITE, STALE_READ -> false;
      case CONCURRENT_WRITES, READ_AFTER_SNAPSHOT, FRACTURED_READ ->
          model != null && !model.implies(ConsistencyModel.SNAPSHOT_ISOLATION);
      case CYCLE -> model != null;
      default -> model != null || mode.isReadOnly();
    };
  }

  /** Returns whether each statement is correct by itself, and only a later commit can be wrong. */
  public boolean isValidatedAtCommit() {
    return compareTo(UNVALIDATED_READ) >= 0;
  }
}
