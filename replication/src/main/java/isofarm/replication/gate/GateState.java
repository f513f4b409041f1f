package isofarm.replication.gate;

/** How far a replica takes part in quorums. Within one start, the state only advances. */
public enum GateState {
  /** Receives entries but counts toward no quorum. */
  CLOSED,
  /** In a cold start: votes and acknowledges only above the bounds learned from all members. */
  RESTRICTED,
  /** An ordinary Raft member. */
  OPEN
}
