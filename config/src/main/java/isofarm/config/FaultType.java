package isofarm.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** A value of the campaign key {@code faults}. */
public enum FaultType {
  /** SIGKILL of a node, and a new process on the same directory and ports. */
  KILL,
  /** SIGSTOP and SIGCONT. */
  PAUSE,
  /** Stalls, heals and resets of directed links. */
  PARTITION,
  /** Holds writes or syncs in a node's data directory. */
  SLOW_DISK,
  /** A kill that also drops changes that the node has not synced. */
  POWER_LOSS,
  /** Failing writes and syncs in a node's data directory, which only the sandbox has. */
  DISK_ERROR,
  /** Steps of a node's wall clock, which only the sandbox has. */
  CLOCK;

  public boolean isDiskFault() {
    return this == SLOW_DISK || dropsUnsyncedData();
  }

  /** Returns whether only a target that syncs each commit can survive this fault. */
  public boolean dropsUnsyncedData() {
    return this == POWER_LOSS || this == DISK_ERROR;
  }

  @JsonCreator
  public static FaultType parseName(String name) {
    return EnumNames.parseName(FaultType.class, "fault", name);
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
