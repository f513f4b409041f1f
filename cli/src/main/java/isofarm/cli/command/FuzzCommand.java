package isofarm.cli.command;

import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.execution.doctor.Preflight;
import isofarm.history.run.RunParameters;
import isofarm.history.step.SandboxSteps;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.target.CpuAffinity;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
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

  @Parameters(paramLabel = "CAMPAIGN", description = "The campaign file.")
  private Path campaignFile = Path.of("");

  @Option(names = "--seed", paramLabel = "S", required = true, description = "The run's seed.")
  private long seed;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      converter = OutputDirectory.class,
      description = "Output directory.")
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
    Campaign campaign = CampaignOptions.readSearchCampaign(campaignFile);

    campaign = campaign.withTarget(campaign.target().drawSettings(seed));
    RunParameters parameters = chooseParameters(campaign);
    Files.createDirectories(outputDirectory);
    CpuAffinity.shareCoresWithTarget(
        campaign.target(), parameters.races().countCores(campaign.target()));
    try (Target target = Targets.openTemporaryTarget(campaign.target())) {
      try (Instance instance = target.startInstance(SandboxSteps.deriveSeed(seed))) {
        campaign = Preflight.checkInstance(instance, campaign);
      }
      return executeRun(target, campaign, parameters);
    }
  }

  private int executeRun(Target target, Campaign campaign, RunParameters parameters)
      throws IOException, InterruptedException {
    try (Instance instance = target.startInstance(SandboxSteps.deriveSeed(seed))) {
      RunOutput output =
          new RunOutput(outputDirectory, campaign, seed, parameters, instance.getInfo().build());
      FindingWriter findings = output.createFindingWriter();
      return output.reportRun(
          SeedRunner.runSeed(
              instance,
              target.getStartTime(),
              campaign,
              seed,
              selectLimits(campaign, parameters),
              findings),
          instance.getTraceHash());
    }
  }

  /** A time limit would make the trace of a sandboxed run depend on the host's speed. */
  private static RunParameters selectLimits(Campaign campaign, RunParameters parameters) {
    return campaign.target().usesSandbox()
        ? parameters.withLength(parameters.operationCount(), ChronoUnit.YEARS.getDuration())
        : parameters;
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
          RunParameters parameters = Json.MAPPER.treeToValue(stored, RunParameters.class);
          if (parameters.format() != RunParameters.FORMAT) {
            throw new InvalidInputException(
                "the run parameters have generator format %d, but this version has format %d and generates other statements from the same seed; use 'isofarm replay' on the case, or the version that wrote the file"
                    .formatted(parameters.format(), RunParameters.FORMAT));
          }
          return parameters;
        });
  }
}
