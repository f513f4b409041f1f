package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.api.work.Task;

/** A job that a worker holds. Times are {@link ClusterClock} milliseconds. */
@Stored
final class Lease {
  final Grant grant;
  long progress;
  long progressMillis;
  long listedMillis;

  /** The number of consecutive heartbeats that did not list this lease. */
  int omissionCount;

  /** Whether this lease has stored a smaller checkpoint. */
  boolean hasStoredCheckpoint;

  /** The immutable part. */
  record Grant(Job job, String workerId, String requestId, long startMillis) {}

  @JsonCreator
  Lease(@JsonProperty("grant") Grant grant) {
    this.grant = grant;
    this.progressMillis = grant.startMillis();
    this.listedMillis = grant.startMillis();
  }

  Task getTask() {
    return grant.job().task();
  }
}
