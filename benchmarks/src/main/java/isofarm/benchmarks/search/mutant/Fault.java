package isofarm.benchmarks.search.mutant;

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
  IGNORES_EXCLUSIVE_LOCK(Protocol.LOCKING);

  final Protocol protocol;

  Fault(Protocol protocol) {
    this.protocol = protocol;
  }

  public boolean isSerializable() {
    return protocol != Protocol.FIRST_COMMITTER && protocol != Protocol.FIRST_UPDATER;
  }
}
