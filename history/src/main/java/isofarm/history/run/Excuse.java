package isofarm.history.run;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/**
 * A reason for which an observed failure is no finding, or for which work was repeated. The report
 * counts each (journal/excused-failures.md).
 */
public enum Excuse {
  ERROR_DURING_FAULT("error or missing reply during a fault"),
  STALE_CONNECTION("first error after a fault at a node's peer"),
  ERROR_AFTER_SLEEP("error after a long sleep"),
  ERROR_DURING_SUSPENSION("error while a thread was suspended"),
  ERROR_BEYOND_LIMIT("error beyond a declared limit"),
  REFUSED_LEVEL("refused isolation level"),
  RARE_UNKNOWN_OUTCOME("rare or idle closed connection or unknown commit"),
  UNDECIDED_RATE(
      "run that ended while the rate of unknown outcomes or failed starts was suspicious, but not yet significant"),
  UNDECIDED_SANDBOX("run executed natively because the check of the sandbox had not ended"),
  CANCELLED_WAIT("statement cancelled in a possible deadlock"),
  REFUSAL_AFTER_FAULT("refused connection soon after a fault"),
  FURTHER_REJOIN("recovery that needed a restart of the other end of a stalled link"),
  EXCEEDED_TOLERANCE("run ended because a recovery restarted more nodes than max_faulty_nodes"),
  EXIT_AFTER_DISK_ERROR("deliberate exit after a disk error"),
  EXIT_AFTER_SUSPENSION("exit that only a long suspension caused"),
  SHARED_LOG_REPORT("sanitizer's report in a log file that another build or program shares"),
  DAMAGED_KEY("anomaly on a key that an earlier one of its run cites"),
  FAILED_START("start repeated after a failure"),
  PORT_CONFLICT("start repeated because a port was taken"),
  FAILED_RESET("instance replaced because it failed between two replays"),
  FULL_DISK("run discarded because the host's disk was full"),
  HOST_SUSPENSION("run discarded because isofarm was suspended"),
  SNAPSHOT_FAILURE("run repeated because only its snapshot failed"),
  SANDBOX_ERROR("run repeated natively because the sandbox could not serve it");

  private final String description;

  Excuse(String description) {
    this.description = description;
  }

  /** Returns a phrase that can follow a count, as in "3 x PHRASE". */
  public String getDescription() {
    return description;
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
