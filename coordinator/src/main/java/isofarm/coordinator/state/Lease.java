package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.api.work.Task;
import isofarm.coordinator.command.Command;

/** A job that a worker holds. Times are {@link ClusterClock} milliseconds. */
@Stored
// Stored by formats 2 to 4.
@JsonIgnoreProperties({"progress_millis", "transaction_count", "listed_millis", "omission_count"})
final class Lease {
  /** The leader's decision, with the task's id and seed filled in. */
  final Command.GrantLease grant;

  final long startMillis;

  // The leader's LeaseMonitor sets the next fields. They are not replicated, and no rule reads
  // them.

  @JsonIgnore long progress;
  @JsonIgnore long progressMillis;
  @JsonIgnore long transactionCount;
  @JsonIgnore long listedMillis;

  /** The number of consecutive heartbeats that did not list this lease. */
  @JsonIgnore int omissionCount;

  @JsonCreator
  Lease(
      @JsonProperty("grant") Command.GrantLease grant,
      @JsonProperty("start_millis") long startMillis) {
    this.grant = grant;
    this.startMillis = startMillis;
    this.progressMillis = startMillis;
    this.listedMillis = startMillis;
  }

  Task getTask() {
    return grant.task();
  }

  String getWorkerId() {
    return grant.slot().worker().id();
  }
}
