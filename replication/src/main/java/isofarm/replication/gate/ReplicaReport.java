package isofarm.replication.gate;

import java.util.Set;

/**
 * What a replica reports about itself to a recovering peer.
 *
 * @param memberIds the membership in its log; during a change, both the old and the new members
 * @param damaged whether it discarded corrupt data and has not been open since
 * @param startCounter its count of the requester's starts
 */
public record ReplicaReport(
    String id,
    GateState state,
    long term,
    LogPosition lastEntry,
    Set<String> memberIds,
    boolean damaged,
    StartCounter startCounter) {}
