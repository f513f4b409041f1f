package isofarm.search.swarm;

import isofarm.base.EnumNames;
import isofarm.shim.Feature;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A swarm parameter: its levels, given as pairs of value and default weight. Weights count rounds,
 * so a level that makes a round n times longer has about 1/n of the weight. Sizes lie just above
 * powers of two, where implementations put their thresholds.
 */
public enum Parameter {
  /** The index of the round's strategy among those of the portfolio. */
  STRATEGY(0, 93, 1, 2, 2, 1, 3, 2, 4, 2, 5, 0),
  /** Whether a cycle round runs several cycles that share their first committer. */
  STAR(0, 20, 1, 80),
  /** The number of transactions in a generated dependency cycle. */
  CYCLE_LENGTH(2, 39, 3, 48, 4, 9, 5, 3, 6, 1),
  /** The number of random transactions added around a cycle. */
  BYSTANDERS(0, 30, 1, 52, 2, 14, 4, 4),
  /** The percentage of bystanders that make one access to a key of the cycle. */
  TARGETED_BYSTANDERS(0, 12, 100, 88),
  /** The percentage of cycles that must have consecutive rw edges, if the model forbids those. */
  PIVOTS(0, 25, 100, 75),
  /** The percentage of cycles whose interleaving must not be serial. */
  CONCURRENT_CYCLES(0, 12, 100, 88),
  /** The percentage of cycles in which the read of one rw edge follows the writer's commit. */
  LATE_READS(0, 45, 100, 55),
  /** The most replicas of a cycle's last transaction. */
  FAN_OUT(0, 2200, 1, 15, 3, 30, 8, 55, 17, 30, 33, 10),
  /** The least number of steps for which a round is parked while later rounds run. */
  OVERLAP(0, 35, 20, 20, 100, 25, 600, 20),
  /** Whether the rounds of an epoch share their keys. */
  HOT_KEYS(0, 85, 1, 15),
  /** The kind of large build-up that the round belongs to, numbered from 1; 0 for none. */
  BUILD_UP(0, 85, 1, 2, 2, 2, 3, 2, 4, 3, 5, 3, 6, 2, 7, 2),
  /** Whether an epoch deletes all keys every few rounds. The run's first round must draw it too. */
  CLEARING(Feature.DELETE, 0, 70, 1, 30),
  /** Whether many short transactions contend for a few keys at once. */
  DENSE(0, 98, 1, 2),
  /** The number of transactions that queue for one lock, on a target that blocks often. */
  LOCK_QUEUE(0, 65, 4, 10, 7, 25),
  /** The percentage of pauses during which a new transaction accesses the paused one's keys. */
  PAUSE_PROBES(0, 30, 100, 70),
  /** The percentage of commits that a reader follows at once, if the model orders the two. */
  ORDER_PROBES(0, 40, 100, 60),
  /** Whether a large round is reduced to the simplest cycles. */
  FOCUS(0, 25, 1, 75),
  /** The most random operations added to each transaction of a cycle. */
  EXTRA_OPERATIONS(0, 55, 1, 30, 3, 15),
  /** The number of transactions in a random round. */
  TRANSACTIONS(3, 300, 4, 300, 6, 240, 10, 120, 24, 20, 80, 3, 400, 1),
  /** The most transactions of a random round that are open at once. */
  CONCURRENCY(2, 15, 3, 30, 4, 25, 6, 15, 12, 8, 1024, 7),
  /** The number of keys in a random round. */
  KEYS(1, 12, 2, 36, 3, 28, 4, 14, 8, 7, 24, 3),
  /** Whether key popularity is skewed. */
  SKEW(0, 60, 1, 40),
  /** The most keys that a random transaction accesses. */
  LENGTH(2, 35, 3, 35, 5, 22, 9, 8),
  /** The percentage of random transactions that only read. */
  READ_ONLY(0, 30, 25, 45, 50, 25),
  /** The percentage of accesses that write, in the other random transactions. */
  WRITES(35, 30, 55, 45, 90, 25),
  /** The percentage of transactions that end in ROLLBACK. */
  ROLLBACKS(0, 65, 15, 25, 35, 10),
  /** The percentage of writes that no read of their key precedes, where that stays observable. */
  BLIND_WRITES(0, 15, 50, 23, 100, 62),
  /**
   * The percentage of those writes that stay blind on a register with an earlier version. Their
   * position in the version order is unknown, but they still act on the target.
   */
  UNORDERED_WRITES(5, 90, 100, 10),
  /**
   * Whether a read follows the round's writes. Level 0 saves statements but costs more proofs than
   * that, so only the benchmark gives it a weight (journal/search-observability.md).
   */
  FINAL_READS(0, 0, 1, 1),
  /** The percentage of accesses that are followed by another access to the same key. */
  REPEATS(0, 55, 25, 33, 60, 12),
  /** The percentage of absent keys that are written before the round. */
  PRELOAD(0, 78, 50, 9, 100, 13),
  /** Whether the round uses new keys (0), the previous round's (1) or much older ones (2). */
  KEY_REUSE(0, 25, 1, 68, 2, 7),
  /** Whether a round that uses earlier keys makes its first key a new one. */
  NEW_FIRST_KEY(0, 55, 1, 45),
  /** The ordinal of the spelling of new keys. */
  SPELLING(0, 38, 1, 20, 2, 6, 3, 9, 4, 10, 5, 9, 6, 8),
  /** The length in bytes of a prefix that new keys share, under any spelling. */
  KEY_PREFIX(0, 58, 12, 4, 36, 8, 68, 14, 132, 8, 232, 8),
  /** Whether new keys start with a byte above 0x7f, under any spelling. */
  HIGH_FIRST_BYTE(0, 80, 1, 20),
  /** The size in bytes to which some values are padded. */
  VALUE_SIZE(0, 680, 70, 100, 300, 90, 1100, 85, 4200, 35, 17000, 8, 33000, 2),
  /** The number of operations that lengthen one transaction. */
  PADDING(0, 1350, 5, 90, 9, 150, 18, 150, 34, 110, 66, 40, 130, 34, 260, 10, 520, 3, 1100, 1),
  /** The number of additional rows that are preloaded between the round's keys. */
  EXTRA_ROWS(0, 1900, 5, 50, 9, 26, 17, 14, 33, 6, 65, 3, 130, 1),
  /** The number of short transactions that commit in a row while others are open. */
  BURST(0, 3700, 2, 150, 5, 90, 9, 34, 17, 14, 33, 6, 65, 3, 130, 1, 260, 1),
  /** The most transactions that stay open and idle during the round. */
  IDLE_TRANSACTIONS(0, 970, 2, 12, 5, 8, 9, 4, 17, 4, 33, 2),
  /** The percentage of rounds that start a transaction which outlives them. */
  LONG_LIVED(0, 80, 100, 20),
  /** Whether a transaction takes the most recently used session instead of a random one. */
  SESSION_REUSE(0, 40, 1, 60),
  /**
   * Whether one client of the round closes its connection, which costs a server process or thread.
   */
  DISCONNECT(0, 98, 1, 2),
  /**
   * Whether one client closes its connection while it waits, if the target then cancels the wait.
   */
  WAITER_DISCONNECT(0, 90, 1, 10),
  /** Whether SQL statements use the run's other access paths, such as a secondary index. */
  ACCESS_PATHS(0, 45, 1, 55),
  /** Whether requests run as other SQL statements with the same effect, such as a join. */
  VARIANTS(0, 30, 1, 70),
  /** Whether the requests of one verb mix statement forms instead of sharing one. */
  MIXED_FORMS(0, 70, 1, 30),
  /** The percentage of new keys that are lists. */
  LISTS(Feature.APPEND, 0, 28, 50, 17, 100, 55),
  /** The percentage of register writes that repeat an earlier value of their key. */
  EQUAL_VALUES(0, 93, 50, 7),
  /** The percentage of register writes whose value is empty. */
  EMPTY_VALUES(0, 96, 40, 4),
  /** The percentage of register writes that append. */
  MIXED_WRITES(Feature.APPEND, 0, 95, 50, 5),
  /** The percentage of register writes that delete. */
  DELETES(Feature.DELETE, 0, 62, 30, 13, 70, 25),
  /** The percentage of reads that scan. */
  SCANS(Feature.SCAN, 0, 35, 40, 35, 100, 30),
  /** The percentage of scans that also cover the rows of many other rounds. */
  WIDE_SCANS(0, 78, 70, 22),
  /** The percentage of point reads that lock. */
  LOCKING_READS(Feature.LOCK, 0, 52, 35, 30, 80, 18),
  /** The percentage of transaction ends that are followed by maintenance tasks. */
  MAINTENANCE(Feature.MAINTAIN, 0, 55, 35, 25, 90, 20),
  /**
   * The number of tasks, each after a commit, that run in a row inside an open transaction or a
   * paused statement. Engines retain only their last few flushed buffers or logs.
   */
  TASK_SERIES(Feature.MAINTAIN, 0, 92, 2, 3, 3, 3, 5, 2),
  /** Whether the last commits before a fault run inside a task. */
  COMMITS_IN_TASK(Feature.MAINTAIN, 0, 65, 1, 35),
  /** The number of commits before the race of a race block, and the most after it. */
  RACE_HISTORY(0, 45, 1, 15, 3, 25, 9, 15),
  /**
   * Whether a run has a schema change among its tasks. One takes as long as hundreds of statements.
   */
  SCHEMA_CHANGE(0, 88, 1, 12),
  /** The percentage of transactions without a write or a lock that declare it in BEGIN. */
  DECLARED_READ_ONLY(Feature.READ_ONLY, 0, 55, 50, 15, 100, 30),
  /** Whether some transactions run below the campaign's isolation level. */
  WEAKER_LEVELS(0, 95, 1, 5),
  /** The percentage of programs that stop at the target's pause points. */
  YIELDS(Feature.YIELD, 0, 55, 50, 20, 100, 25),
  /** The percentage of scans that run backwards. */
  REVERSE_SCANS(Feature.REVERSE_SCAN, 0, 78, 50, 10, 100, 12),
  /** The percentage of scans that have a limit. */
  SCAN_LIMITS(Feature.SCAN_LIMIT, 0, 88, 40, 7, 90, 5),
  /** The percentage of register writes that delete a range. */
  RANGE_DELETES(Feature.DELETE_RANGE, 0, 96, 25, 2, 60, 2),
  /**
   * The percentage of accesses that follow a savepoint, or statements that are rolled back to one.
   */
  SAVEPOINTS(Feature.SAVEPOINT, 0, 95, 30, 3, 70, 2),
  /** The percentage of register writes that are conditional. */
  CONDITIONAL_PUTS(Feature.CONDITIONAL_PUT, 0, 91, 40, 4, 90, 5);

  public static final List<Parameter> ALL = List.of(values());

  private final @Nullable Feature feature;

  @SuppressWarnings("ImmutableEnumChecker") // Never modified or exposed.
  private final int[] valuesAndWeights;

  Parameter(int... valuesAndWeights) {
    this(null, valuesAndWeights);
  }

  Parameter(@Nullable Feature feature, int... valuesAndWeights) {
    this.feature = feature;
    this.valuesAndWeights = valuesAndWeights;
  }

  /** Returns the feature that every level but the first needs, or null. */
  public @Nullable Feature getFeature() {
    return feature;
  }

  public int countLevels() {
    return valuesAndWeights.length / 2;
  }

  public int getValue(int level) {
    return valuesAndWeights[2 * level];
  }

  public int[] copyDefaultWeights() {
    int[] weights = new int[countLevels()];
    Arrays.setAll(weights, level -> valuesAndWeights[2 * level + 1]);
    return weights;
  }

  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
