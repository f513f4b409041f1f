package isofarm.replication.gate;

import java.util.Collections;
import java.util.List;

/**
 * Upper bounds on what peers may rely on from a replica, kept outside its disk.
 *
 * @param nonce that of the replica's latest start that opened, or 0 if the bounds are unknown
 * @param term the highest term in which it has voted, led or acknowledged
 * @param lastEntry the newest entry that it has acknowledged or, as a leader, sent
 */
public record Promises(long nonce, long term, LogPosition lastEntry) {
  public static final Promises UNKNOWN = new Promises(0, 0, LogPosition.EMPTY);

  public Promises raiseBounds(long newTerm, LogPosition newEntry) {
    return new Promises(
        nonce, Math.max(term, newTerm), Collections.max(List.of(lastEntry, newEntry)));
  }

  /** Returns the promises of a start that opens in the state of {@code report}. */
  public Promises recordOpening(long newNonce, ReplicaReport report) {
    return new Promises(newNonce, term, lastEntry).raiseBounds(report.term(), report.lastEntry());
  }

  /** Returns whether the disk that gave {@code report} is current. */
  public boolean areCoveredBy(ReplicaReport report) {
    return nonce != 0
        && !report.damaged()
        && report.term() >= term
        && report.lastEntry().compareTo(lastEntry) >= 0;
  }
}
