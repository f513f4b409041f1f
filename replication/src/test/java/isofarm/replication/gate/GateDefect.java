package isofarm.replication.gate;

/** A deliberate deviation from the gate's rules, which the simulation must detect. */
enum GateDefect {
  NONE,
  /** Plain Raft: a restarted replica is open at once. */
  NO_GATE,
  /**
   * A closed replica's acknowledgements count once a majority of open peers has reported, for terms
   * at least as high as theirs. It can then contradict a vote that it has forgotten.
   */
  COUNTS_CLOSED_ACKNOWLEDGEMENTS,
  /** Every cold start is forced. */
  COLD_START_WITH_MAJORITY,
  /** A witness does not count the starts that poll it. */
  IGNORES_OTHER_STARTS
}
