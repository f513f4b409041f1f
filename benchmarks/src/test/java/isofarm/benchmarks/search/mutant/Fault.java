package isofarm.benchmarks.search.mutant;

import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;

/** A wrong decision of a protocol. */
public enum Fault {
  COMMIT_MISSES_WRITE(Protocol.FIRST_COMMITTER),
  UPDATE_MISSES_WRITE(Protocol.FIRST_UPDATER),
  READS_NEWER_VERSION(Protocol.FIRST_COMMITTER),
  READS_OLDER_VERSION(Protocol.FIRST_COMMITTER),
  READS_UNCOMMITTED(Protocol.FIRST_UPDATER),
  COMMIT_DROPS_WRITE(Protocol.OPTIMISTIC),
  VALIDATION_MISSES_READ(Protocol.OPTIMISTIC),
  CERTIFIER_MISSES_EDGE(Protocol.CERTIFYING),
  IGNORES_SHARED_LOCK(Protocol.LOCKING),
  IGNORES_EXCLUSIVE_LOCK(Protocol.LOCKING),
  /** The snapshot lacks the latest commit, if the same session made it. */
  SNAPSHOT_MISSES_OWN_COMMIT(Protocol.FIRST_COMMITTER),
  /** The snapshot lacks the latest commit, if another session made it. */
  SNAPSHOT_MISSES_OTHER_COMMIT(Protocol.FIRST_COMMITTER);

  final Protocol protocol;

  Fault(Protocol protocol) {
    this.protocol = protocol;
  }

  public ConsistencyModel getViolatedModel() {
    return switch (this) {
      case SNAPSHOT_MISSES_OWN_COMMIT -> ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION;
      case SNAPSHOT_MISSES_OTHER_COMMIT -> ConsistencyModel.STRONG_SNAPSHOT_ISOLATION;
      default ->
          isSerializable() ? ConsistencyModel.SERIALIZABLE : ConsistencyModel.SNAPSHOT_ISOLATION;
    };
  }

  public IsolationLevel getLevel() {
    return isSerializable() ? IsolationLevel.SERIALIZABLE : IsolationLevel.SNAPSHOT_ISOLATION;
  }

  private boolean isSerializable() {
    return protocol != Protocol.FIRST_COMMITTER && protocol != Protocol.FIRST_UPDATER;
  }
}
