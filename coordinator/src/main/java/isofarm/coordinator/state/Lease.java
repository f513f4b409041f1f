package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.api.work.Task;
import isofarm.coordinator.command.Command;

/** A job that a worker holds. Times are {@link ClusterClock} milliseconds. */
@Stored
final class Lease {
  /** The leader's decision, with the task's id and seed filled in. */
  final Command.GrantLease grant;

  final long startMillis;
  long progress;
  long progressMillis;
  long transactionCount;
  long listedMillis;

  /** The number of consecutive heartbeats that did not list this lease. */
  int omissionCount;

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
