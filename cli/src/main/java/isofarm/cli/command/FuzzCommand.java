package isofarm.cli.command;

import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.cli.ExitCodes;
import isofarm.config.Campaign;
import isofarm.config.ExecutionRules;
import isofarm.config.TargetSpec;
import isofarm.execution.doctor.Preflight;
import isofarm.history.run.RunMode;
import isofarm.history.run.RunParameters;
import isofarm.history.step.SandboxSteps;
import isofarm.search.ModeSelector;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.target.CpuAffinity;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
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
  private static final int MAX_ATTEMPT_COUNT = 4;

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

  private final List<FindingWriter> writers = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Campaign campaign = CampaignOptions.readSearchCampaign(campaignFile);

    campaign = campaign.withTarget(campaign.target().drawSettings(seed));
    RunParameters parameters = chooseParameters(campaign);
    Files.createDirectories(outputDirectory);
    CpuAffinity.shareCoresWithTarget(
        parameters.mode().selectExecution(campaign.target()),
        parameters.races().countCores(campaign.target()));
    try (Target target = Targets.openTemporaryTarget(campaign.target())) {
      Campaign checked = checkSetup(target, campaign);
      int exitCode =
          new ModeSelector(target, campaign)
              .executeRun(
                  parameters, () -> false, selected -> executeRun(target, checked, selected));
      // An attempt that ended with an error of the sandbox keeps its findings.
      return writers.stream().anyMatch(FindingWriter::hasFindings) ? ExitCodes.ANOMALY : exitCode;
    }
  }

  private static boolean hasInstanceLimit(Campaign campaign) {
    return campaign.target().maxInstances() != null;
  }

  private Campaign checkSetup(Target target, Campaign campaign) throws InterruptedException {
    try (Instance instance =
        target.startInstance(
            SandboxSteps.deriveSeed(
                seed, /* hasPreemptions= */ false, hasInstanceLimit(campaign)))) {
      return Preflight.checkInstance(instance, campaign);
    }
  }

  private int executeRun(Target opened, Campaign campaign, RunParameters parameters)
      throws InterruptedException {
    TargetSpec spec = parameters.mode().selectExecution(campaign.target());
    Target target = opened.withSettingsOf(spec);
    for (int attempt = 1; ; attempt++) {
      try (Instance instance =
          target.startInstance(parameters.deriveSandboxSeed(seed, hasInstanceLimit(campaign)))) {
        RunOutput output =
            new RunOutput(
                outputDirectory,
                campaign.withTarget(spec),
                seed,
                parameters,
                instance.getInfo().build());
        FindingWriter findings = output.createFindingWriter();
        writers.add(findings);
        var result =
            SeedRunner.runSeed(
                instance,
                target.getStartTime(),
                campaign,
                seed,
                selectLimits(parameters),
                findings);
        // The next instance knows the yield points that this one has learned, and can be exact.
        boolean hasLearnedPoint = instance.getSeed().isPresent() && instance.getTraceHash() == null;
        if (!hasLearnedPoint || findings.hasFindings() || attempt == MAX_ATTEMPT_COUNT) {
          return output.reportRun(result, instance.getTraceHash());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** A time limit would make the trace of a sandboxed run depend on the host's speed. */
  private static RunParameters selectLimits(RunParameters parameters) {
    return parameters.mode() == RunMode.SANDBOX
        ? parameters.withLength(parameters.operationCount(), ChronoUnit.YEARS.getDuration())
        : parameters;
  }

  private RunParameters chooseParameters(Campaign campaign) {
    RunParameters parameters =
        parametersFile == null
            ? new SearchGuide(campaign)
                .chooseParameters(seed, List.of(), ExecutionRules.permitsSandbox(campaign))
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
