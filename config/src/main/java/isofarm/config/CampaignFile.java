package isofarm.config;

import static java.util.Objects.requireNonNull;

import isofarm.base.Durations;
import isofarm.base.InvalidInputException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Reads a campaign file. */
public final class CampaignFile {
  private static final List<String> KEYS =
      List.of(
          "name",
          "target",
          "isolation",
          "model",
          "faults",
          "max_faulty_nodes",
          "rejoin",
          "execution",
          "baseline",
          "sessions",
          "duration",
          "core_time",
          "seeds",
          "priority",
          "drain_timeout",
          "deadline",
          "strategy",
          "race_share",
          "operations",
          "disabled_features",
          "client_command",
          "webhook");

  private CampaignFile() {}

  /**
   * Returns the campaign, or throws {@link InvalidInputException} with the file, line and cause.
   */
  public static Campaign readCampaign(Path file) {
    return readCampaign(file, SettingReader.DECLARED);
  }

  /** Reads a campaign whose default model may depend on {@code settings}. */
  public static Campaign readCampaign(Path file, SettingReader settings) {
    return readCampaign(file, settings, ZonedDateTime.now(ZoneId.systemDefault()));
  }

  static Campaign readCampaign(Path file, SettingReader settings, ZonedDateTime now) {
    YamlSection root = YamlSection.readFile(file, KEYS);
    Path directory = getDirectory(file);
    TargetSpec target =
        TargetSection.readTarget(
                root.requireSection("target", TargetSection.KEYS),
                directory,
                root.readList("faults", FaultType::parseName),
                FaultTolerance.readTolerance(root))
            .withExecution(ExecutionRules.readMode(root));

    PlaceholderRules.checkFaults(root, target);
    ExecutionRules.checkCampaign(root, target, readSearchSettings(root));
    IsolationLevel isolation = root.requireValue("isolation", IsolationLevel::parseName);
    Optional<Instant> deadline =
        root.findValue("deadline", text -> ScalarParsers.parseDeadline(text, now));
    Duration defaultDuration =
        deadline
            .map(time -> Duration.between(now.toInstant(), time))
            .filter(remaining -> !remaining.isNegative())
            .orElse(Campaign.DEFAULT_DURATION);
    Optional<Duration> coreTime = root.findValue("core_time", Durations::parseDuration);
    Optional<Integer> seedCount = root.findValue("seeds", ScalarParsers::parseCount);
    if (coreTime.isPresent() && seedCount.isPresent()) {
      throw root.describeKeyError("seeds", "expected either seeds or core_time, but both are set");
    }
    Optional<ConsistencyModel> declaredModel = root.findValue("model", ConsistencyModel::parseName);
    ConsistencyModel model =
        declaredModel.orElseGet(() -> PromisedModels.getPromisedModel(target, isolation, settings));
    return new Campaign(
        root.findValue("name", ScalarParsers::parseCampaignName)
            .orElse(String.valueOf(file.getFileName()).replaceFirst("(?<=.)\\.[^.]*$", "")),
        target,
        isolation,
        model,
        readSearchSettings(root)
            .withDisabledFeatures(
                declaredModel.isPresent()
                    ? List.of()
                    : PromisedModels.listExemptFeatures(target, model)),
        root.findValue("duration", Durations::parseDuration).orElse(defaultDuration),
        root.findValue("drain_timeout", Durations::parseDuration)
            .orElse(Campaign.DEFAULT_DRAIN_TIMEOUT),
        deadline.orElse(null),
        root.findValue("webhook", Campaign::parseWebhook).orElse(null),
        root.findValue("baseline", text -> readBaseline(directory.resolve(text), target))
            .orElse(null),
        coreTime.orElse(null),
        seedCount.orElse(null),
        root.findValue("priority", ScalarParsers::parsePriority).orElse(Campaign.DEFAULT_PRIORITY));
  }

  /** Returns the file that the key {@code baseline} of {@code file} names. */
  public static Optional<Path> findBaselineFile(Path file) {
    return YamlSection.readFile(file, KEYS).findValue("baseline", getDirectory(file)::resolve);
  }

  /**
   * Reads only the target of {@code file}. It replays the schedules of {@code target}, with their
   * faults.
   */
  public static TargetSpec readBaseline(Path file, TargetSpec target) {
    YamlSection root = YamlSection.readFile(file, KEYS);
    TargetSpec baseline =
        TargetSection.readTarget(
                root.requireSection("target", TargetSection.KEYS),
                getDirectory(file),
                target.faults(),
                target.faultTolerance())
            .withExecution(target.execution());
    PlaceholderRules.checkFaults(root, baseline);
    if (baseline.nodes() != target.nodes()) {
      throw root.describeKeyError(
          "target",
          "the baseline has "
              + baseline.nodes()
              + " nodes, but the campaign's target has "
              + target.nodes());
    }
    return baseline;
  }

  private static Path getDirectory(Path file) {
    return requireNonNull(file.toAbsolutePath().normalize().getParent());
  }

  private static SearchSettings readSearchSettings(YamlSection root) {
    SearchSettings defaults = SearchSettings.DEFAULT;
    return new SearchSettings(
        root.findValue("sessions", SessionRange::parseRange).orElse(defaults.sessions()),
        root.findValue("strategy", text -> text.toLowerCase(Locale.ROOT).replace('_', '-'))
            .orElse(defaults.strategy()),
        root.findValue("race_share", ScalarParsers::parseShare).orElse(defaults.raceShare()),
        root.findValue("operations", ScalarParsers::parseCount).orElse(null),
        root.readList("disabled_features", ScalarParsers::parseFeature),
        root.readList("client_command", word -> word));
  }
}
