package isofarm.target;

/** An optional feature of the target protocol. */
public enum Feature {
  APPEND,
  DELETE,
  SCAN,
  LOCK,
  WAITS,
  RESET,
  MAINTAIN,
  YIELD,
  READ_ONLY,
  BATCH
}
