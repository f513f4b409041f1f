package isofarm.yardstick;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one campaign at a time, because each uses every core that the process may use. */
@Command(
    name = "run",
    description = "Run isofarm on builds, append to OUT/scores.jsonl, and print its summary.")
final class RunCommand implements Callable<Integer> {
  @Option(names = "--isofarm", description = "The launcher to score (default: isofarm on PATH).")
  private Path launcher = Path.of("isofarm");

  @Option(names = "--out", description = "The output directory (default: ${DEFAULT-VALUE}).")
  private Path outputDirectory = Path.of("isofarm-out", "yardstick");

  @Option(names = "--runs", description = "The campaigns on each build (default: 1).")
  private int runCount = 1;

  @Option(names = "--no-baseline", description = "Do not add the clean build of each engine.")
  private boolean omitsBaseline;

  @Parameters(
      paramLabel = "BUILD",
      arity = "1..*",
      description = "A listed build, or bugs joined by +.")
  private List<Build> builds = new ArrayList<>();

  @Mixin private CampaignOptions campaignOptions = new CampaignOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
    Path scoreFile = Files.createDirectories(outputDirectory).resolve("scores.jsonl");
    for (int run = 0; run < runCount; run++) {
      for (Build build : listBuildsWithBaselines()) {
        String line = Score.MAPPER.writeValueAsString(scoreBuild(build)) + "\n";
        Files.writeString(scoreFile, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      }
    }
    System.out.print(new Summary(Score.readScores(List.of(scoreFile))).formatTable());
    return 0;
  }

  private List<Build> listBuildsWithBaselines() {
    List<String> engines = builds.stream().map(Build::engine).toList();
    Stream<Build> baselines =
        Catalog.listCleanBuilds().stream()
            .filter(clean -> !omitsBaseline && engines.contains(clean.engine()));
    return Stream.concat(baselines, builds.stream()).distinct().toList();
  }

  private Score scoreBuild(Build build)
      throws IOException, InterruptedException, ExecutionException {
    Path directory =
        Files.createTempDirectory(outputDirectory, build.name().split("\\+", 2)[0] + ".");
    System.err.println("Running " + build.name() + " in " + directory);
    Path campaignFile =
        Files.writeString(
            directory.resolve("campaign.yaml"), campaignOptions.formatCampaign(build));
    JsonNode report = new Isofarm(launcher).runCampaign(campaignFile, directory.resolve("report"));
    ExecutorService executor =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
    try {
      var futures = new ArrayList<Future<Score.Group>>();
      for (JsonNode group : report.required("groups")) {
        if (!group.required("case_ids").isEmpty()) {
          futures.add(executor.submit(() -> scoreGroup(build, directory, report, group)));
        }
      }
      var groups = new ArrayList<Score.Group>();
      for (Future<Score.Group> future : futures) {
        groups.add(future.get());
      }
      return Score.scoreReport(build, report, groups);
    } finally {
      executor.shutdownNow();
    }
  }

  private Score.Group scoreGroup(Build build, Path directory, JsonNode report, JsonNode group)
      throws IOException, InterruptedException {
    Path caseFile =
        directory
            .resolve("report")
            .resolve(Score.findBestCase(report, group).required("file").asText());
    Path replayDirectory = Files.createDirectories(directory.resolve("attribution"));
    Attribution.Replayer replayer =
        new CaseReplayer(
            new Isofarm(launcher),
            campaignOptions,
            build.engine(),
            caseFile,
            group.required("anomaly").asText().equals("crash"),
            replayDirectory);
    return Score.Group.readGroup(
        report, group, Attribution.attributeCase(build.bugNames(), replayer));
  }
}
