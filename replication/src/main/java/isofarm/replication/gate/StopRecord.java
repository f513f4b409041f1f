package isofarm.replication.gate;

import java.util.Map;
import java.util.Set;

/**
 * The final Raft state of an open start that stopped cleanly. An old copy of the disk has an old
 * record, so a record is valid only while all of its witnesses confirm it.
 *
 * @param witnesses the peers that formed a majority with the replica, with their counters of its
 *     starts
 */
public record StopRecord(
    long term, LogPosition lastEntry, Set<String> memberIds, Map<String, StartCounter> witnesses) {

  /** Returns whether the disk that gave {@code ownReport} still has the recorded state. */
  boolean isCoveredBy(ReplicaReport ownReport) {
    return !ownReport.damaged()
        && ownReport.term() >= term
        && ownReport.lastEntry().compareTo(lastEntry) >= 0;
  }

  /**
   * Returns whether the start with {@code nonce} is the only one that has polled a witness since.
   */
  boolean isConfirmedBy(Map<String, ReplicaReport> reports, long nonce) {
    return witnesses.entrySet().stream()
        .allMatch(
            witness -> {
              ReplicaReport report = reports.get(witness.getKey());
              return report != null
                  && report.memberIds().equals(memberIds)
                  && report.startCounter().equals(witness.getValue().recordRequest(nonce));
            });
  }
}
