package isofarm.cli.command;

import isofarm.base.InconclusiveException;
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
import isofarm.shrinker.retest.RetestResult;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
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
        "Replay a report's cases and pending findings, and their variants, on another build.",
    footer =
        "%nExit codes: 1 a case still fails or shows another failure, 3 a case is inconclusive, otherwise 0.")
@SuppressWarnings("NullAway.Init")
public final class RetestCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "A directory with report.json.")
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

  @Mixin private final SlotsOption slots = new SlotsOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Campaign campaign = CampaignFile.readCampaign(campaignFile);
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
        entries.add(
            new RetestOutput.Entry(each, retestCase(each, campaign, newBuild, controlSpec)));
      }
      output = new RetestOutput(build, entries, report.pendingCount(), report.skippedCount());
    } finally {
      statusLine.eraseStatus();
    }
    System.out.print(isJson ? output.renderJson() : output.renderText());
    return output.getExitCode();
  }

  private RetestResult retestCase(
      Case retested, Campaign campaign, Target newBuild, @Nullable TargetSpec controlSpec)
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
          retested,
          campaign,
          ReportCases.findOriginal(reportDirectory, retested.id()),
          control,
          /* includesOtherAnomalies= */ true);
    }
  }

  private static boolean startsSameProgram(TargetSpec stored, TargetSpec tested) {
    return stored.command().equals(tested.command())
        && stored.equals(Secrets.hideSecrets(tested.withSettingsOf(stored)));
  }
}
