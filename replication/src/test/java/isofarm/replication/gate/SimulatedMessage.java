package isofarm.replication.gate;

import java.util.List;

/**
 * A message of the simulated Raft group.
 *
 * @param start the start number of the requester. A reply is dropped if the requester has
 *     restarted, as its connection would be; a request can reach any later start of its recipient.
 */
record SimulatedMessage(int from, int to, int start, Body body) {
  sealed interface Body {}

  sealed interface Reply extends Body {}

  /** A log entry. {@code value} is unique: a command, or the nonce of one start. */
  record Entry(long term, long value) {}

  record VoteRequest(long term, LogPosition lastEntry) implements Body {}

  record VoteReply(long term, boolean granted) implements Reply {}

  /** Carries a whole prefix of the leader's log, which abstracts the search for the next index. */
  record AppendRequest(long term, List<Entry> prefix, int commitLength) implements Body {}

  record AppendReply(long term, int matchLength, boolean counted) implements Reply {}

  record PollRequest(ReportRequest request, int pollNumber) implements Body {}

  record PollReply(ReplicaReport report, int pollNumber) implements Reply {}

  record NonceRequest(long nonce) implements Body {}
}
