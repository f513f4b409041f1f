package isofarm.yardstick.engine;

import java.util.Locale;

/** The switchable bugs. A name with LATE needs {@code commitThreshold} earlier commits. */
public enum InjectedBug {
  /** Validation reads only the memtable, so a flush hides a conflicting commit. */
  LSM_VALIDATION_SKIPS_TABLES,
  /** Compaction drops versions that an open snapshot needs. */
  LSM_COMPACTION_IGNORES_SNAPSHOTS,
  /** A delete does not invalidate the row cache. */
  LSM_CACHE_KEEPS_DELETED_ROW,
  /** A reader with an old snapshot fills the row cache with an overwritten version. */
  LSM_STALE_CACHE_FILL,
  /** A scan is validated by the keys that it returned, and not by its range. */
  LSM_PHANTOM_INSERT,
  /** A scan returns a row that its own transaction has deleted. */
  LSM_SCAN_IGNORES_OWN_DELETE,
  /** After the log has rotated, a rolled-back batch stays in the log buffer and is committed. */
  LSM_LATE_LOG_BUFFER_REUSE,
  /** The process exits when it flushes a key with two consecutive tombstones. */
  LSM_DOUBLE_TOMBSTONE_CRASH,
  /** A second append to a key that is absent from the snapshot returns an error. */
  LSM_MERGE_ERROR,
  /** Half of the commits do not validate their point reads, which permits write skew. */
  LSM_COIN_TOSS_VALIDATION,

  /** A scan does not roll forward the secondary locks of committed transactions. */
  SHARDED_SCAN_SKIPS_LOCKS,
  /** The one-phase commit of a single-shard transaction checks only its primary key. */
  SHARDED_ONE_PHASE_CHECKS_PRIMARY,
  /** A failed prewrite leaves its locks on the other shards, where they are rolled forward. */
  SHARDED_PARTIAL_ROLLBACK,
  /** Prewrite does not conflict with a newer tombstone. */
  SHARDED_PREWRITE_IGNORES_TOMBSTONE,
  /** A locking read returns a version newer than the snapshot instead of aborting. */
  SHARDED_LOCKING_READ_SEES_LATEST,
  /** One shard reads one timestamp past the snapshot. */
  SHARDED_CLOCK_SKEW,
  /** Garbage collection takes the newest open snapshot as its safe point. */
  SHARDED_WRONG_SAFE_POINT,
  /** After a shard has split, a read of a moved key misses its transaction's buffered write. */
  SHARDED_LATE_SPLIT_STALE_ROUTE,
  /** The process exits when it resolves a lock whose primary was garbage collected. */
  SHARDED_MISSING_PRIMARY_CRASH,
  /** A second locking read of one key returns an error. */
  SHARDED_RELOCK_ERROR,
  /** Half of the commits do not check their primary key for conflicts. */
  SHARDED_COIN_TOSS_PRIMARY_CHECK,

  /** An upgrade to an exclusive lock does not wait for other readers. */
  LOCKING_UPGRADE_IGNORES_READERS,
  /** A read of an absent key takes no lock. */
  LOCKING_ABSENT_KEY_UNLOCKED,
  /** Rollback applies the undo log oldest first, which matters if a key was written twice. */
  LOCKING_FORWARD_UNDO,
  /** A deadlock victim loses its last undo record. */
  LOCKING_VICTIM_SKIPS_UNDO,
  /** A reader returns the value that it fetched before it waited for the lock. */
  LOCKING_READ_BEFORE_WAIT,
  /** Lock escalation releases the shared row locks, and takes no table lock. */
  LOCKING_ESCALATION_DROPS_LOCKS,
  /** A writer that is queued behind two readers is granted together with them. */
  LOCKING_GROUP_GRANT_INCLUDES_WRITER,
  /** After the lock table is resized, reading one's own write downgrades the exclusive lock. */
  LOCKING_LATE_DOWNGRADE,
  /** The process exits on a deadlock of four or more transactions. */
  LOCKING_LONG_CYCLE_CRASH,
  /** A third write of one key in a transaction returns an error. */
  LOCKING_UNDO_CHAIN_ERROR,

  /** A commit validates before it takes the commit lock. */
  THREADED_UNLOCKED_VALIDATION,
  /** A commit publishes its timestamp before it installs its versions. */
  THREADED_EARLY_TIMESTAMP,
  /** BEGIN reads its timestamp before it takes the lock that garbage collection takes. */
  THREADED_UNREGISTERED_SNAPSHOT,
  /** A flush does not take the commit lock, and drops what a commit adds during its copy. */
  THREADED_UNLOCKED_FLUSH,
  /** A flush replaces the memtable before it has copied the rows. */
  THREADED_EARLY_MEMTABLE_SWITCH,
  /** A read fills the row cache without a lock, and so after a commit's invalidation. */
  THREADED_UNLOCKED_CACHE_FILL,
  /** All sessions encode written values in one buffer. */
  THREADED_SHARED_BUFFER,
  /** The first writers to an empty store can each create the table. */
  THREADED_DOUBLE_TABLE_CREATION,
  /** A scan iterates over the key index without its lock, and can return an error. */
  THREADED_UNLOCKED_SCAN;

  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
