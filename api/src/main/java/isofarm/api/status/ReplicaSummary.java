package isofarm.api.status;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of itself.
 *
 * @param leader the endpoint of the leader known to this replica
 * @param waitingFor why the replica is closed or unreachable, as a sentence for operators
 * @param missingBlobCount the histories and bundles of which the replica has no intact copy
 * @param diskBytes the size of the log, the snapshots and the blobs
 */
public record ReplicaSummary(
    String id,
    URI endpoint,
    State state,
    long term,
    @Nullable URI leader,
    @Nullable String waitingFor,
    long appliedIndex,
    int missingBlobCount,
    long diskBytes,
    long freeBytes,
    long growthBytesPerHour) {

  public static ReplicaSummary describeUnreachable(String id, URI endpoint, String cause) {
    return new ReplicaSummary(id, endpoint, State.UNREACHABLE, 0, null, cause, 0, 0, 0, 0, 0);
  }

  /** The replica's role. */
  public enum State {
    LEADER,
    FOLLOWER,
    CANDIDATE,
    /** The replica has not passed its recovery gate. */
    CLOSED,
    UNREACHABLE;

    @JsonValue
    @Override
    public String toString() {
      return EnumNames.formatName(this);
    }
  }
}
