package isofarm.standin.engine;

import static isofarm.standin.engine.EngineKind.DURABLE;
import static isofarm.standin.engine.EngineKind.LOCKING;
import static isofarm.standin.engine.EngineKind.REPLICATED;
import static isofarm.standin.engine.EngineKind.SERIALIZABLE;
import static isofarm.standin.engine.EngineKind.SNAPSHOT;

/**
 * The switchable faults. All are off by default because each makes its engine violate isolation;
 * turn one on to test or measure the farm (journal/standin-bug-set.md).
 *
 * <p>standin/README.md describes each fault.
 */
public enum Bug {
  LOST_UPDATE("lost-update", SNAPSHOT, 4, 2),
  READ_SKEW("read-skew", SNAPSHOT, 4, 2),
  DELETE_ERASES_STAMP("delete-erases-stamp", SNAPSHOT, 5, 3),
  ABORT_ERASES_STAMP("abort-erases-stamp", SNAPSHOT, 5, 3),
  LAST_COMMIT_ONLY("last-commit-only", SNAPSHOT, 5, 3),
  TIMESTAMP_WRAPAROUND("timestamp-wraparound", SNAPSHOT, 259, 257),
  LAST_SHARD_UNCHECKED("last-shard-unchecked", SNAPSHOT, 4, 2),
  COIN_TOSS("coin-toss", SNAPSHOT, 4, 2),
  PROCESS_COIN_TOSS("process-coin-toss", SNAPSHOT, 4, 2),
  PAIR_COMMON("pair-common", SNAPSHOT, 5, 2),
  PAIR_RARE("pair-rare", SNAPSHOT, 4, 2),
  GC_IGNORES_READERS("gc-ignores-readers", SNAPSHOT, 3, 2),
  PUBLISH_BEFORE_INSTALL("publish-before-install", SNAPSHOT, 4, 2),
  LOCKING_READ_LATEST("locking-read-latest", SNAPSHOT, 3, 2),
  SCAN_PAGE_REFRESH("scan-page-refresh", SNAPSHOT, 7, 3),
  WRITE_SKEW("write-skew", SERIALIZABLE, 4, 2),
  READ_ONLY_UNCERTIFIED("read-only-uncertified", SERIALIZABLE, 5, 3),
  PHANTOM("phantom", SERIALIZABLE, 4, 2),
  NEWEST_WRITER_ONLY("newest-writer-only", SERIALIZABLE, 5, 3),
  PROMOTION_DROPS_LAST_KEY("promotion-drops-last-key", SERIALIZABLE, 20, 2),
  TRUNCATED_READ_MARKER("truncated-read-marker", SERIALIZABLE, 4, 2),
  EARLY_LOCK_RELEASE("early-lock-release", LOCKING, 3, 2),
  GROUP_GRANT_OVERRUN("group-grant-overrun", LOCKING, 4, 3),
  VICTIM_CLEARS_HOLDERS("victim-clears-holders", LOCKING, 6, 3),
  EMPTY_RANGE_UNLOCKED("empty-range-unlocked", LOCKING, 3, 2),
  UNLOCK_BEFORE_UNDO("unlock-before-undo", LOCKING, 2, 2),
  DELETE_ONLY_UNFLUSHED("delete-only-unflushed", DURABLE, 3, 3),
  ROLLBACK_REPLAYED("rollback-replayed", DURABLE, 3, 3),
  CHECKPOINT_DROPS_OPEN_WRITES("checkpoint-drops-open-writes", DURABLE, 2, 2),
  COMPACTION_DROPS_TOMBSTONES("compaction-drops-tombstones", DURABLE, 3, 3),
  TRANSACTION_ID_REUSE("transaction-id-reuse", DURABLE, 4, 4),
  TORN_TAIL_KEPT("torn-tail-kept", DURABLE, 3, 3),
  STALE_NEGATIVE_CACHE("stale-negative-cache", REPLICATED, 3, 3),
  FOLLOWER_VALIDATION("follower-validation", REPLICATED, 4, 3),
  UNFLUSHED_LOG_TAIL("unflushed-log-tail", REPLICATED, 2, 2),
  SNAPSHOT_OMITS_LOCKS("snapshot-omits-locks", REPLICATED, 3, 2),
  READ_BEFORE_TERM_COMMIT("read-before-term-commit", REPLICATED, 2, 2),
  ISOLATED_LEADER_READS("isolated-leader-reads", REPLICATED, 2, 2),
  ACK_BY_INDEX("ack-by-index", REPLICATED, 2, 2),
  READ_LOCKS_LOST("read-locks-lost", REPLICATED, 4, 2),
  PARTIAL_SCAN("partial-scan", REPLICATED, 2, 2),
  TIMEOUT_REPORTED_ABORTED("timeout-reported-aborted", REPLICATED, 2, 2),
  RETRY_APPLIED_TWICE("retry-applied-twice", REPLICATED, 2, 2),
  UNILATERAL_ABORT("unilateral-abort", REPLICATED, 3, 2),

  // Keep the order from here to LOG_GAP_PADDED, which numbers the aliases.
  LARGE_VALUE_OVERWRITE("large-value-overwrite", SNAPSHOT, 4, 3),
  COLLATED_STAMP_LOOKUP("collated-stamp-lookup", SNAPSHOT, 4, 2),
  FLUSH_DROPS_STAMPS("flush-drops-stamps", SNAPSHOT, 4, 2),
  BOUNDED_CHAIN_WALK("bounded-chain-walk", SNAPSHOT, 10, 9),
  UNLOCK_AFTER_VALIDATION("unlock-after-validation", SNAPSHOT, 4, 2),
  SUMMARY_DROPS_CONFLICT("summary-drops-conflict", SERIALIZABLE, 5, 11),
  LOCKING_READ_UNMARKED("locking-read-unmarked", SERIALIZABLE, 4, 2),
  DELETE_COUNTS_AS_READ_ONLY("delete-counts-as-read-only", SERIALIZABLE, 6, 3),
  READ_ONLY_SKIPS_LATCH("read-only-skips-latch", SERIALIZABLE, 5, 3),
  UPGRADE_ON_ANY_RELEASE("upgrade-on-any-release", LOCKING, 5, 3),
  REHASH_DROPS_SHARERS("rehash-drops-sharers", LOCKING, 4, 2),
  READ_BEFORE_LOCK("read-before-lock", LOCKING, 4, 3),
  VICTIM_RESETS_LEVEL("victim-resets-level", LOCKING, 7, 3),
  UNLOCK_BEFORE_FLUSH("unlock-before-flush", DURABLE, 4, 4),
  REPLAYED_ROWS_CLEAN("replayed-rows-clean", DURABLE, 2, 2),
  DELETE_CANCELS_DIRTY_ROW("delete-cancels-dirty-row", DURABLE, 4, 4),
  SCAN_VALIDATED_LOCALLY("scan-validated-locally", REPLICATED, 4, 2),
  LAST_ID_REUSED("last-id-reused", REPLICATED, 3, 3),
  LEASE_COUNTS_TICKS("lease-counts-ticks", REPLICATED, 2, 2),
  RECEIVED_ROWS_IGNORED("received-rows-ignored", REPLICATED, 2, 2),
  LATE_COMMIT_ACCEPTED("late-commit-accepted", REPLICATED, 3, 2),
  LOG_GAP_PADDED("log-gap-padded", REPLICATED, 2, 2),

  REVERSE_SCAN_INCLUDES_END("reverse-scan-includes-end", SNAPSHOT, 2, 1),
  REVERSE_RANGE_UNMARKED("reverse-range-unmarked", SERIALIZABLE, 4, 2),
  LIMIT_COUNTS_TOMBSTONES("limit-counts-tombstones", SNAPSHOT, 3, 2),
  LIMIT_UNMARKS_LAST_ROW("limit-unmarks-last-row", SERIALIZABLE, 6, 3),
  RANGE_DELETE_SKIPS_OWN_INSERTS("range-delete-skips-own-inserts", SNAPSHOT, 3, 1),
  RANGE_DELETE_UNVALIDATED("range-delete-unvalidated", SNAPSHOT, 5, 3),
  SAVEPOINT_KEEPS_OVERWRITES("savepoint-keeps-overwrites", SNAPSHOT, 5, 1),
  SAVEPOINT_RELEASES_READ_LOCKS("savepoint-releases-read-locks", LOCKING, 5, 2),
  CONDITIONAL_PUT_UNVALIDATED("conditional-put-unvalidated", SNAPSHOT, 3, 3),
  COMPARE_BEFORE_LOCK("compare-before-lock", LOCKING, 4, 3);

  private final String optionName;
  private final EngineKind engine;
  private final int operationCount;
  private final int transactionCount;

  Bug(String optionName, EngineKind engine, int operationCount, int transactionCount) {
    this.optionName = optionName;
    this.engine = engine;
    this.operationCount = operationCount;
    this.transactionCount = transactionCount;
  }

  public String getOptionName() {
    return optionName;
  }

  public EngineKind getEngine() {
    return engine;
  }

  /** Returns the number of data statements in the smallest known case. */
  public int getOperationCount() {
    return operationCount;
  }

  /** Returns the number of transactions in the smallest known case. */
  public int getTransactionCount() {
    return transactionCount;
  }

  /** Returns the other name that {@code --bug} accepts, because stored cases may contain it. */
  public String getAlias() {
    int number = ordinal() - LARGE_VALUE_OVERWRITE.ordinal() + 1;
    return number >= 1 && compareTo(LOG_GAP_PADDED) <= 0 ? "reserved-" + number : optionName;
  }
}
