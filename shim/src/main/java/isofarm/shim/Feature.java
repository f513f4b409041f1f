package isofarm.shim;

import java.util.Locale;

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
  BATCH;

  public String getProtocolName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
