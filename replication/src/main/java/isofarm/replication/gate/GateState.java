package isofarm.replication.gate;

/** How far a replica takes part in quorums. Within one start, the state only advances. */
public enum GateState {
  /** Receives entries but counts toward no quorum. */
  CLOSED,
  /** Votes and acknowledges only above bounds on what it can have forgotten. */
  RESTRICTED,
  /** An ordinary Raft member. */
  OPEN
}
