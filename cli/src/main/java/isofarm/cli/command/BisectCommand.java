package isofarm.cli.command;

import static isofarm.report.table.ControlCharacters.escapeLog;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.cli.replay.LocalTarget;
import isofarm.cli.replay.Terminal;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.proof.Anomaly;
import isofarm.report.table.Formats;
import isofarm.shrinker.retest.ReplaySeries;
import isofarm.shrinker.retest.RetestResult;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code isofarm bisect}. Git would take the usual exit codes 2 and 3 for a bad commit. */
@Command(
    description = "Judge the present build by one case, as the command of `git bisect run`.",
    footer =
        "%nExit codes: 0 good, 1 bad, 125 the build does not start or is inconclusive, 128 an error that ends the bisection.",
    exitCodeOnInvalidInput = BisectCommand.ABORT)
public final class BisectCommand implements Callable<Integer> {
  static final int ABORT = 128;
  private static final int GOOD = 0;
  private static final int BAD = 1;
  private static final int SKIP = 125;

  @Mixin private final CaseArgument caseArgument = new CaseArgument();

  @Option(
      names = "--campaign",
      paramLabel = "CAMPAIGN",
      required = true,
      description = "The campaign that names the present build.")
  private Path campaignFile = Path.of("");

  @Option(
      names = "--build",
      paramLabel = "COMMAND",
      description = "A shell command that builds the target first. Its failure skips the commit.")
  private @Nullable String buildCommand;

  @Mixin private final ControlOption controlOption = new ControlOption();

  @Mixin private final SlotsOption slots = new SlotsOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Case stored = caseArgument.loadCase();
    Counterexample original = caseArgument.loadOriginal();
    TargetSpec controlSpec = controlOption.readTarget();
    RetestResult result;
    boolean controlHasOtherFailure;
    try {
      buildTarget();
      // A mistyped path would otherwise build and skip every commit.
      if (!Files.exists(campaignFile)) {
        return reportVerdict("abort", "--campaign " + campaignFile + " does not exist", ABORT);
      }
      Campaign campaign = CampaignFile.readCampaign(campaignFile, Targets::querySetting);
      Terminal.warnOfChangedModel(List.of(stored), campaign);
      TargetSpec spec = campaign.target().withListedSettingsOf(stored.origin().target());
      try (LocalTarget target = LocalTarget.openTemporary(spec, slots.count, 0);
          LocalTarget control = ControlOption.openTarget(controlSpec, stored)) {
        result =
            target.retestCase(
                stored, campaign, original, control, /* includesOtherAnomalies= */ false);
        Counterexample other = result.reproduction();
        controlHasOtherFailure =
            result.verdict() == CaseVerdict.FIXED
                && control != null
                && other != null
                && new ReplaySeries(
                            new Finding(stored.origin(), other), null, control.getReplayer())
                        .replayOnce()
                        .reproduction()
                    != null;
      }
    } catch (InvalidInputException | InconclusiveException e) {
      return reportVerdict("skip", String.valueOf(e.getMessage()), SKIP);
    }
    String reason = result.reason() + " (" + Formats.formatReplays(result.stored()) + " replays)";
    return switch (result.verdict()) {
      case STILL_FAILING -> reportVerdict("bad", reason, BAD);
      case ABSENT, FIXED -> {
        Counterexample other = result.reproduction();
        if (other == null) {
          int runCount = result.stored().runs();
          yield reportVerdict(
              "good", runCount == 0 ? result.reason() : "absent in " + runCount + " replays", GOOD);
        }
        // An anomaly of the case's type is another bug only if the control has shown its cause to
        // differ.
        boolean hasOtherCause =
            other.failure() instanceof Anomaly
                && other.failure().anomaly().equals(stored.counterexample().failure().anomaly());
        yield hasOtherCause || controlHasOtherFailure
            ? reportVerdict("good", reason, GOOD)
            : reportVerdict("skip", reason, SKIP);
      }
      case INCONCLUSIVE -> reportVerdict("skip", reason, SKIP);
    };
  }

  private void buildTarget() throws IOException, InterruptedException {
    if (buildCommand != null) {
      int exitCode = new ProcessBuilder("sh", "-c", buildCommand).inheritIO().start().waitFor();
      if (exitCode != 0) {
        throw new InconclusiveException("--build exited with code " + exitCode);
      }
    }
  }

  private static int reportVerdict(String verdict, String reason, int exitCode) {
    System.out.println(verdict + ": " + escapeLog(reason));
    return exitCode;
  }
}
