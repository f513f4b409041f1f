package isofarm.config;

import isofarm.base.InvalidInputException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads the {@code target} section of a campaign file. */
final class TargetSection {

  static final List<String> KEYS =
      List.of(
          "protocol",
          "nodes",
          "cores",
          "command",
          "env",
          "bin_dir",
          "settings",
          "driver",
          "url",
          "statements",
          "abort_errors",
          "start_timeout",
          "statement_timeout",
          "stop_timeout",
          "max_instances",
          "limits",
          "bundle");

  private TargetSection() {}

  static TargetSpec readTarget(
      YamlSection section,
      Path fileDirectory,
      List<FaultType> faults,
      FaultTolerance faultTolerance) {
    Optional<Path> bundle =
        section.findValue("bundle", text -> resolveExistingPath(fileDirectory, text));
    Path directory = bundle.filter(Files::isDirectory).orElse(fileDirectory);
    Protocol protocol = section.findValue("protocol", Protocol::parseName).orElse(Protocol.RESP);
    Map<String, List<String>> alternatives = new TreeMap<>(section.readListMap("settings"));
    Map<String, String> settings = new TreeMap<>();
    alternatives.forEach((name, values) -> settings.put(name, values.get(0)));
    alternatives.values().removeIf(values -> values.size() == 1);
    TargetSpec target =
        new TargetSpec(
            protocol,
            section.readList("command", word -> relocatePath(word, fileDirectory, directory)),
            directory.toString(),
            section.readMap("env"),
            section
                .findValue("bin_dir", word -> relocatePath(word, fileDirectory, directory))
                .orElse(null),
            settings,
            section
                .findValue("start_timeout", ScalarParsers::parseTimeout)
                .orElse(TargetSpec.DEFAULT_START_TIMEOUT),
            section
                .findValue("statement_timeout", ScalarParsers::parseTimeout)
                .orElse(TargetSpec.DEFAULT_STATEMENT_TIMEOUT),
            section
                .findValue("stop_timeout", ScalarParsers::parseTimeout)
                .orElse(TargetSpec.DEFAULT_STOP_TIMEOUT),
            section.findValue("max_instances", ScalarParsers::parseCount).orElse(null),
            bundle.map(Path::toString).orElse(null),
            section.findValue("nodes", ScalarParsers::parseCount).orElse(1),
            section.findValue("cores", ScalarParsers::parseCount).orElse(null),
            faults,
            JdbcSection.readJdbcSpec(
                section, protocol, word -> relocatePath(word, fileDirectory, directory)),
            readLimits(section),
            faultTolerance,
            alternatives,
            null,
            List.of());
    validateTarget(section, target);
    PlaceholderRules.checkTarget(section, target);
    SettingRules.checkSettings(section, target);
    return target;
  }

  private static Map<Limit, Long> readLimits(YamlSection target) {
    if (!target.hasKey("limits")) {
      return Map.of();
    }
    YamlSection section = target.requireSection("limits", Limit.KEYS);
    Map<Limit, Long> limits = new EnumMap<>(Limit.class);
    for (Limit limit : Limit.values()) {
      section
          .findValue(limit.toString(), limit::parseValue)
          .ifPresent(value -> limits.put(limit, value));
    }
    return limits;
  }

  private static void validateTarget(YamlSection section, TargetSpec target) {
    if (target.protocol() != Protocol.RESP) {
      if (target.protocol().isSql() && !target.command().isEmpty()) {
        throw section.describeKeyError(
            "command", "protocol " + target.protocol() + " takes bin_dir instead of command");
      }
      return;
    }
    if (target.command().isEmpty()) {
      throw section.describeKeyError("command", "required, as in [./server, --port, \"{port}\"]");
    }
    if (Stream.concat(target.command().stream(), target.env().values().stream())
        .noneMatch(word -> word.contains("{port}"))) {
      throw section.describeKeyError(
          "command",
          "neither command nor env contains \"{port}\", so the target cannot learn its port");
    }
    if (target.binDir() != null) {
      throw section.describeKeyError("bin_dir", "applies only to SQL protocols");
    }
  }

  private static Path resolveExistingPath(Path directory, String text) {
    Path path = directory.resolve(text).normalize();
    if (!Files.exists(path)) {
      throw new InvalidInputException("no such file or directory: " + path);
    }
    return path;
  }

  /**
   * Rewrites a path that is relative to the campaign file and lies inside the bundle as a path
   * relative to the bundle, which is the working directory on every worker.
   */
  private static String relocatePath(String word, Path fileDirectory, Path workingDirectory) {
    if (workingDirectory.equals(fileDirectory) || word.indexOf('\0') >= 0) {
      return word;
    }
    Path path = fileDirectory.resolve(word).normalize();
    boolean isInBundle =
        word.contains("/") && path.startsWith(workingDirectory) && Files.exists(path);
    return isInBundle ? "./" + workingDirectory.relativize(path) : word;
  }
}
