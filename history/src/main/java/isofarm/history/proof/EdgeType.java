package isofarm.history.proof;

/** The dependency that orders two transactions. */
public enum EdgeType {
  WW,
  WR,
  RW,
  PREDICATE_RW,
  PROCESS,
  REALTIME;

  public boolean isAntiDependency() {
    return this == RW || this == PREDICATE_RW;
  }

  /** Returns whether the edge comes from session or real-time order and not from data. */
  public boolean isOrder() {
    return this == PROCESS || this == REALTIME;
  }
}
