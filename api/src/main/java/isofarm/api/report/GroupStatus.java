package isofarm.api.report;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** A group's state on one campaign's build. Reports list groups in this order. */
public enum GroupStatus {
  NEW,
  /** Absent in an earlier campaign, and failing again. */
  REGRESSED,
  STILL_FAILING,
  /** A retest gave no evidence, lacks its control, or has not finished. */
  INCONCLUSIVE,
  /** Its findings never replayed, and enough fuzzing has not shown it again. */
  LAPSED,
  FIXED;

  public boolean isFailing() {
    return this == NEW || this == REGRESSED || this == STILL_FAILING;
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
