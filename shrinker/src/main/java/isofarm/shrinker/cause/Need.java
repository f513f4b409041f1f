package isofarm.shrinker.cause;

import isofarm.base.EnumNames;

/**
 * One property of a minimal occurrence, which no simplification could remove.
 *
 * @param qualifier distinguishes needs of one kind, such as a task's name; can be empty
 * @param phrase the text that follows the word "needs"
 */
record Need(Kind kind, String qualifier, String phrase) {
  /** A group key holds the needs of the highest rank only. */
  enum Rank {
    /** A state that many kinds of statement can produce. The key holds only the first. */
    STATE,
    /** A particular statement or event. The key holds all. */
    EVENT,
    /** A further plain operation. The key holds only the first. */
    CONTEXT,
    /** A property that depends on the process which ran the experiments. It is only described. */
    DETAIL
  }

  /** In descending order of significance. */
  enum Kind {
    KILL(Rank.STATE, "a killed node"),
    UNREACHABLE_NODE(Rank.STATE, "a paused node or a partition"),
    RACE(Rank.STATE, "statements that run simultaneously"),
    PAUSE_POINT(Rank.STATE, "a pause at"),
    REUSED_SESSION(Rank.STATE, "an earlier transaction of the same session"),
    MANY_WRITES(Rank.STATE, "a transaction with many writes"),
    LARGE_TRANSACTION(Rank.STATE, "a transaction with many operations"),
    DEADLOCK(Rank.STATE, "an abort during a lock wait"),
    LOCK_WAIT(Rank.STATE, "a lock wait"),
    MANY_OPERATIONS(Rank.STATE, "many operations of other transactions"),

    EMPTY_VALUE(Rank.STATE, "an empty value"),
    EQUAL_VALUES(Rank.STATE, "equal or particular values"),
    LONG_VALUE(Rank.STATE, "a long value"),
    TASK(Rank.EVENT, "a maintenance task"),
    SLEEP(Rank.EVENT, "elapsed time"),
    DISCONNECT(Rank.EVENT, "a disconnect"),
    ABORT(Rank.EVENT, "an aborted transaction"),
    DELETE(Rank.EVENT, "a delete"),
    SCAN(Rank.EVENT, "a scan"),
    LOCKING_READ(Rank.EVENT, "a locking read"),
    APPEND(Rank.EVENT, "an append"),
    READ_ONLY(Rank.EVENT, "a read-only transaction"),
    WEAKER_LEVEL(Rank.EVENT, "a transaction at a weaker level"),
    ACCESS_PATH(Rank.EVENT, "another access path than the primary key"),
    LONG_KEYS(Rank.EVENT, "long keys"),
    THIRD_READER(Rank.CONTEXT, "a further transaction that reads the key"),
    THIRD_WRITER(Rank.CONTEXT, "a further transaction that writes the key"),
    OPEN_TRANSACTION(Rank.CONTEXT, "a further open transaction"),
    THIRD_TRANSACTION(Rank.CONTEXT, "a further commit"),
    EXISTING_KEY(Rank.CONTEXT, "an earlier version of the key"),

    WRITE_OF_KEY(Rank.CONTEXT, "a further write of the key"),
    READ_OF_KEY(Rank.CONTEXT, "a further read of the key"),
    OTHER_KEY(Rank.CONTEXT, "an operation on another key"),
    PARTICULAR_KEYS(Rank.DETAIL, "particular keys"),

    USED_PROCESS(Rank.DETAIL, "many earlier operations in the same process"),
    CHANCE(Rank.DETAIL, "a condition that only some replays meet");

    final Rank rank;
    final String phrase;

    Kind(Rank rank, String phrase) {
      this.rank = rank;
      this.phrase = phrase;
    }

    /** Returns whether a replacement that makes this need unnecessary has reached another bug. */
    boolean isTrigger() {
      return switch (this) {
        case KILL,
            UNREACHABLE_NODE,
            PAUSE_POINT,
            MANY_WRITES,
            LARGE_TRANSACTION,
            MANY_OPERATIONS,
            TASK,
            SLEEP ->
            true;
        default -> false;
      };
    }
  }

  Need(Kind kind) {
    this(kind, "", kind.phrase);
  }

  /** Returns the token for a key or a variant. */
  String formatName() {
    return EnumNames.formatName(kind) + (qualifier.isEmpty() ? "" : ":" + qualifier);
  }
}
