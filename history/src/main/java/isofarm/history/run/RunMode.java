package isofarm.history.run;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;
import isofarm.config.ExecutionMode;
import isofarm.config.TargetSpec;

/** Where one run executes, and whether it injects the campaign's faults. */
public enum RunMode {
  /** Native, with faults. */
  NATIVE,
  /** Native and without faults, because the campaign's sandboxed runs inject those. */
  PLAIN,
  /** Sandboxed, with faults. */
  SANDBOX;

  /** Returns {@code target} with the {@code execution} of a run in this mode. */
  public TargetSpec selectExecution(TargetSpec target) {
    return this == SANDBOX ? target.withExecution(ExecutionMode.SANDBOX) : target;
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
