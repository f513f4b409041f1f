package isofarm.scheduler.search.swarm;

/** The level of every swarm parameter in one round. */
public final class Settings {
  private final byte[] levels;

  Settings(byte[] levels) {
    this.levels = levels;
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
