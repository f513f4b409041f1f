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
  PARTITION;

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
