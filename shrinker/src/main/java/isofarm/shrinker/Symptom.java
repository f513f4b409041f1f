package isofarm.shrinker;

import isofarm.history.step.Statement;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;

/**
 * A conflict of two transactions on one key that snapshot isolation or two-phase locking would have
 * prevented. One bug gives anomalies of many types and cycles of many lengths, but usually one kind
 * of symptom. A symptom is no proof, since each mechanism legally shows those of the other. It only
 * guides triage and grouping.
 *
 * @param write a write of {@code writer} to the key
 * @param access the operation of {@code peer} that conflicts with it
 */
record Symptom(Kind kind, Transaction writer, Statement write, Transaction peer, Statement access) {
  /** The kinds that are legal on fewer databases come first. */
  enum Kind {
    /** The peer read the write before the writer sent COMMIT, or it never committed. */
    DIRTY_READ,
    /** The peer began after the writer committed, and read an older version. */
    STALE_READ,
    /** The peer read the write, although its first operation preceded the writer's end. */
    LATE_READ,
    /**
     * Both wrote the key and committed, although the peer's first operation preceded the writer's
     * end.
     */
    WRITE_OVERLAP,
    /** Both operations completed before either transaction sent its last statement. */
    MISSED_LOCK_WAIT
  }

  /**
   * Returns whether a correct target shows this symptom. Two-phase locking permits late reads and
   * write overlaps, and with versions a plain read needs no lock.
   */
  boolean isLegal(boolean doReadsWait) {
    if (doReadsWait) {
      return kind == Kind.LATE_READ || kind == Kind.WRITE_OVERLAP;
    }
    Verb verb = access.request().verb();
    return kind == Kind.MISSED_LOCK_WAIT && (verb == Verb.GET || verb == Verb.SCAN);
  }

  /** Returns whether this is a stale read of a write that the conflict {@code cause} overwrote. */
  boolean followsFrom(Symptom cause) {
    return kind == Kind.STALE_READ
        && (cause.kind == Kind.WRITE_OVERLAP || cause.kind == Kind.MISSED_LOCK_WAIT)
        && cause.access.request().verb().isWrite()
        && cause.getKey().equals(getKey())
        && (cause.writer.id() == writer.id() || cause.peer.id() == writer.id())
        && cause.writer.isCommitted()
        && cause.peer.isCommitted();
  }

  String getKey() {
    return write.request().first();
  }
}
