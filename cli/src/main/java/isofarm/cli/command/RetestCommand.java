package isofarm.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.DurableFiles;
import isofarm.base.InconclusiveException;
import isofarm.base.TimeSource;
import isofarm.cli.campaign.StatusLine;
import isofarm.cli.replay.LocalTarget;
import isofarm.cli.replay.ReportCases;
import isofarm.cli.replay.RetestOutput;
import isofarm.cli.replay.Terminal;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.Secrets;
import isofarm.config.TargetSpec;
import isofarm.execution.ActionSupport;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.shrinker.retest.RetestResult;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm retest}. */
@Command(
    description =
        "Replay the cases of a report or of a regression suite, and their variants, on another build.",
    footer =
        "%nExit codes: 1 a case still fails or shows another failure, 3 a case is inconclusive, otherwise 0.")
@SuppressWarnings("NullAway.Init")
public final class RetestCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      description = "A directory with report.json, or with case and finding files.")
  private Path reportDirectory;

  @Option(
      names = "--campaign",
      paramLabel = "CAMPAIGN",
      required = true,
      description = "The campaign that names the new build.")
  private Path campaignFile;

  @Mixin private final ControlOption controlOption = new ControlOption();

  @Option(
      names = {"--yes", "-y"},
      description = "Start the command stored in each case as its control.")
  private boolean usesStoredControl;

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean isJson;

  @Option(
      names = "--junit",
      paramLabel = "FILE",
      converter = OutputFile.class,
      description = "Also write JUnit XML with a test for each case.")
  private @Nullable Path junitFile;

  @Mixin private final SlotsOption slots = new SlotsOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = TimeSource.SYSTEM.getNanos();
    if (junitFile != null) {
      // After an early exit, a CI server must not read the results of an earlier build.
      Files.deleteIfExists(junitFile);
    }
    Campaign campaign = CampaignFile.readCampaign(campaignFile, Targets::querySetting);
    TargetSpec spec = campaign.target();
    TargetSpec controlSpec = controlOption.readTarget();
    ReportCases.Content report = ReportCases.readDirectory(reportDirectory);
    if (controlSpec == null && usesStoredControl) {
      for (TargetSpec stored :
          report.cases().stream().map(each -> each.origin().target()).distinct().toList()) {
        Terminal.approveTarget(stored, /* isApproved= */ true);
      }
    }
    Terminal.warnOfChangedModel(report.cases(), campaign);
    StatusLine statusLine = new StatusLine();
    RetestOutput output;
    try (Target newBuild = Targets.openTemporaryTarget(spec)) {
      String build;
      try (Instance instance = newBuild.startInstance()) {
        build = instance.getInfo().build();
      }
      List<RetestOutput.Entry> entries = new ArrayList<>();
      for (Case each : report.cases()) {
        statusLine.showStatus(
            "retesting case " + (entries.size() + 1) + " of " + report.cases().size());
        String path = report.paths().isEmpty() ? null : report.paths().get(entries.size());
        Counterexample original =
            path == null ? ReportCases.findOriginal(reportDirectory, each.id()) : null;
        entries.add(
            new RetestOutput.Entry(
                each, path, retestCase(each, original, campaign, newBuild, controlSpec)));
      }
      output = new RetestOutput(build, entries, report.pendingCount(), report.skippedCount());
    } finally {
      statusLine.eraseStatus();
    }
    System.out.print(isJson ? output.renderJson() : output.renderText());
    if (junitFile != null) {
      double elapsedSeconds = (TimeSource.SYSTEM.getNanos() - startNanos) / 1e9;
      DurableFiles.writeAtomically(
          junitFile, output.renderJunit(campaign.name(), elapsedSeconds).getBytes(UTF_8));
    }
    return output.getExitCode();
  }

  private RetestResult retestCase(
      Case retested,
      @Nullable Counterexample original,
      Campaign campaign,
      Target newBuild,
      @Nullable TargetSpec controlSpec)
      throws InterruptedException {
    TargetSpec stored = retested.origin().target();
    // After a rebuild in place, the stored command starts the new build, which is no control.
    TargetSpec spec =
        controlSpec == null && usesStoredControl && !startsSameProgram(stored, campaign.target())
            ? stored
            : controlSpec;
    Optional<String> problem =
        ActionSupport.findProblem(campaign.target(), retested.counterexample().steps());
    if (problem.isPresent()) {
      return RetestResult.forUnusableBuild(problem.get());
    }
    Target configured;
    try {
      configured =
          newBuild.withSettingsOf(
              newBuild.getSpec().withListedSettingsOf(retested.origin().target()));
    } catch (InconclusiveException e) {
      return RetestResult.forUnusableBuild(String.valueOf(e.getMessage()));
    }
    try (LocalTarget target = new LocalTarget(configured, slots.count, 0);
        LocalTarget control = ControlOption.openTarget(spec, retested)) {
      return target.retestCase(
          retested, campaign, original, control, /* includesOtherAnomalies= */ true);
    }
  }

  private static boolean startsSameProgram(TargetSpec stored, TargetSpec tested) {
    return stored.command().equals(tested.command())
        && stored.equals(Secrets.hideSecrets(tested.withSettingsOf(stored)));
  }
}
