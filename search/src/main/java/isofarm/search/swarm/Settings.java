package isofarm.search.swarm;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The value of every swarm parameter in one round. */
public final class Settings {
  private final int[] values;

  Settings(int[] values) {
    this.values = values;
  }

  /**
   * Returns the settings in which a parameter that {@code valuesByName} lacks has its first level.
   */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Settings fromMap(Map<String, Integer> valuesByName) {
    return new Settings(
        Parameter.ALL.stream()
            .mapToInt(
                parameter -> valuesByName.getOrDefault(parameter.toString(), parameter.getValue(0)))
            .toArray());
  }

  @JsonValue
  public Map<String, Integer> toMap() {
    Map<String, Integer> valuesByName = new LinkedHashMap<>();
    Parameter.ALL.forEach(parameter -> valuesByName.put(parameter.toString(), getValue(parameter)));
    return valuesByName;
  }

  /** Returns a copy in which each of {@code parameters} has its first level. */
  public Settings withFirstLevels(List<Parameter> parameters) {
    int[] newValues = values.clone();
    parameters.forEach(parameter -> newValues[parameter.ordinal()] = parameter.getValue(0));
    return new Settings(newValues);
  }

  public Settings withValue(Parameter parameter, int value) {
    int[] newValues = values.clone();
    newValues[parameter.ordinal()] = value;
    return new Settings(newValues);
  }

  /** Returns the highest level that the value of {@code parameter} reaches. */
  public int getLevel(Parameter parameter) {
    int level = parameter.countLevels() - 1;
    while (level > 0 && parameter.getValue(level) > getValue(parameter)) {
      level--;
    }
    return level;
  }

  public int getValue(Parameter parameter) {
    return values[parameter.ordinal()];
  }

  /** Returns whether the round would weaken what the reads of other rounds prove about its keys. */
  public boolean needsOwnKeys() {
    return isEnabled(Parameter.EQUAL_VALUES)
        || isEnabled(Parameter.EMPTY_VALUES)
        || isEnabled(Parameter.MIXED_WRITES)
        || isEnabled(Parameter.WEAKER_LEVELS)
        || needsKnownRows();
  }

  /** Returns whether the round needs new registers that are preloaded with short, unique values. */
  public boolean needsKnownRows() {
    return isEnabled(Parameter.RANGE_DELETES) || isEnabled(Parameter.CONDITIONAL_PUTS);
  }

  public boolean isEnabled(Parameter parameter) {
    return getValue(parameter) > 0;
  }
}
