package isofarm.benchmarks.faultbugs;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.benchmarks.Benchmarks;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A persistent stand-in engine with {@code bugs} on, under every fault that applies to it. */
record FaultBuild(EngineKind engine, List<Bug> bugs) {
  /** Returns the bugs of the selected engines that have one of {@code names} as name or part. */
  static List<Bug> parseBugs(List<String> names, Predicate<EngineKind> isSelected) {
    List<Bug> bugs = new ArrayList<>();
    for (String name : names) {
      List<Bug> matches =
          Stream.of(Bug.values())
              .filter(bug -> isSelected.test(bug.getEngine()))
              .filter(
                  bug ->
                      name.equals(bug.getOptionName())
                          || name.equals(bug.isReserved() ? "reserved" : "development"))
              .toList();
      if (!bugs.addAll(matches)) {
        throw new InvalidInputException("'" + name + "' is not a bug of the engine under test");
      }
    }
    return bugs;
  }

  Campaign createCampaign(Path directory) throws IOException {
    return CampaignFile.readCampaign(writeCampaign(directory));
  }

  private Path writeCampaign(Path directory) throws IOException {
    boolean isReplicated = engine == EngineKind.REPLICATED;
    List<String> command = new ArrayList<>(List.of(Benchmarks.getLauncher().toString(), "standin"));
    Collections.addAll(
        command, "--port={port}", "--data-dir={data_dir}", "--engine=" + engine.getOptionName());
    if (isReplicated) {
      Collections.addAll(
          command, "--node={node}", "--peer-port={port:peer}", "--peers={proxies:peer}");
    }
    bugs.forEach(bug -> command.add("--bug=" + bug.getOptionName()));
    Map<String, ?> campaign =
        Map.of(
            "target",
            Map.of("nodes", isReplicated ? 3 : 1, "command", command),
            "isolation",
            "serializable",
            "model",
            "strict-serializable",
            "faults",
            isReplicated ? List.of("kill", "pause", "partition") : List.of("kill"));
    return Files.write(
        Files.createDirectories(directory).resolve("campaign.yaml"),
        Json.MAPPER.writeValueAsBytes(campaign));
  }

  /**
   * Runs {@code isofarm run} in {@code directory} until {@code duration} has passed or its report
   * satisfies {@code isComplete}, and returns that report.
   */
  JsonNode runCampaign(
      Path directory, Duration duration, List<String> runArguments, Predicate<JsonNode> isComplete)
      throws IOException, InterruptedException {
    Path reportFile = directory.resolve("out/report.json");
    List<String> command =
        new ArrayList<>(
            List.of(
                Benchmarks.getLauncher().toString(),
                "run",
                writeCampaign(directory).toString(),
                "--duration=" + duration.toSeconds() + "s",
                "--out=" + reportFile.getParent()));
    command.addAll(runArguments);
    Process run =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("run.log").toFile())
            .start();
    try {
      while (true) {
        boolean hasExited = run.waitFor(1, TimeUnit.SECONDS);
        if (hasExited || Files.exists(reportFile)) {
          JsonNode report = Json.MAPPER.readTree(reportFile.toFile());
          if (hasExited
              || isComplete.test(report)
              || report.path("elapsed_seconds").asDouble() >= duration.toSeconds()) {
            return report;
          }
        }
      }
    } finally {
      run.destroy();
      run.waitFor();
    }
  }
}
