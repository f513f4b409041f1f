package isofarm.search.swarm;

import java.util.List;

/** The level of every swarm parameter in one round. */
public final class Settings {
  private final byte[] levels;

  Settings(byte[] levels) {
    this.levels = levels;
  }

  /** Returns a copy in which each of {@code parameters} has its first level. */
  public Settings withFirstLevels(List<Parameter> parameters) {
    byte[] newLevels = levels.clone();
    parameters.forEach(parameter -> newLevels[parameter.ordinal()] = 0);
    return new Settings(newLevels);
  }

  /** Returns a copy in which {@code parameter} has the level with {@code value}. */
  Settings withValue(Parameter parameter, int value) {
    byte[] newLevels = levels.clone();
    byte level = 0;
    while (parameter.getValue(level) != value) {
      level++;
    }
    newLevels[parameter.ordinal()] = level;
    return new Settings(newLevels);
  }

  public int getLevel(Parameter parameter) {
    return levels[parameter.ordinal()];
  }

  public int getValue(Parameter parameter) {
    return parameter.getValue(getLevel(parameter));
  }

  public boolean isEnabled(Parameter parameter) {
    return getValue(parameter) > 0;
  }
}
