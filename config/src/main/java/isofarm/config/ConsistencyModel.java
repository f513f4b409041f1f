package isofarm.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** A model that a history is checked against. */
public enum ConsistencyModel {
  READ_COMMITTED,
  REPEATABLE_READ,
  SNAPSHOT_ISOLATION,
  SERIALIZABLE,
  STRONG_SESSION_SNAPSHOT_ISOLATION,
  STRONG_SESSION_SERIALIZABLE,
  STRONG_SNAPSHOT_ISOLATION,
  STRICT_SERIALIZABLE;

  @JsonCreator
  public static ConsistencyModel parseName(String name) {
    return EnumNames.parseName(ConsistencyModel.class, "model", name);
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
