package isofarm.history.finding;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** How reliable and how strong a finding or a case is. */
public enum Label {
  CONFIRMED,
  FLAKY,
  WITNESSED;

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
