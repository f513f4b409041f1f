package isofarm.worker.task;

import isofarm.api.ApiException;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.shrinker.retest.BuildComparison;
import isofarm.shrinker.retest.CaseMigration;
import isofarm.worker.replay.SpreadReplayer;
import java.io.IOException;
import java.util.Optional;

/**
 * Replays a case on the baseline, and finds the first build that shows it. It goes back one build
 * at a time, since a reproduction takes one replay and an absence at least 40.
 *
 * @param ownBuild replays on the build of the task's campaign
 */
record BackdateTask(TaskRunner runner, Task.Backdate task, Replayer ownBuild) {
  /** The difference becomes part of the replicated state, so a reply of many rows is left out. */
  private static final int MAX_DIFFERENCE_LENGTH = 32_768;

  TaskResult backdateCase(HeldTask held) throws IOException, InterruptedException {
    Campaign campaign = runner.builds().getInstances(task.campaignId()).getCampaign();
    Case stored =
        new CaseMigration(
                runner
                    .link()
                    .awaitCall(api -> api.getRetestCase(task.findingId(), task.retained())),
                campaign.isolation(),
                campaign.model())
            .migrateCase();
    runner.builds().selectSettings(stored.origin().target());
    BaselineResult baseline =
        task.baselineId() == null ? null : replayOnBuild(task.baselineId(), stored, held);
    boolean lacksBaseline =
        task.baselineId() != null
            && baseline != null
            && baseline.verdict() == Verdict.UNUSABLE
            && failsToStart(task.baselineId(), held);
    String firstBadId = task.campaignId();
    for (String earlierId : task.earlierCampaignIds()) {
      BaselineResult result =
          baseline != null && earlierId.equals(task.baselineId())
              ? baseline
              : replayOnBuild(earlierId, stored, held);
      if (result.verdict() == Verdict.ABSENT) {
        return new TaskResult.Backdated(earlierId, firstBadId, baseline, lacksBaseline);
      } else if (result.verdict() == Verdict.REPRODUCED) {
        firstBadId = earlierId;
      }
    }
    return new TaskResult.Backdated(null, firstBadId, baseline, lacksBaseline);
  }

  /** Triage can still use an instance from the baseline's own campaign, so this needs a new one. */
  private boolean failsToStart(String definitionId, HeldTask held)
      throws IOException, InterruptedException {
    held.recordProgress();
    try {
      runner.builds().getInstances(definitionId).fetchBuildReply();
      return false;
    } catch (InconclusiveException | InvalidInputException | ApiException e) {
      return true;
    }
  }

  private BaselineResult replayOnBuild(String definitionId, Case stored, HeldTask held)
      throws IOException, InterruptedException {
    // The slot closes its least recently used build, which must not be the task's own.
    runner.builds().getInstances(task.campaignId());
    try (SpreadReplayer otherBuild = runner.openOtherBuild(definitionId, held)) {
      String build = runner.builds().getInstances(definitionId).fetchBuildReply();
      return convertComparison(build, BuildComparison.compareBuilds(stored, ownBuild, otherBuild));
    } catch (InconclusiveException | InvalidInputException | ApiException e) {
      String cause = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      return new BaselineResult("", Verdict.UNUSABLE, cause, null);
    }
  }

  private static BaselineResult convertComparison(String build, BuildComparison comparison) {
    Verdict verdict =
        switch (comparison.outcome()) {
          case REPRODUCED -> Verdict.REPRODUCED;
          case ABSENT -> Verdict.ABSENT;
          case DIVERGED -> Verdict.UNUSABLE;
        };
    return new BaselineResult(
        build,
        verdict,
        comparison.reason(),
        Optional.ofNullable(comparison.firstDifference())
            .map(
                divergence ->
                    new BaselineResult.Difference(divergence.index(), divergence.actual()))
            .filter(
                difference ->
                    Json.MAPPER.valueToTree(difference).toString().length()
                        <= MAX_DIFFERENCE_LENGTH)
            .orElse(null));
  }
}
