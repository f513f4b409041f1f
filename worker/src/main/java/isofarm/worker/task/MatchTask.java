package isofarm.worker.task;

import isofarm.api.ApiException;
import isofarm.api.work.FailureKind;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.shrinker.exchange.CaseExchange;
import isofarm.shrinker.exchange.ExchangeResult;
import isofarm.shrinker.retest.CaseMigration;
import isofarm.verdict.MatchOutcome;
import isofarm.worker.build.SlotInstances;
import isofarm.worker.replay.SpreadReplayer;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the experiment that decides whether two cases have one bug.
 *
 * @param campaign the task's campaign, on whose build {@code testedBuild} replays
 */
record MatchTask(TaskRunner runner, Task.Match task, Campaign campaign, Replayer testedBuild) {
  private static final Logger LOGGER = LoggerFactory.getLogger(MatchTask.class);

  TaskResult matchCases(HeldTask held) throws IOException, InterruptedException {
    try {
      Case candidate = fetchCase(task.findingId(), task.retained());
      Case reference = fetchCase(task.referenceId(), task.referenceRetained());
      // A native schedule also runs in the sandbox, but a suspension needs it.
      TargetSpec target = reference.origin().target();
      runner.builds().selectSettings(target.usesSandbox() ? target : candidate.origin().target());
      if (task.definitionId().equals(task.campaignId())) {
        return runExperiment(
            candidate, reference, testedBuild, runner.builds().getInstances(task.campaignId()));
      }
      try (SpreadReplayer storedBuild = runner.openStoredBuild(task.definitionId(), held)) {
        return runExperiment(
            candidate,
            reference,
            storedBuild,
            runner.builds().getStoredInstances(task.definitionId()));
      }
    } catch (InconclusiveException | InvalidInputException | ApiException e) {
      // The cause can be this worker, so another one repeats the task.
      return new TaskResult.Failed(FailureKind.ERROR, String.valueOf(e.getMessage()));
    }
  }

  private TaskResult runExperiment(
      Case candidate, Case reference, Replayer build, SlotInstances instances)
      throws InterruptedException {
    ExchangeResult result =
        CaseExchange.compareCases(candidate, reference, build, instances.fetchTriggerCache());
    LOGGER.debug("{}: {}", task.getJobId(), result);
    return new TaskResult.Matched(MatchOutcome.valueOf(result.outcome().name()), result.reason());
  }

  private Case fetchCase(String findingId, boolean retained) throws InterruptedException {
    Case stored = runner.link().awaitCall(api -> api.getRetestCase(findingId, retained));
    return new CaseMigration(stored, campaign.isolation(), campaign.model()).migrateCase();
  }
}
