package isofarm.replication.gate;

import java.util.Collections;
import java.util.List;

/**
 * Upper bounds on what peers may rely on from a replica, kept outside its disk.
 *
 * @param recordId the nonce of the latest start that opened on this machine, or {@link #NO_RECORD}
 * @param term the highest term in which it has voted, led or acknowledged
 * @param lastEntry the newest entry that it has acknowledged or, as a leader, sent
 */
public record Promises(long recordId, long term, LogPosition lastEntry) {
  public static final long NO_RECORD = 0;
  public static final Promises UNKNOWN = new Promises(NO_RECORD, 0, LogPosition.EMPTY);

  public Promises raiseBounds(long newTerm, LogPosition newEntry) {
    return new Promises(
        recordId, Math.max(term, newTerm), Collections.max(List.of(lastEntry, newEntry)));
  }

  /** Returns the promises of a start that opens in the state of {@code report}. */
  public Promises recordOpening(long startNonce, ReplicaReport report) {
    return new Promises(startNonce, term, lastEntry).raiseBounds(report.term(), report.lastEntry());
  }

  /** Returns whether the disk that gave {@code report} is current. */
  public boolean areCoveredBy(ReplicaReport report) {
    return recordId != NO_RECORD
        && !report.damaged()
        && report.term() >= term
        && report.lastEntry().compareTo(lastEntry) >= 0;
  }
}
