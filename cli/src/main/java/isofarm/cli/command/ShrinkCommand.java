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
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.format.StepCodec;
import isofarm.report.table.ReplayCommand;
import isofarm.report.text.CaseText;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.ShrinkProgress;
import isofarm.shrinker.ShrinkResult;
import isofarm.shrinker.Shrinker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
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
    RunOrigin origin;
    ShrinkResult result;
    try (LocalTarget target =
        LocalTarget.openTemporary(campaign.target(), slots.count, slots.count)) {
      origin = stored.origin().withTarget(campaign.target(), target.readBuild());
      result =
          Shrinker.shrinkFinding(
              new Finding(origin, stored.counterexample()),
              directory.readCheckpoint(),
              target.getReplayer(),
              createListener(directory, origin));
    } finally {
      statusLine.eraseStatus();
    }
    if (!(result instanceof ShrinkResult.Shrunk shrunk)) {
      throw new InconclusiveException(
          file
              + " did not reproduce on build "
              + origin.build()
              + " in "
              + result.cost().replayCount()
              + " replays");
    }
    String groupId = computeId(shrunk.groupKey().getBytes(UTF_8));
    Case shrunkCase =
        shrunk.toCase(caseId, groupId, origin, (System.nanoTime() - startNanos) / 1e9);
    writeCase(directory, shrunk, shrunkCase, campaign.name());
    return ExitCodes.ANOMALY;
  }

  private void writeCase(
      ShrinkDirectory directory, ShrinkResult.Shrunk shrunk, Case shrunkCase, String campaignName)
      throws IOException {
    if (shrunk.minimality() == null) {
      directory.writeCheckpoint(shrunkCase.origin(), shrunk.counterexample());
      System.out.print(CaseText.describeCase(shrunkCase));
      System.out.println(
          "\nNot published: replays diverged too often to show 1-minimality. The schedule is "
              + directory.getCheckpointFile());
    } else {
      directory.publishCase(shrunkCase, campaignName);
      List<String> options = List.of("--campaign", campaignFile.toString());
      System.out.print(
          CaseText.renderCase(
              shrunkCase,
              ReplayCommand.forDirectory(Installation.getProgramName(), outputDirectory, options)
                  .formatForCase(shrunkCase.id())));
    }
    ShrinkResult.ConfirmedSchedule confirmed = shrunk.smallestConfirmed();
    if (confirmed != null) {
      System.out.println(
          "  Smallest confirmed schedule: "
              + directory.writeConfirmed(confirmed.toCase(shrunkCase)));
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
