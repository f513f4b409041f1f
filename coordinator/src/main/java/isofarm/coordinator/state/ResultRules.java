package isofarm.coordinator.state;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.report.FindingState;
import isofarm.api.work.CaseVerdict;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import org.jspecify.annotations.Nullable;

/** Recording each lease's result at most once. */
final class ResultRules {
  private ResultRules() {}

  static ResultStatus recordResult(FarmState state, Command.RecordResult report) {
    WorkerRecord worker = state.workers.get(report.workerId());
    if (worker == null || !worker.taskIds.contains(report.taskId())) {
      boolean isRepeated = worker != null && worker.wasRecorded(report.taskId());
      return isRepeated ? ResultStatus.RECORDED : ResultStatus.FENCED;
    }
    Lease lease = state.getLease(report.taskId());
    TaskResult plain = report.outcome() instanceof Outcome.Plain wrapper ? wrapper.result() : null;
    if (plain instanceof TaskResult.Released) {
      LeaseRules.releaseLease(state, lease);
    } else if (plain instanceof TaskResult.Failed failed) {
      SetupRules.recordFailure(state, lease, failed);
    } else {
      recordSuccess(state, worker, lease, report.outcome(), plain);
    }
    worker.markRecorded(report.taskId());
    return ResultStatus.RECORDED;
  }

  static ResultStatus recordOffline(FarmState state, Command.RecordOffline result) {
    CampaignRecord campaign = state.getCampaign(result.campaignId());
    RangeSet counted =
        campaign.seeds.offlineNumbers.computeIfAbsent(result.workerId(), unused -> new RangeSet());
    if (counted.addValue(result.sequenceNumber())) {
      countSeed(campaign, state.workers.get(result.workerId()), result.seed(), result.outcome());
    }
    return ResultStatus.RECORDED;
  }

  /** Records that a job will not be attempted again. */
  static void recordFailure(FarmState state, Task task, String cause) {
    CampaignRecord campaign = state.getCampaign(task.campaignId());
    ReplayCounts noReplays = new ReplayCounts(0, 0);
    if (task instanceof Task.Fuzz fuzz) {
      long number = fuzz.seed() - campaign.header.submission().baseSeed();
      campaign.seeds.recordFailure(number, fuzz.seed(), cause);
    } else if (task instanceof Task.Shrink shrink) {
      FindingRecord finding = state.getFinding(shrink.findingId());
      finding.failureCause = cause;
      FindingRules.endShrink(state, finding, FindingState.FAILED);
    } else if (task instanceof Task.Confirm confirm) {
      state.getFinding(confirm.findingId()).confirmation =
          new TaskResult.Replayed(Label.FLAKY, noReplays);
    } else if (task instanceof Task.Retest retest) {
      RetestRules.recordRetest(
          state, retest, new TaskResult.Retested(CaseVerdict.INCONCLUSIVE, cause, noReplays, null));
    }
  }

  private static void recordSuccess(
      FarmState state,
      WorkerRecord worker,
      Lease lease,
      Outcome outcome,
      @Nullable TaskResult plain) {
    Task task = lease.getTask();
    CampaignRecord campaign = state.getCampaign(task.campaignId());
    if (task instanceof Task.Fuzz fuzz && outcome instanceof Outcome.Seed seed) {
      campaign.seeds.completedCount++;
      worker.fuzzMillis += state.getNow() - lease.grant.startMillis();
      countSeed(campaign, worker, fuzz.seed(), seed);
    } else if (task instanceof Task.Shrink shrink && outcome instanceof Outcome.Shrunk shrunk) {
      campaign.shrinkMillis += state.getNow() - lease.grant.startMillis();
      campaign.completedShrinkCount++;
      FindingRules.recordCase(state, shrink, shrunk);
    } else if (task instanceof Task.Shrink shrink && plain instanceof TaskResult.NotReproduced) {
      FindingRules.endShrink(
          state, state.getFinding(shrink.findingId()), FindingState.NOT_REPRODUCED);
    } else if (task instanceof Task.Confirm confirm
        && plain instanceof TaskResult.Replayed replayed) {
      state.getFinding(confirm.findingId()).confirmation = replayed;
    } else if (task instanceof Task.Retest retest
        && plain instanceof TaskResult.Retested retested) {
      RetestRules.recordRetest(state, retest, retested);
    } else {
      throw new ApiException(
          ErrorCode.INVALID, "the result's type does not match task " + task.taskId());
    }
    LeaseRules.endLease(state, lease);
    campaign.setupFailures.remove(worker.identity.id());
  }

  private static void countSeed(
      CampaignRecord campaign, @Nullable WorkerRecord worker, long seed, Outcome.Seed outcome) {
    campaign.counters.addSeed(outcome, seed, worker == null ? "" : worker.identity.host());
    if (worker != null) {
      worker.seedCount++;
      worker.transactionCount += outcome.statistics().transactionCount();
    }
  }
}
