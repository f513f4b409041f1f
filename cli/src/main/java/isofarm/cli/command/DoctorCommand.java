package isofarm.cli.command;

import isofarm.base.Json;
import isofarm.cli.ExitCodes;
import isofarm.config.Campaign;
import isofarm.config.ExecutionMode;
import isofarm.config.ExecutionRules;
import isofarm.config.FaultType;
import isofarm.execution.doctor.Diagnosis;
import isofarm.execution.doctor.Doctor;
import isofarm.history.run.RunMode;
import isofarm.report.table.ControlCharacters;
import isofarm.search.SandboxCheck;
import isofarm.target.CpuAffinity;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm doctor}: examines the target of a campaign. */
@Command(description = "Check a campaign's target against the protocol, and measure it.")
public final class DoctorCommand implements Callable<Integer> {
  /** A tenth of the rate of the slowest SQL server that has an adapter. */
  private static final double SLOW_STATEMENTS_PER_SECOND = 200;

  private static final double MIN_PRINTED_TIME_SHARE = 0.05;

  @Parameters(paramLabel = "CAMPAIGN", description = "The campaign file.")
  private Path campaignFile = Path.of("");

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean printsJson;

  @Option(
      names = "--check",
      paramLabel = "TEXT",
      description =
          "Run only the checks whose line contains TEXT, and list the replies of one that fails.")
  private String checkText = "";

  @Option(
      names = "--keep-data",
      paramLabel = "DIR",
      converter = OutputDirectory.class,
      description = "Keep the files and the log of every node under DIR.")
  private @Nullable Path dataDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Campaign campaign = CampaignOptions.readSearchCampaign(campaignFile);
    if (ExecutionRules.findSandboxFault(campaign.target()).isPresent()) {
      campaign = campaign.withTarget(RunMode.SANDBOX.selectExecution(campaign.target()));
    }
    CpuAffinity.shareCoreWithTarget(campaign.target());
    if (campaign.target().faults().stream().anyMatch(FaultType::isDiskFault)
        && ExecutionRules.permitsSandbox(campaign)) {
      // The rules must meet the disk model that the campaign's runs will have.
      try (Target target = Targets.openTemporaryTarget(campaign.target())) {
        if (new SandboxCheck(target, campaign).awaitProblem() == null) {
          campaign = campaign.withTarget(RunMode.SANDBOX.selectExecution(campaign.target()));
        }
      }
    }
    Diagnosis diagnosis;
    try (Target target =
        dataDirectory == null
            ? Targets.openTemporaryTarget(campaign.target())
            : Targets.openTarget(campaign.target(), dataDirectory, true)) {
      diagnosis = new Doctor(target, campaign, this::printCheck).examineTarget(checkText);
      if (checkText.isEmpty() && campaign.target().execution() != ExecutionMode.NATIVE) {
        SandboxCheck.Problem problem = new SandboxCheck(target, campaign).awaitProblem();
        diagnosis = diagnosis.withSandboxProblem(problem == null ? null : problem.reason());
      }
    }
    if (printsJson) {
      System.out.println(
          Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(diagnosis));
    } else {
      printSummary(diagnosis, campaign);
    }
    return diagnosis.countProblems() == 0 ? ExitCodes.NO_ANOMALY : ExitCodes.INCONCLUSIVE;
  }

  private void printCheck(Diagnosis.Check check) {
    String problem = check.problem();
    PrintStream output = printsJson ? System.err : System.out;
    output.println((problem == null ? "ok      " : "FAILED  ") + check.rule());
    if (problem != null) {
      output.print(ControlCharacters.escapeLog(problem).indent(10));
    }
  }

  private static void printSpeedDetails(Diagnosis.Measurements measurements) {
    for (Diagnosis.Activity activity : measurements.activities()) {
      if (activity.timeShare() >= MIN_PRINTED_TIME_SHARE) {
        System.out.printf(
            Locale.ROOT,
            "%21.0f%% of the time in %s: %,d times %.3f ms%n",
            100 * activity.timeShare(),
            activity.name(),
            activity.count(),
            activity.meanMillis());
      }
    }
    if (measurements.batchedStatementsPerSecond() != null) {
      System.out.printf(
          Locale.ROOT,
          "With batches:      %,.0f per second%n",
          measurements.batchedStatementsPerSecond());
    }
  }

  private static String describeReadiness(Diagnosis.@Nullable Measurements measurements) {
    if (measurements == null || measurements.statementsPerSecond() >= SLOW_STATEMENTS_PER_SECOND) {
      return "\nThe target is ready for a campaign.";
    }
    return String.format(
        Locale.ROOT,
        "%nThe target follows the protocol, but it is slow: a rare bug can take a million statements, or %.1f core-hours at this rate. The largest cost is %s.",
        1e6 / measurements.statementsPerSecond() / 3600,
        measurements.activities().get(0).name());
  }

  private static void printSandbox(@Nullable String problem, Campaign campaign) {
    if (problem == null) {
      System.out.println("Sandbox:           deterministic");
      return;
    }
    String summary = ControlCharacters.escapeLine(problem.lines().findFirst().orElse(""));
    System.out.println(
        "Sandbox:           "
            + (campaign.target().usesSandbox()
                ? "cases can be flaky, because " + summary
                : ExecutionRules.describeFallback(summary))
            + ".");
    problem
        .lines()
        .skip(1)
        .forEach(line -> System.out.println(" ".repeat(19) + ControlCharacters.escapeLine(line)));
  }

  private static void printSummary(Diagnosis diagnosis, Campaign campaign) {
    System.out.println("\nBuild:             " + diagnosis.build().replaceAll("\\p{Cc}", "?"));
    System.out.println(
        "Optional features: "
            + (diagnosis.features().isEmpty() ? "none" : String.join(", ", diagnosis.features())));
    Diagnosis.Measurements measurements = diagnosis.measurements();
    if (measurements != null) {
      System.out.printf(Locale.ROOT, "Start time:        %.0f ms%n", measurements.startMillis());
      System.out.printf(
          Locale.ROOT,
          "Statement rate:    %,.0f per second, %.1f%% blocked%n",
          measurements.statementsPerSecond(),
          100 * measurements.blockedShare());
      printSpeedDetails(measurements);
      System.out.printf(
          Locale.ROOT,
          "Replay drift:      %d of %d replays diverged%n",
          measurements.divergedReplayCount(),
          measurements.replayCount());
    }
    if (diagnosis.sandbox() != null) {
      printSandbox(diagnosis.sandbox().problem(), campaign);
    }
    if (!diagnosis.missingFeatures().isEmpty()) {
      System.out.println("\nMissing optional features, and what each would gain:");
      diagnosis
          .missingFeatures()
          .forEach((feature, gain) -> System.out.printf("  %-9s %s%n", feature, gain));
    }
    System.out.println(
        diagnosis.countProblems() == 0
            ? describeReadiness(measurements)
            : "\n"
                + diagnosis.countProblems()
                + " of "
                + diagnosis.checks().size()
                + " checks failed.");
  }
}
