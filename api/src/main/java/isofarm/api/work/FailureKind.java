package isofarm.api.work;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** Why a task could not be run. */
public enum FailureKind {
  /** The campaign is invalid for this target (exit code 2). */
  INVALID_SETUP,
  /** The target or its bundle could not be started (exit code 3). */
  FAILED_SETUP,
  /**
   * The target failed, and isofarm may be the cause. A repetition could hide the failure, so the
   * seed ends as failed (exit code 3).
   */
  UNATTRIBUTED,
  /** The task replays a sandboxed schedule, which this worker cannot do. */
  NO_SANDBOX,
  /** Any other error, which may be particular to the task. */
  ERROR;

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
