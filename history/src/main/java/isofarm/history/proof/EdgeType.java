package isofarm.history.proof;

/** The dependency that orders two transactions. */
public enum EdgeType {
  WW,
  WR,
  RW,
  PREDICATE_RW,
  PROCESS,
  REALTIME
}
