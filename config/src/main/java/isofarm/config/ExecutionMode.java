package isofarm.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** A value of the campaign key {@code execution}. */
public enum ExecutionMode {
  /** Each run has its own mode, if the set-up check finds the target deterministic. */
  AUTO,
  SANDBOX,
  NATIVE;

  @JsonCreator
  public static ExecutionMode parseName(String name) {
    return EnumNames.parseName(ExecutionMode.class, "execution", name);
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
