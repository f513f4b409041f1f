package isofarm.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.InconclusiveException;
import isofarm.cli.ExitCodes;
import isofarm.cli.Installation;
import isofarm.cli.campaign.StatusLine;
import isofarm.cli.replay.LocalTarget;
import isofarm.cli.replay.ShrinkDirectory;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.format.StepCodec;
import isofarm.report.table.ReplayCommand;
import isofarm.report.text.CaseText;
import isofarm.search.ModeSelector;
import isofarm.shrinker.MinimalCase;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.ShrinkProgress;
import isofarm.shrinker.Shrinker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm shrink}. */
@Command(
    description = "Shrink a finding to a 1-minimal case, without a cluster.",
    footer = "%nThe same command resumes an interrupted shrink from its checkpoint in DIR.")
@SuppressWarnings("NullAway.Init")
public final class ShrinkCommand implements Callable<Integer> {
  private static final int ID_LENGTH = 8;

  @Parameters(paramLabel = "FINDING", description = "A finding file or a case file.")
  private Path file;

  @Option(
      names = "--campaign",
      paramLabel = "CAMPAIGN",
      required = true,
      description = "The campaign that names the target.")
  private Path campaignFile;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      converter = OutputDirectory.class,
      description = "Where to write cases/ID.json and report.json.")
  private Path outputDirectory;

  @Mixin private final SlotsOption slots = new SlotsOption();

  private final StatusLine statusLine = new StatusLine();
  private final long startNanos = System.nanoTime();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Campaign campaign = CampaignFile.readCampaign(campaignFile);
    Finding stored = FindingFormat.readFinding(file);
    String caseId = computeId(StepCodec.encodeSteps(stored.counterexample().steps()));
    ShrinkDirectory directory = new ShrinkDirectory(outputDirectory, caseId);
    TargetSpec spec = campaign.target().withListedSettingsOf(stored.origin().target());
    try (LocalTarget target = LocalTarget.openTemporary(spec, slots.count, 0)) {
      RunOrigin origin = stored.origin().withTarget(spec, target.readBuild());
      Shrinker shrinker = target.createShrinker(origin, createListener(directory, origin));
      shrinker.setSandboxCheck(new ModeSelector(target.getTarget(), campaign)::awaitSandbox);
      Optional<MinimalCase> result;
      try {
        result =
            shrinker.shrinkFinding(
                stored.counterexample(), directory.readReduction(), directory.readCheckpoint());
      } finally {
        statusLine.eraseStatus();
      }
      ReplayCounts counts = shrinker.getReproductionCounts();
      if (result.isPresent()) {
        writeCase(directory, result.get(), caseId, origin, campaign.name());
      } else if (counts.hits() > 0) {
        Path checkpointFile = directory.getCheckpointFile();
        System.out.printf(
            "Not published: %d of %d fresh replays failed, but 1-minimality stayed undecided."
                + " The schedule is %s%n",
            counts.hits(), counts.runs(), Files.exists(checkpointFile) ? checkpointFile : file);
      } else {
        throw new InconclusiveException(
            file
                + " did not reproduce on build "
                + origin.build()
                + " in "
                + shrinker.getCost().replayCount()
                + " replays");
      }
    }
    return ExitCodes.ANOMALY;
  }

  private void writeCase(
      ShrinkDirectory directory,
      MinimalCase result,
      String caseId,
      RunOrigin origin,
      String campaignName)
      throws IOException {
    String groupId = computeId(result.cause().key().getBytes(UTF_8));
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Case published =
        result.schedule().toCase(caseId, groupId, origin, result.minimality(), seconds);
    Case retained =
        result.retained() == null
            ? null
            : result.retained().toCase(caseId, groupId, origin, null, seconds);
    Path confirmedFile =
        result.confirmed() == null
            ? null
            : directory.writeConfirmed(
                result.confirmed().toCase(caseId, groupId, origin, null, seconds));
    directory.publishCase(published, retained, campaignName);
    System.out.print(
        CaseText.renderCase(
            published,
            new ReplayCommand(Installation.getProgramName(), outputDirectory, campaignFile, false)
                .formatForCase(caseId)));
    System.out.println("  Cause: " + result.cause().title());
    if (confirmedFile != null) {
      System.out.println("  Smallest confirmed schedule: " + confirmedFile);
    }
    if (retained != null) {
      System.out.println(
          "  A larger schedule has another cause; replay it after the fix: "
              + directory.getRetainedFile());
    }
  }

  private ShrinkListener createListener(ShrinkDirectory directory, RunOrigin origin) {
    return new ShrinkListener() {
      @Override
      public void acceptCheckpoint(Counterexample checkpoint) {
        try {
          directory.writeCheckpoint(origin, checkpoint);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      @Override
      public void acceptReducedFinding(Counterexample reduced) {
        try {
          directory.writeReduction(origin, reduced);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      @Override
      public void acceptProgress(ShrinkProgress progress) {
        statusLine.showStatus(
            progress.stage()
                + ": "
                + progress.operationCount()
                + " operations; "
                + progress.cost().replayCount()
                + " replays, "
                + progress.cost().freshReplayCount()
                + " of them on fresh instances");
      }
    };
  }

  private static String computeId(byte[] content) {
    return UUID.nameUUIDFromBytes(content).toString().substring(0, ID_LENGTH);
  }
}
