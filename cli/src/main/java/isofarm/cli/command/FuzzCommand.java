package isofarm.cli.command;

import isofarm.cli.ExitCodes;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.DurableFiles;
import isofarm.config.InvalidInputException;
import isofarm.config.Json;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.InputFiles;
import isofarm.history.format.ScheduleFormat;
import isofarm.scheduler.search.RunParameters;
import isofarm.scheduler.search.RunResult;
import isofarm.scheduler.search.RunStatistics;
import isofarm.scheduler.search.SearchGuide;
import isofarm.scheduler.search.SeedRunner;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm fuzz}: one run in one process. */
@Command(
    description = {
      "Execute and check one run, without a cluster.",
      "Writes schedule.jsonl, history.jsonl, run.json and a finding for each signature."
    })
public final class FuzzCommand implements Callable<Integer> {
  /** Below this commit rate a run without an anomaly is inconclusive. */
  private static final double MINIMUM_COMMIT_RATE = 0.05;

  /** The content of run.json. */
  private record RunFile(
      long seed, RunParameters parameters, String build, RunStatistics statistics) {}

  @Parameters(paramLabel = "CAMPAIGN", description = "The campaign file.")
  private Path campaignFile = Path.of("");

  @Option(names = "--seed", paramLabel = "S", required = true, description = "The run's seed.")
  private long seed;

  @Option(names = "--out", paramLabel = "DIR", required = true, description = "Output directory.")
  private Path outputDirectory = Path.of("");

  @Option(names = "--operations", paramLabel = "N", description = "The length of the run.")
  private @Nullable Integer operationCount;

  @Option(
      names = "--parameters",
      paramLabel = "FILE",
      description = "Use the run parameters stored in a case file or a run.json.")
  private @Nullable Path parametersFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Campaign campaign = CampaignFile.readCampaign(campaignFile);
    if (!campaign.search().clientCommand().isEmpty()) {
      throw new InvalidInputException(
          campaignFile + ": fuzz generates its own workload; use run for an external client");
    }
    RunParameters parameters = chooseParameters(campaign);
    Files.createDirectories(outputDirectory);
    Path workDirectory = Files.createTempDirectory("isofarm-fuzz");
    try (Target target = Targets.openTarget(campaign.target(), workDirectory);
        Instance instance = target.startInstance()) {
      String build = instance.getInfo().build();
      FindingWriter findings =
          new FindingWriter(
              new RunOrigin(
                  seed,
                  Json.MAPPER.valueToTree(parameters),
                  build,
                  campaign.target(),
                  campaign.isolation(),
                  campaign.model()),
              outputDirectory);
      RunResult result =
          SeedRunner.runSeed(instance, target.getStartTime(), campaign, seed, parameters, findings);
      writeRun(result, new RunFile(seed, parameters, build, result.statistics()));
      return reportResult(result);
    } finally {
      Files.deleteIfExists(workDirectory);
    }
  }

  private RunParameters chooseParameters(Campaign campaign) {
    RunParameters parameters =
        parametersFile == null
            ? new SearchGuide(campaign).chooseParameters(seed)
            : readParameters(parametersFile);
    if (operationCount == null) {
      return parameters;
    }
    if (operationCount < 1) {
      throw new InvalidInputException("--operations must be at least 1, got " + operationCount);
    }
    return parameters.withLength(operationCount, campaign.duration());
  }

  private static RunParameters readParameters(Path file) {
    return InputFiles.readFile(
        file,
        () -> {
          var stored = Json.MAPPER.readTree(Files.readAllBytes(file)).path("parameters");
          if (stored.isEmpty()) {
            throw new InvalidInputException(
                "expected an object with run parameters under 'parameters'");
          }
          return Json.MAPPER.treeToValue(stored, RunParameters.class);
        });
  }

  private void writeRun(RunResult result, RunFile runFile) throws IOException {
    ScheduleFormat.writeSchedule(outputDirectory.resolve("schedule.jsonl"), result.steps());
    ScheduleFormat.writeHistory(outputDirectory.resolve("history.jsonl"), result.steps());
    DurableFiles.writeAtomically(
        outputDirectory.resolve("run.json"),
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(runFile));
  }

  private int reportResult(RunResult result) {
    RunStatistics statistics = result.statistics();
    System.out.printf(
        "seed %d: %,d statements, %,d transactions, %,d committed, %,d sightings%n",
        seed,
        statistics.statementCount(),
        statistics.transactionCount(),
        statistics.committedCount(),
        result.sightingCount());
    boolean hasFewCommits = statistics.computeCommitRate() < MINIMUM_COMMIT_RATE;
    if (result.failure() != null) {
      System.err.println("isofarm: " + result.failure().cause());
      System.err.print(result.failure().log().indent(2));
    } else if (hasFewCommits) {
      System.err.printf(
          "isofarm: under %.0f%% of the transactions committed%n", 100 * MINIMUM_COMMIT_RATE);
    }
    if (result.sightingCount() > 0) {
      return ExitCodes.ANOMALY;
    }
    return result.failure() != null || hasFewCommits
        ? ExitCodes.INCONCLUSIVE
        : ExitCodes.NO_ANOMALY;
  }
}
