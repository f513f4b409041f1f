package isofarm.coordinator.state;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.CampaignState;
import isofarm.api.work.FailureKind;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.config.TargetSpec;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.ReplayCounts;
import isofarm.verdict.MatchOutcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records each lease's result at most once. */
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
      LeaseRules.revokeLease(state, lease, null);
    } else if (report.outcome() instanceof Outcome.Failed failed) {
      recordFailure(state, lease, failed);
    } else {
      recordAttempt(state, lease, report.outcome(), plain);
      CampaignRecord campaign = state.getCampaign(lease.getTask().campaignId());
      campaign.setupFailures.remove(report.workerId());
    }
    if (lease.getTask() instanceof Task.FindingTask task) {
      state.invalidateGates(state.getCampaign(task.campaignId()));
    }
    worker.markRecorded(report.taskId());
    return ResultStatus.RECORDED;
  }

  static ResultStatus recordOffline(FarmState state, Command.RecordOffline result) {
    CampaignRecord campaign = state.getCampaign(result.campaignId());
    RangeSet counted =
        campaign.seeds.offlineNumbers.computeIfAbsent(result.workerId(), unused -> new RangeSet());
    if (counted.addValue(result.sequenceNumber())) {
      countSeed(
          state, campaign, state.workers.get(result.workerId()), result.seed(), result.outcome());
    }
    return ResultStatus.RECORDED;
  }

  static void abandonJob(FarmState state, Command.AbandonJob abandon) {
    CampaignRecord campaign = state.getCampaign(abandon.task().campaignId());
    if (abandon.task() instanceof Task.Fuzz fuzz
        && campaign.seeds.pending.remove(fuzz.seed()) != null) {
      long number = fuzz.seed() - campaign.header.submission().baseSeed();
      campaign.seeds.recordFailure(number, fuzz.seed(), abandon.cause());
      LeaseRules.completeJob(state, fuzz);
    } else if (state.isEntryBeforeFormat5()) {
      if (abandon.task() instanceof Task.Retest retest
          && Format4Rules.isOpenRetest(campaign, retest)) {
        Format4Rules.recordRetest(
            state,
            retest,
            new TaskResult.Retested(
                Verdict.UNUSABLE, abandon.cause(), new ReplayCounts(0, 0), null, null));
        LeaseRules.completeJob(state, retest);
      }
    } else if (abandon.task() instanceof Task.Match match) {
      MatchRules.recordOutcome(state, match, MatchOutcome.UNDECIDED);
      LeaseRules.completeJob(state, match);
    } else if (ReplayRules.isUnfinished(state, abandon.task())) {
      ReplayRules.recordFailure(state, abandon.task(), abandon.cause());
      LeaseRules.completeJob(state, abandon.task());
    }
  }

  private static void recordFailure(FarmState state, Lease lease, Outcome.Failed failed) {
    if (failed.failure().kind() == FailureKind.UNATTRIBUTED
        && lease.getTask() instanceof Task.Fuzz) {
      LeaseRules.revokeLease(state, lease, null);
      abandonJob(state, new Command.AbandonJob(lease.getTask(), failed.failure().cause()));
      return;
    }
    if (failed.failure().kind() == FailureKind.NO_SANDBOX) {
      state
          .getCampaign(lease.getTask().campaignId())
          .counters
          .nativeWorkerIds
          .add(lease.getWorkerId());
    } else if (failed.failure().kind() != FailureKind.ERROR) {
      CampaignRecord campaign = state.getCampaign(lease.getTask().campaignId());
      CampaignRecord.SetupFailure previous = campaign.setupFailures.get(lease.getWorkerId());
      int count = previous == null ? 1 : previous.count() + 1;
      int seedCount = previous == null ? 0 : previous.seedCount();
      if (lease.getTask() instanceof Task.Fuzz && !state.isEntryBeforeFormat6()) {
        seedCount++;
      }
      campaign.setupFailures.put(
          lease.getWorkerId(),
          new CampaignRecord.SetupFailure(failed.failure(), count, state.getNow(), seedCount));
    }
    state
        .getCampaign(lease.getTask().campaignId())
        .getJob(lease.getTask().getJobId())
        .failedWorkerIds
        .add(lease.getWorkerId());
    LeaseRules.revokeLease(
        state, lease, failed.countsAsAttempt() ? failed.failure().cause() : null);
  }

  private static void recordAttempt(
      FarmState state, Lease lease, Outcome outcome, @Nullable TaskResult plain) {
    Task task = lease.getTask();
    if (LeaseRules.isShrinkTask(task) && plain instanceof TaskResult.NotMinimal result) {
      LeaseRules.recordMiss(state, lease, true, result.replays());
    } else if (LeaseRules.isShrinkTask(task) && plain instanceof TaskResult.NotReproduced result) {
      LeaseRules.recordMiss(state, lease, false, result.replays());
    } else if (task instanceof Task.Publish && outcome instanceof Outcome.Shrunk shrunk) {
      FindingRules.recordCase(state, lease, shrunk);
    } else {
      recordCompletion(state, lease, outcome, plain);
      LeaseRules.completeJob(state, task);
    }
  }

  private static void recordCompletion(
      FarmState state, Lease lease, Outcome outcome, @Nullable TaskResult plain) {
    Task task = lease.getTask();
    if (task instanceof Task.Fuzz fuzz && outcome instanceof Outcome.Seed seed) {
      CampaignRecord campaign = state.getCampaign(task.campaignId());
      WorkerRecord worker = state.getHolder(lease);
      campaign.seeds.completedCount++;
      campaign.work.recordCompletedRun(state, lease, seed.openMillis());
      worker.fuzzMillis += state.getNow() - lease.startMillis;
      campaign.work.recordEvidence(state, lease.getWorkerId(), fuzz.parameters().races(), seed);
      countSeed(state, campaign, worker, fuzz.seed(), seed);
    } else if (task instanceof Task.Reduce reduce && outcome instanceof Outcome.Reduced reduced) {

      FindingRules.recordReduction(state, reduce, reduced);
    } else if (task instanceof Task.Confirm confirm
        && plain instanceof TaskResult.Replayed replayed) {
      state.getFinding(confirm.findingId()).confirmation = replayed;
    } else if (task instanceof Task.Backdate backdate
        && plain instanceof TaskResult.Backdated backdated
        && Format4Rules.isResultOf(backdate, backdated)) {
      Format4Rules.recordBackdating(state, backdate, backdated);
    } else if (task instanceof Task.Compare compare
        && plain instanceof TaskResult.Compared compared) {
      ReplayRules.recordComparison(state, compare, compared);
    } else if (task instanceof Task.Match match && plain instanceof TaskResult.Matched matched) {
      MatchRules.recordOutcome(state, match, matched.outcome());
    } else if (task instanceof Task.Retest retest
        && plain instanceof TaskResult.Retested retested) {
      if (state.isEntryBeforeFormat5()) {
        Format4Rules.recordRetest(state, retest, retested);
      } else {
        ReplayRules.recordRetest(state, retest, retested);
      }
    } else if (!(task instanceof Task.Replay && plain instanceof TaskResult.ReplayOutput)) {
      throw new ApiException(
          ErrorCode.INVALID, "the result's type does not match task " + task.taskId());
    }
  }

  /**
   * Returns whether the first two runs agree on a reply to BUILD that an earlier campaign of this
   * build did not have. This is the rule of format 5.
   */
  private static boolean contradictsEarlierReply(
      FarmState state, CampaignRecord campaign, Outcome.Seed outcome) {
    String reply = outcome.build();
    return campaign.counters.seedCount == 1
        && campaign.getCampaign().target().alternatives().isEmpty()
        && reply.equals(campaign.counters.build)
        && state.listCampaigns(campaign.getSeriesName()).stream()
            .filter(earlier -> earlier.header.index() < campaign.header.index())
            .filter(earlier -> earlier.getBuildId().equals(campaign.getBuildId()))
            .anyMatch(
                earlier ->
                    !earlier.counters.build.isEmpty() && !earlier.counters.build.equals(reply));
  }

  /** A seed can change the verdict of another campaign of its name, whose drain is about to end. */
  private static boolean hasDrainingPeer(FarmState state, CampaignRecord campaign) {
    return state.listActiveCampaigns().stream()
        .filter(each -> each.state == CampaignState.DRAINING)
        .anyMatch(each -> each.getSeriesName().equals(campaign.getSeriesName()));
  }

  private static void countSeed(
      FarmState state,
      CampaignRecord campaign,
      @Nullable WorkerRecord worker,
      long seed,
      Outcome.Seed outcome) {
    boolean isFirstBuildReply = campaign.counters.build.isEmpty();
    boolean hadChangedFiles = campaign.counters.hasChangedFiles;
    int sightedKeyCount = campaign.sightings.countSightedKeys();
    List<String> uncomparedIds = campaign.counters.listUncomparedIds();
    if (!state.isEntryBeforeFormat6()) {
      TargetSpec drawn = campaign.getCampaign().target().drawSettings(seed);
      if (BuildReplies.recordReply(state, campaign, drawn, outcome.build())) {
        state.invalidateViews();
      }
    } else if (!state.isEntryBeforeFormat5() && contradictsEarlierReply(state, campaign, outcome)) {
      campaign.counters.hasChangedFiles = true;
    }
    campaign.counters.addSeed(outcome);
    if (isFirstBuildReply
        || hadChangedFiles != campaign.counters.hasChangedFiles
        || !uncomparedIds.equals(campaign.counters.listUncomparedIds())) {
      state.invalidateGates(campaign);
    }
    outcome.sightingCounts().forEach(campaign.sightings::addSightings);
    if (!state.isEntryBeforeFormat4()) {
      if (!campaign.getCampaign().target().alternatives().isEmpty()) {
        campaign.counters.addOtherBuildReply(outcome.build());
      }
      outcome
          .sightingCounts()
          .keySet()
          .forEach(key -> campaign.sightings.runCounts.merge(key, 1L, Long::sum));
    }
    if (!state.isEntryBeforeFormat6() && !outcome.sandbox().isSandboxed()) {
      campaign.sightings.addNativeSeed(outcome.sightingCounts().keySet());
    }
    if (campaign.state != CampaignState.FUZZING
        || sightedKeyCount != campaign.sightings.countSightedKeys()
        || hasDrainingPeer(state, campaign)) {
      state.invalidateGates(campaign);
    } else {
      state.invalidateOutdatedGates(campaign);
    }
    campaign.sightings.replayedCount += outcome.replayedSightingCount();
    if (worker != null) {
      if (outcome.sandbox().problem() != null) {
        campaign.counters.nativeWorkerIds.add(worker.identity.id());
      } else if (outcome.sandbox().isSandboxed()) {
        campaign.counters.nativeWorkerIds.remove(worker.identity.id());
      }
      worker.seedCount++;
      worker.transactionCount += outcome.statistics().transactionCount();
    }
  }
}
