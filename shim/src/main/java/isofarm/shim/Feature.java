package isofarm.shim;

import java.util.Locale;
import java.util.function.BiConsumer;

/** The optional features of the target protocol. */
public enum Feature {
  /** Needs {@link Transaction#appendValue}. */
  APPEND,
  /** Needs {@link Transaction#deleteKey}. */
  DELETE,
  /** Needs {@link Transaction#scanRange}. */
  SCAN,
  /** Needs {@link Transaction#getValueForUpdate}. */
  LOCK,
  /** Reports lock waits; see {@link Transaction#isWaitingForLock}. */
  WAITS,
  /** Needs {@link Store#removeAllKeys}. */
  RESET,
  /** Needs {@link Store#listTasks} and {@link Store#runTask}. */
  MAINTAIN,
  /** Needs calls of {@link Shim#pauseStatement}. */
  YIELD,
  /** Needs {@link Store#beginTransaction} to heed {@link TransactionOptions#isReadOnly}. */
  READ_ONLY,
  /** Executes many statements for each round trip; needs no code. */
  BATCH,
  /**
   * Needs {@link #SCAN}, and {@link Transaction#scanRange(byte[], byte[], boolean, int,
   * BiConsumer)} to heed {@code isReverse}.
   */
  REVERSE_SCAN,
  /** Needs {@link #SCAN}, and the same method to heed {@code limit}. */
  SCAN_LIMIT,
  /** Needs {@link #DELETE} and {@link Transaction#deleteRange}. */
  DELETE_RANGE,
  /** Needs {@link Transaction#setSavepoint} and {@link Transaction#rollBackToSavepoint}. */
  SAVEPOINT,
  /** Needs {@link Transaction#putIfEqual}. */
  CONDITIONAL_PUT;

  public String getProtocolName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
