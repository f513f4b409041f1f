package isofarm.worker.task;

import isofarm.api.ApiException;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.history.finding.Case;
import isofarm.shrinker.retest.Retest;
import isofarm.worker.replay.SpreadReplayer;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the first build that shows a case. It goes back one build at a time, since a reproduction
 * takes one replay and an absence at least 40.
 */
record BackdateTask(TaskRunner runner, Task.Backdate task) {
  private static final Logger LOG = LoggerFactory.getLogger(BackdateTask.class);

  TaskResult backdateCase(HeldTask held) throws IOException, InterruptedException {
    Case stored =
        runner.link().awaitCall(api -> api.getRetestCase(task.findingId(), /* retained= */ false));
    String firstBadId = task.campaignId();
    for (String earlierId : task.earlierCampaignIds()) {
      try (SpreadReplayer replayer = runner.openOtherBuild(earlierId, held)) {
        switch (Retest.retestCase(stored, replayer, null).verdict()) {
          case STILL_FAILING -> firstBadId = earlierId;
          case ABSENT, FIXED -> {
            return new TaskResult.Backdated(earlierId, firstBadId);
          }
          case INCONCLUSIVE -> {}
        }
      } catch (InconclusiveException | InvalidInputException | ApiException e) {
        LOG.info("the build of campaign {} is unusable: {}", earlierId, e.getMessage());
      }
    }
    return new TaskResult.Backdated(null, firstBadId);
  }
}
