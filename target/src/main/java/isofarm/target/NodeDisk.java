package isofarm.target;

/** The faults of one node's data directory. */
public interface NodeDisk {
  /**
   * Lets {@code passCount} writes pass, and then holds {@code holdCount} until {@link #endHold}.
   */
  void holdWrites(int passCount, int holdCount);

  /** Like {@link #holdWrites}, for syncs. */
  void holdSyncs(int passCount, int holdCount);

  void endHold();

  boolean hasHold();
}
