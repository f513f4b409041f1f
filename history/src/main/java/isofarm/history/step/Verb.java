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
  RESUME,
  DELETERANGE,
  SAVEPOINT,
  ROLLBACKTO,
  PUTIF;

  /** Returns whether this is a data statement, the unit in which cases are measured. */
  public boolean isOperation() {
    return isRead() || isWrite() || namesSavepoint();
  }

  public boolean isRead() {
    return this == GET || this == GETFORUPDATE || this == SCAN;
  }

  /** Returns whether this may write. {@link Effects} tells what it did. */
  public boolean isWrite() {
    return carriesValue() || this == DELETE || this == DELETERANGE;
  }

  /** Returns whether the request has a value or a suffix to write. */
  public boolean carriesValue() {
    return this == PUT || this == APPEND || this == PUTIF;
  }

  /** Returns whether the first two arguments are the bounds of a key range. */
  public boolean hasRange() {
    return this == SCAN || this == DELETERANGE;
  }

  /** Returns whether this accesses only the key in its first argument. */
  public boolean hasOneKey() {
    return (isRead() || isWrite()) && !hasRange();
  }

  public boolean namesSavepoint() {
    return this == SAVEPOINT || this == ROLLBACKTO;
  }
}
