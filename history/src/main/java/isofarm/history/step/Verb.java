package isofarm.history.step;

/** The target-protocol commands that are sent on a session's connection. */
public enum Verb {
  BEGIN,
  GET,
  GETFORUPDATE,
  PUT,
  APPEND,
  DELETE,
  SCAN,
  COMMIT,
  ROLLBACK,
  MAINTAIN,
  YIELDS,
  RESUME;

  /** Returns whether this is a data statement, the unit in which cases are measured. */
  public boolean isOperation() {
    return isRead() || isWrite();
  }

  public boolean isRead() {
    return this == GET || this == GETFORUPDATE || this == SCAN;
  }

  public boolean isWrite() {
    return this == PUT || this == APPEND || this == DELETE;
  }
}
