package isofarm.worker;

import isofarm.api.work.CaseVerdict;
import isofarm.api.work.ShrunkCase;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.format.FindingFormat;
import isofarm.shrinker.Confirmation;
import isofarm.shrinker.Retest;
import isofarm.shrinker.RetestResult;
import isofarm.shrinker.ShrinkResult;
import isofarm.shrinker.Shrinker;
import isofarm.worker.build.SlotBuilds;
import isofarm.worker.outbox.CoordinatorLink;
import isofarm.worker.trial.SpreadReplayer;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the tasks that consist of replays: shrinking, confirming and retesting. */
final class ReplayTasks {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayTasks.class);

  private final CoordinatorLink link;
  private final SlotBuilds builds;
  private final WorkerState state;

  ReplayTasks(CoordinatorLink link, SlotBuilds builds, WorkerState state) {
    this.link = link;
    this.builds = builds;
    this.state = state;
  }

  TaskResult shrinkFinding(Task.Shrink task, HeldTask held)
      throws IOException, InterruptedException {
    Finding finding = downloadFinding(task.findingId());
    Counterexample checkpoint =
        task.hasCheckpoint()
            ? link.awaitCall(client -> client.getBestSchedule(task.findingId()))
            : null;
    try (SpreadReplayer replayer = openReplayer(task.campaignId(), held);
        CheckpointSender sender = new CheckpointSender(link, task)) {
      ShrinkResult result = Shrinker.shrinkFinding(finding, checkpoint, replayer, sender);
      if (!(result instanceof ShrinkResult.Shrunk shrunk)) {
        return new TaskResult.NotReproduced(
            new ReplayCounts((int) result.cost().freshReplayCount(), 0));
      }
      LOGGER.debug(
          "finding {}: group key {}, {}", task.findingId(), shrunk.groupKey(), shrunk.cost());
      ShrinkResult.ConfirmedSchedule confirmed = shrunk.smallestConfirmed();
      return new TaskResult.Shrunk(
          new ShrunkCase(
              shrunk.counterexample(),
              shrunk.label(),
              shrunk.replays(),
              shrunk.minimality(),
              shrunk.targetLog()),
          shrunk.groupKey(),
          confirmed == null
              ? null
              : new ShrunkCase(
                  confirmed.counterexample(),
                  confirmed.counterexample().anomaly().isConfirmable()
                      ? Label.CONFIRMED
                      : Label.WITNESSED,
                  confirmed.replays(),
                  null,
                  ""));
    }
  }

  TaskResult confirmFinding(Task.Confirm task, HeldTask held)
      throws IOException, InterruptedException {
    Finding finding = downloadFinding(task.findingId());
    try (SpreadReplayer replayer = openReplayer(task.campaignId(), held)) {
      Confirmation confirmation = Confirmation.confirmFinding(finding, replayer);
      return new TaskResult.Replayed(confirmation.label(), confirmation.replays());
    }
  }

  TaskResult retestCase(Task.Retest task, HeldTask held) throws IOException, InterruptedException {
    Case storedCase = link.awaitCall(client -> client.getCase(task.caseId()));
    String controlId = task.controlCampaignId();
    try (SpreadReplayer newBuild = openReplayer(task.campaignId(), held);
        SpreadReplayer control = controlId == null ? null : openReplayer(controlId, held)) {
      RetestResult result = Retest.retestCase(storedCase, newBuild, control);
      CaseVerdict verdict =
          switch (result.verdict()) {
            case STILL_FAILING -> CaseVerdict.STILL_FAILING;
            case FIXED -> CaseVerdict.FIXED;
            case ABSENT -> CaseVerdict.ABSENT;
            case INCONCLUSIVE -> CaseVerdict.INCONCLUSIVE;
          };
      return new TaskResult.Retested(verdict, result.reason(), result.stored(), result.control());
    }
  }

  private Finding downloadFinding(String findingId) throws InterruptedException {
    return FindingFormat.decodeFinding(link.awaitCall(client -> client.downloadFinding(findingId)));
  }

  private SpreadReplayer openReplayer(String campaignId, HeldTask held)
      throws IOException, InterruptedException {
    return SpreadReplayer.startReplayer(
        link,
        builds.getInstances(campaignId).replayer(),
        campaignId,
        state.createUniqueId(),
        held::recordProgress);
  }
}
