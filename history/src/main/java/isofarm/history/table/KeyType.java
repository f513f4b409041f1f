package isofarm.history.table;

/** How a history uses a key. */
public enum KeyType {
  /** Puts and deletes, or no write. */
  REGISTER,
  /** Appends of one element each. */
  LIST,
  /** A string with appends of arbitrary text, or with appends and other writes. */
  TEXT,
  /** Both lists and scalars as values, which Jepsen does not define. */
  INCONSISTENT
}
