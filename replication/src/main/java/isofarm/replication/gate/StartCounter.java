package isofarm.replication.gate;

/**
 * Counts the starts of one peer that have polled one start of this replica. A delayed request can
 * only make {@code count} too high, which is safe.
 *
 * @param ownerNonce the nonce of the start that counts, so that its restart invalidates the counter
 * @param lastNonce the nonce in the peer's latest request
 */
public record StartCounter(long ownerNonce, long lastNonce, long count) {
  /** Confirms nothing, since real nonces are positive. */
  public static final StartCounter NONE = new StartCounter(0, 0, 0);

  StartCounter recordRequest(long nonce) {
    return nonce == lastNonce ? this : new StartCounter(ownerNonce, nonce, count + 1);
  }
}
