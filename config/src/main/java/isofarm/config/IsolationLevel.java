package isofarm.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** The level that transactions request. */
public enum IsolationLevel {
  READ_COMMITTED,
  REPEATABLE_READ,
  SNAPSHOT_ISOLATION,
  SERIALIZABLE;

  @JsonCreator
  public static IsolationLevel parseName(String name) {
    return EnumNames.parseName(IsolationLevel.class, "isolation level", name);
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
