package isofarm.benchmarks.shrinker;

import static java.util.stream.Collectors.joining;

import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.standin.StandinCommand;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One configuration of the stand-in. {@code noise} holds its noise options. */
record StandinBuild(EngineKind engine, List<Bug> bugs, List<String> noise) {

  static StandinBuild forBugs(Bug... bugs) {
    return new StandinBuild(bugs[0].getEngine(), List.of(bugs), List.of());
  }

  static Bug parseBug(String optionName) {
    return Arrays.stream(Bug.values())
        .filter(bug -> bug.getOptionName().equals(optionName))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("unknown bug '" + optionName + "'"));
  }

  StandinBuild withNoise(String... options) {
    return new StandinBuild(engine, bugs, List.of(options));
  }

  List<String> buildCommand() {
    List<String> arguments = new ArrayList<>(List.of("--engine", engine.getOptionName()));
    if (!bugs.isEmpty()) {
      arguments.addAll(
          List.of("--bug", bugs.stream().map(Bug::getOptionName).collect(joining(","))));
    }
    arguments.addAll(noise);
    return StandinCommand.build(arguments.toArray(String[]::new));
  }

  Campaign createCampaign() {
    String level = engine.getStrongestLevel().getProtocolName();
    return Campaign.forTarget(
        "benchmark",
        TargetSpec.forCommand(buildCommand()),
        IsolationLevel.parseName(level),
        ConsistencyModel.parseName(level));
  }

  /** Writes the campaign file of this build into {@code directory}, and returns it. */
  Path writeCampaign(Path directory) throws IOException {
    return writeCampaign(directory, Map.of());
  }

  Path writeCampaign(Path directory, Map<String, String> furtherSettings) throws IOException {
    Map<String, Object> settings = new HashMap<>(furtherSettings);
    settings.put("target", Map.of("command", buildCommand()));
    settings.put("isolation", engine.getStrongestLevel().getProtocolName());
    return Files.write(directory.resolve("campaign.yaml"), Json.MAPPER.writeValueAsBytes(settings));
  }

  Finding createFinding(long seed, Counterexample counterexample) {
    return Findings.createFinding(createCampaign(), seed, counterexample);
  }
}
