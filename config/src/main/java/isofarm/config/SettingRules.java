package isofarm.config;

import java.util.List;

/** Checks {@code target.settings}. A value without an effect would go untested unnoticed. */
final class SettingRules {
  /** A worker initializes and keeps a data directory for each, which has 200 MB on MySQL. */
  private static final int MAX_SQL_COMBINATION_COUNT = 64;

  private static final String PLACEHOLDER_START = "{setting:";

  private SettingRules() {}

  static void checkSettings(YamlSection section, TargetSpec target) {
    for (String word : target.substituteSettings()) {
      if (word.contains(PLACEHOLDER_START)) {
        throw section.describeKeyError(
            "command",
            "target.settings has no value for "
                + word.replaceFirst("(?s).*(\\{setting:[^}]*}?).*", "$1"));
      }
    }
    if (target.env().values().stream().anyMatch(value -> value.contains(PLACEHOLDER_START))) {
      throw section.describeKeyError(
          "env",
          "{setting:NAME} applies only to command, which can start with [env, \"VARIABLE={setting:NAME}\"]");
    }
    for (String name : target.settings().keySet()) {
      if (target.protocol() == Protocol.RESP && !target.hasPlaceholder(name)) {
        throw section.describeKeyError(
            "settings", "command does not contain " + TargetSpec.formatPlaceholder(name));
      }
    }
    target
        .alternatives()
        .forEach(
            (name, values) -> {
              if (values.stream().anyMatch(value -> Secrets.hasCredential(name, value))) {
                throw section.describeKeyError(
                    "settings",
                    "cases store the alternatives of "
                        + name
                        + ", so write its credentials as {secret:NAME}");
              }
            });
    double combinationCount =
        target.alternatives().values().stream()
            .mapToDouble(List::size)
            .reduce(1, (product, size) -> product * size);
    if (target.protocol().isSql() && combinationCount > MAX_SQL_COMBINATION_COUNT) {
      throw section.describeKeyError(
          "settings",
          "expected at most %d combinations of values for protocol %s, got %.0f"
              .formatted(MAX_SQL_COMBINATION_COUNT, target.protocol(), combinationCount));
    }
  }
}
