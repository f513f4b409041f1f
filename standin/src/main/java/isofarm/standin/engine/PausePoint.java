package isofarm.standin.engine;

/** The internal points at which a statement pauses after {@code YIELDS ON}. */
public enum PausePoint {
  /** Multi-version commit: validated, with nothing installed. */
  COMMIT_VALIDATED("commit-validated"),
  /** Multi-version commit: the first version is installed and the timestamp is unpublished. */
  COMMIT_INSTALLING("commit-installing"),
  /** Locking read or write: the row is located but not yet locked. */
  ROW_LOCATED("row-located"),
  /** Locking rollback: the undo log is not yet applied. */
  ROLLBACK_UNDO("rollback-undo"),
  /** Durable commit: the commit record is in the log buffer. */
  COMMIT_BUFFERED("commit-buffered"),
  /** Durable commit: the log buffer is partly written. */
  COMMIT_FLUSHING("commit-flushing");

  private final String protocolName;

  PausePoint(String protocolName) {
    this.protocolName = protocolName;
  }

  public String getProtocolName() {
    return protocolName;
  }
}
