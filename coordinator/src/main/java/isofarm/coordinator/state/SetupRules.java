package isofarm.coordinator.state;

import isofarm.api.work.FailureKind;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import java.util.Optional;

/** Telling a broken worker from a campaign whose target starts nowhere. */
final class SetupRules {
  private static final long MIN_BACKOFF_MILLIS = 250;
  private static final int MAX_BACKOFF_DOUBLINGS = 8;

  /** How long a campaign waits for a worker on which the target might start. */
  private static final long GRACE_MILLIS = 2_000;

  /** A target that fails in each of this many first runs, each time early, is not worth a night. */
  private static final int MIN_FAILED_RUN_COUNT = 20;

  private static final int MIN_USEFUL_COMMITS_PER_RUN = 5;

  private SetupRules() {}

  static void recordFailure(FarmState state, Lease lease, TaskResult.Failed failure) {
    if (failure.kind() == FailureKind.ERROR) {
      LeaseRules.failLease(state, lease, failure.cause());
      return;
    }
    CampaignRecord campaign = state.getCampaign(lease.getTask().campaignId());
    CampaignRecord.SetupFailure previous = campaign.setupFailures.get(lease.grant.workerId());
    int count = previous == null ? 0 : previous.count();
    long retryMillis =
        state.getNow() + (MIN_BACKOFF_MILLIS << Math.min(count, MAX_BACKOFF_DOUBLINGS));
    campaign.setupFailures.put(
        lease.grant.workerId(), new CampaignRecord.SetupFailure(failure, count + 1, retryMillis));
    // A worker's own fault must not use up a seed's attempts. Other jobs can depend on a control
    // build that no worker can start, so their attempts are always limited.
    if (lease.getTask() instanceof Task.Fuzz && !failsEverywhere(state, campaign)) {
      LeaseRules.releaseLease(state, lease);
    } else {
      LeaseRules.failLease(state, lease, failure.cause());
    }
  }

  /** Returns the cause if the campaign's target starts on no live worker, or survives no run. */
  static Optional<TaskResult.Failed> findFatalFailure(FarmState state, CampaignRecord campaign) {
    return findStartFailure(state, campaign).or(() -> findFailureOfEveryRun(campaign));
  }

  private static Optional<TaskResult.Failed> findFailureOfEveryRun(CampaignRecord campaign) {
    CampaignCounters counters = campaign.counters;
    if (counters.seedCount < MIN_FAILED_RUN_COUNT
        || counters.crashes.totalCount < counters.seedCount
        || counters.statistics.committedCount() >= MIN_USEFUL_COMMITS_PER_RUN * counters.seedCount
        || !campaign.findingIds.isEmpty()) {
      return Optional.empty();
    }
    String cause = counters.crashes.entries.get(0).example().cause();
    return Optional.of(
        new TaskResult.Failed(
            FailureKind.FAILED_SETUP,
            "all " + counters.seedCount + " runs failed early: " + cause));
  }

  private static Optional<TaskResult.Failed> findStartFailure(
      FarmState state, CampaignRecord campaign) {
    boolean hasRun = campaign.counters.seedCount > 0 || !campaign.findingIds.isEmpty();
    if (hasRun
        || state.getNow() - campaign.startMillis < GRACE_MILLIS
        || campaign.jobs.countUnfinishedReplays() > 0
        || !failsEverywhere(state, campaign)) {
      return Optional.empty();
    }
    return findRepeatedFailure(campaign);
  }

  /** One failure can be transient, such as a port conflict, unless the campaign is invalid. */
  private static Optional<TaskResult.Failed> findRepeatedFailure(CampaignRecord campaign) {
    return campaign.setupFailures.values().stream()
        .filter(
            failure -> failure.count() > 1 || failure.last().kind() == FailureKind.INVALID_SETUP)
        .map(CampaignRecord.SetupFailure::last)
        .findFirst();
  }

  /** Returns the cause if a campaign ends without a useful run of its target. */
  static Optional<TaskResult.Failed> findFinalFailure(CampaignRecord campaign) {
    return campaign.setupFailures.values().stream()
        .filter(unused -> campaign.counters.seedCount == 0 && campaign.findingIds.isEmpty())
        .map(CampaignRecord.SetupFailure::last)
        .findFirst()
        .or(() -> findFailureOfEveryRun(campaign));
  }

  private static boolean failsEverywhere(FarmState state, CampaignRecord campaign) {
    return !campaign.setupFailures.isEmpty()
        && state.workers.values().stream()
            .allMatch(
                worker -> !worker.live || campaign.setupFailures.containsKey(worker.identity.id()));
  }
}
