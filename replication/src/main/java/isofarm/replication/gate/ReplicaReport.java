package isofarm.replication.gate;

import java.util.Set;

/**
 * What a replica reports about itself to a recovering peer.
 *
 * @param memberIds the membership in its log; during a change, both the old and the new members
 * @param damaged whether it discarded corrupt data and has not been open since
 * @param offeredRecordId the id of its own {@link Promises} record, unless that may be outdated
 * @param confirmedRecordId the id of the requester's record, if it has seen no other one since
 */
public record ReplicaReport(
    String id,
    GateState state,
    long term,
    LogPosition lastEntry,
    Set<String> memberIds,
    boolean damaged,
    long offeredRecordId,
    long confirmedRecordId) {}
