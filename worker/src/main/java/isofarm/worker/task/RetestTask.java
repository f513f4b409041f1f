package isofarm.worker.task;

import isofarm.api.finding.FindingUpload;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.base.InconclusiveException;
import isofarm.config.TargetSpec;
import isofarm.execution.ActionSupport;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.shrinker.retest.Retest;
import isofarm.shrinker.retest.RetestResult;
import isofarm.worker.build.SlotInstances;
import isofarm.worker.replay.SpreadReplayer;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Replays an earlier campaign's schedule on the build of {@code instances}. */
record RetestTask(TaskRunner runner, Task.Retest task, SlotInstances instances) {

  TaskResult retestCase(Replayer replayer, HeldTask held) throws IOException, InterruptedException {
    Case stored =
        runner.link().awaitCall(api -> api.getRetestCase(task.findingId(), task.retained()));
    TargetSpec target;
    try {
      target = instances.getCampaign().target().withSettingsOf(stored.origin().target());
    } catch (InconclusiveException e) {
      return createUnusableResult(String.valueOf(e.getMessage()));
    }
    runner.builds().selectSettings(stored.origin().target());
    Optional<String> problem = ActionSupport.findProblem(target, stored.counterexample().steps());
    if (problem.isPresent()) {
      return createUnusableResult(problem.get());
    }
    byte[] original = runner.link().awaitCall(api -> api.downloadFinding(task.findingId()));
    RetestResult result;
    String controlId = task.controlCampaignId();
    try (SpreadReplayer control =
        controlId == null ? null : runner.openOtherBuild(controlId, held)) {
      result =
          new Retest(stored, replayer, instances.getCampaign())
              .withControl(control)
              .withMeasuredCounts(task.measuredReplays())
              .withOriginal(FindingFormat.decodeFinding(original).counterexample())
              .withNeighbors(instances.fetchTargetInfo(), task.causeKey())
              .decideVerdict();
    }
    Verdict verdict = convertVerdict(result);
    Counterexample reproduction = result.reproduction();
    String findingId =
        reproduction != null && (verdict != Verdict.REPRODUCED || task.uploadsReproduction())
            ? uploadReproduction(
                stored.origin().withTarget(target, instances.fetchTargetInfo().build()),
                reproduction)
            : null;
    return new TaskResult.Retested(
        verdict, result.reason(), result.stored(), result.control(), findingId);
  }

  private static TaskResult createUnusableResult(String reason) {
    return new TaskResult.Retested(Verdict.UNUSABLE, reason, new ReplayCounts(0, 0), null, null);
  }

  /** The coordinator judges the control's replays itself. */
  private static Verdict convertVerdict(RetestResult result) {
    return switch (result.verdict()) {
      case STILL_FAILING -> Verdict.REPRODUCED;
      case FIXED, ABSENT -> Verdict.ABSENT;
      case INCONCLUSIVE -> {
        if (!result.report().otherFailures().isEmpty()) {
          yield Verdict.OTHER_FAILURE;
        } else if (result.undecidable()) {
          yield Verdict.UNDECIDABLE;
        }
        yield result.report().doubt() != null || result.control() == null
            ? Verdict.UNUSABLE
            : Verdict.ABSENT;
      }
    };
  }

  private String uploadReproduction(RunOrigin origin, Counterexample reproduction)
      throws InterruptedException {

    FindingUpload upload =
        new FindingUpload(
            new Fingerprint("retest " + reproduction.failure().anomaly(), List.of()),
            FindingFormat.encodeFinding(new Finding(origin, reproduction)),
            runner.worker().host(),
            "",
            runner.clock().getWallTime());
    return runner
        .link()
        .awaitCall(api -> api.uploadFinding(runner.builds().qualifyId(task.campaignId()), upload));
  }
}
