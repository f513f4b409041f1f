package isofarm.benchmarks.search.mutant;

/** A concurrency control protocol. All buffer their writes until the commit. */
enum Protocol {
  /** Snapshot isolation that validates writes at commit. */
  FIRST_COMMITTER,
  /** Snapshot isolation that locks and validates at each write. */
  FIRST_UPDATER,
  /** First-committer-wins that also validates the reads of a transaction with writes. */
  OPTIMISTIC,
  /** First-committer-wins that aborts the last transaction of two consecutive rw edges. */
  CERTIFYING,
  /** Strict two-phase locking with range locks. */
  LOCKING;

  boolean isBlocking() {
    return this == FIRST_UPDATER || this == LOCKING;
  }
}
