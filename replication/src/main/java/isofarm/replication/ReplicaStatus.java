package isofarm.replication;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of itself and its group.
 *
 * @param leaderId the leader known to this replica, or null
 * @param waitingFor why the recovery gate is closed, as a sentence for operators; null once open
 * @param appliedIndex read before {@code term}, so that no later term has written its entry
 * @param missingBlobCount referenced blobs of which this replica has no intact copy
 */
public record ReplicaStatus(
    String id,
    Role role,
    long term,
    @Nullable String leaderId,
    @Nullable String waitingFor,
    long appliedIndex,
    List<Peer> members,
    int missingBlobCount,
    DiskUsage disk) {

  /** The error that {@link #waitingFor} gives for a peer that replies without a report. */
  public static final String LOG_NOT_LOADED = "its log is not loaded";

  /** The part of {@link #waitingFor} for a log that a forced cold start would discard. */
  public static final String LOG_OF_OUTSIDER = "has the newest log, but is not among its members";

  /** The Raft role. */
  public enum Role {
    LEADER,
    FOLLOWER,
    CANDIDATE
  }

  /**
   * The use of the data directory, sampled every few seconds.
   *
   * @param logBytes the size of the log and the snapshots
   * @param growthBytesPerHour the growth of log and blobs, extrapolated from up to the last hour
   */
  public record DiskUsage(
      long logBytes, long blobBytes, long blobCount, long freeBytes, long growthBytesPerHour) {}

  /**
   * Returns whether the errors at the end of {@code waitingFor} include a failed request to the
   * peer.
   */
  public static boolean namesUnreachablePeer(@Nullable String waitingFor, String peerId) {
    return waitingFor != null
        && Pattern.compile("[{ ]" + Pattern.quote(peerId) + "=(?!" + LOG_NOT_LOADED + ")")
            .matcher(waitingFor)
            .find();
  }

  /** Returns whether the recovery gate is open. A closed replica must not answer clients. */
  public boolean isOpen() {
    return waitingFor == null;
  }

  /** Returns whether this replica is open and considers itself the leader. */
  public boolean isOpenLeader() {
    return isOpen() && role == Role.LEADER;
  }
}
