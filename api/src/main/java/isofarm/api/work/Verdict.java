package isofarm.api.work;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** The result of replaying one schedule on one build. */
public enum Verdict {
  REPRODUCED,
  ABSENT,
  OTHER_FAILURE,
  UNUSABLE;

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
