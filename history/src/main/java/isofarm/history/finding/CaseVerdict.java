package isofarm.history.finding;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** The result of replaying an earlier case on a new build. */
public enum CaseVerdict {
  /** The stored schedule or a neighbor fails. */
  STILL_FAILING,
  /** Absent on the new build, and reproduced on the control. */
  FIXED,
  /** Absent on the new build; no control confirmed it in this campaign. */
  ABSENT,
  /** The build was unusable or failed otherwise, or the control did not reproduce the case. */
  INCONCLUSIVE;

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
