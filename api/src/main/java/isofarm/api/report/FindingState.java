package isofarm.api.report;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** How far a finding has been shrunk. */
public enum FindingState {
  QUEUED,
  SHRINKING,
  PUBLISHED,
  /** The proof holds, but replays do not show the anomaly, so the finding is flaky. */
  NOT_REPRODUCED,
  /** Fresh replays failed in the last attempt, but it showed no schedule to be 1-minimal. */
  NOT_MINIMAL,
  /** Reduced, but another finding has its cause and variant. Reports omit it. */
  DUPLICATE,
  /** At least five attempts to shrink the finding ended in an error, including the last. */
  FAILED;

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
