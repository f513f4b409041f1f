package isofarm.config;

/** Reads a Boolean server setting on which the promised model of a SQL target depends. */
@FunctionalInterface
public interface SettingReader {
  /** Reads {@code target.settings}, which omits the server's defaults. */
  SettingReader DECLARED =
      (target, name) ->
          target.settings().entrySet().stream()
              .anyMatch(
                  setting ->
                      setting.getKey().replace('-', '_').equalsIgnoreCase(name)
                          && setting.getValue().matches("(?i)on|true|1"));

  boolean isSettingEnabled(TargetSpec target, String name);
}
