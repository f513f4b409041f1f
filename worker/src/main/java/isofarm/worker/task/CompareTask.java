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
import isofarm.history.finding.ReplayCounts;
import isofarm.shrinker.retest.BuildComparator;
import isofarm.shrinker.retest.BuildComparison;
import isofarm.shrinker.retest.CaseMigration;
import isofarm.verdict.ReplayOutcome;
import isofarm.worker.build.SlotInstances;
import isofarm.worker.replay.SpreadReplayer;
import java.io.IOException;
import java.util.Optional;

/**
 * Replays a finding's best schedule on a stored build, and counts its runs and hits.
 *
 * @param instances those of the task's campaign, on which {@code testedBuild} replays
 */
record CompareTask(
    TaskRunner runner, Task.Compare task, SlotInstances instances, Replayer testedBuild) {
  /** The difference becomes part of the replicated state, so a reply of many rows is left out. */
  private static final int MAX_DIFFERENCE_LENGTH = 32_768;

  TaskResult compareBuilds(HeldTask held) throws IOException, InterruptedException {
    Campaign campaign = instances.getCampaign();
    Case stored =
        new CaseMigration(
                runner
                    .link()
                    .awaitCall(api -> api.getRetestCase(task.findingId(), task.retained())),
                campaign.isolation(),
                campaign.model())
            .migrateCase();
    runner.builds().selectSettings(stored.origin().target());
    runner.builds().selectFailure(stored.counterexample().failure());
    try (SpreadReplayer olderBuild = runner.openStoredBuild(task.definitionId(), held)) {
      SlotInstances older = runner.builds().getStoredInstances(task.definitionId());
      String reply = older.fetchBuildReply();
      Optional<String> mismatch = instances.findTestedBuildReply(reply, task.expectedBuild());
      if (mismatch.isPresent()) {
        return createResultWithoutRuns(reply, Verdict.UNUSABLE, "the build " + mismatch.get());
      }
      Optional<String> problem = older.findUnsupportedAction(stored.counterexample().steps());
      return problem.isPresent()
          ? createResultWithoutRuns(reply, Verdict.UNDECIDABLE, problem.get())
          : convertComparison(
              reply,
              BuildComparator.compareAcrossFeatures(
                  stored, testedBuild, olderBuild, older.fetchTargetInfo()));
    } catch (InconclusiveException | InvalidInputException | ApiException e) {
      String cause = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      return createResultWithoutRuns("", Verdict.UNUSABLE, cause);
    }
  }

  private static TaskResult createResultWithoutRuns(String reply, Verdict verdict, String reason) {
    ReplayCounts none = new ReplayCounts(0, 0);
    return new TaskResult.Compared(new BaselineResult(reply, verdict, reason, null), none, none);
  }

  private static TaskResult convertComparison(String reply, BuildComparison comparison) {
    BaselineResult.Difference difference =
        Optional.ofNullable(comparison.firstDifference())
            .map(each -> new BaselineResult.Difference(each.index(), each.actual()))
            .filter(
                each -> Json.MAPPER.valueToTree(each).toString().length() <= MAX_DIFFERENCE_LENGTH)
            .orElse(null);
    Verdict verdict =
        comparison.outcome() == ReplayOutcome.UNSUPPORTED
            ? Verdict.UNDECIDABLE
            : Verdict.valueOf(comparison.outcome().name());
    return new TaskResult.Compared(
        new BaselineResult(reply, verdict, comparison.reason(), difference),
        comparison.olderCounts(),
        comparison.testedCounts());
  }
}
