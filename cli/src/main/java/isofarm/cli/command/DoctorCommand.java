package isofarm.cli.command;

import isofarm.base.Json;
import isofarm.cli.ExitCodes;
import isofarm.config.Campaign;
import isofarm.execution.doctor.Diagnosis;
import isofarm.execution.doctor.Doctor;
import isofarm.target.CpuAffinity;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm doctor}: examines the target of a campaign. */
@Command(description = "Check a campaign's target against the protocol, and measure it.")
public final class DoctorCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CAMPAIGN", description = "The campaign file.")
  private Path campaignFile = Path.of("");

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Campaign campaign = CampaignOptions.readSearchCampaign(campaignFile);
    Diagnosis diagnosis;
    CpuAffinity.shareCoreWithTarget(campaign.target());
    try (Target target = Targets.openTemporaryTarget(campaign.target())) {
      diagnosis = new Doctor(target, campaign, this::printCheck).examineTarget();
    }
    if (printsJson) {
      System.out.println(
          Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(diagnosis));
    } else {
      printSummary(diagnosis);
    }
    return diagnosis.countProblems() == 0 ? ExitCodes.NO_ANOMALY : ExitCodes.INCONCLUSIVE;
  }

  private void printCheck(Diagnosis.Check check) {
    String problem = check.problem();
    PrintStream output = printsJson ? System.err : System.out;
    output.println((problem == null ? "ok      " : "FAILED  ") + check.rule());
    if (problem != null) {
      output.print(problem.indent(10));
    }
  }

  private static void printSummary(Diagnosis diagnosis) {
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
      System.out.printf(
          Locale.ROOT,
          "Replay drift:      %d of %d replays diverged%n",
          measurements.divergedReplayCount(),
          measurements.replayCount());
    }
    if (!diagnosis.missingFeatures().isEmpty()) {
      System.out.println("\nMissing optional features, and what each would gain:");
      diagnosis
          .missingFeatures()
          .forEach((feature, gain) -> System.out.printf("  %-9s %s%n", feature, gain));
    }
    System.out.println(
        diagnosis.countProblems() == 0
            ? "\nThe target is ready for a campaign."
            : "\n"
                + diagnosis.countProblems()
                + " of "
                + diagnosis.checks().size()
                + " checks failed.");
  }
}
