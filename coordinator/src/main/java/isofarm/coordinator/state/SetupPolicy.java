package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.work.FailureKind;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Tells a broken worker from a campaign whose target starts nowhere. */
final class SetupPolicy {
  private static final long MIN_BACKOFF_MILLIS = 250;
  private static final int MAX_BACKOFF_DOUBLINGS = 8;

  /** How long a campaign waits for a worker on which the target might start. */
  private static final long GRACE_MILLIS = 2_000;

  /** A stored build that starts nowhere is not tried on every worker of a large farm. */
  private static final int MAX_REPLACED_WORKER_COUNT = 5;

  private SetupPolicy() {}

  /**
   * A worker's own fault must not use up a job's attempts. While another worker may succeed, a
   * worker therefore uses at most one, and none if it cannot set up the campaign. A setup failure
   * of a job other than a seed can also be that of a control build which starts nowhere.
   */
  static boolean countsAsAttempt(FarmState state, String workerId, Task task, FailureKind kind) {
    CampaignRecord campaign = state.getCampaign(task.campaignId());
    if (kind == FailureKind.NO_SANDBOX) {
      return streamSandboxWorkerIds(state, campaign).allMatch(workerId::equals);
    }
    Set<String> failedIds = campaign.getJob(task.getJobId()).failedWorkerIds;
    if (streamWorkingIds(state, campaign)
        .allMatch(
            id ->
                id.equals(workerId)
                    || failedIds.contains(id)
                    || lacksInstanceSlot(state, campaign, id))) {
      return true;
    }
    return !failedIds.contains(workerId)
        && (kind == FailureKind.ERROR
            || !(task instanceof Task.Fuzz || campaign.setupFailures.containsKey(workerId)));
  }

  /**
   * Returns whether {@code task} is a retest or a comparison that another worker should try, if
   * {@code workerId} cannot run one of its builds.
   */
  static boolean hasUntriedWorker(FarmState state, String workerId, Task task) {
    CampaignRecord campaign = state.getCampaign(task.campaignId());
    Set<String> failedIds = campaign.getJob(task.getJobId()).failedWorkerIds;
    // A worker without the sandbox gets no job that needs it.
    Stream<String> candidateIds =
        campaign.counters.nativeWorkerIds.contains(workerId)
            ? streamWorkingIds(state, campaign)
                .filter(id -> !lacksInstanceSlot(state, campaign, id))
            : streamSandboxWorkerIds(state, campaign);
    return (task instanceof Task.Retest || task instanceof Task.Compare)
        && failedIds.size() < MAX_REPLACED_WORKER_COUNT
        && candidateIds.anyMatch(id -> !id.equals(workerId) && !failedIds.contains(id));
  }

  /** Returns the workers that may be able to replay the campaign's sandboxed schedules. */
  static Stream<String> streamSandboxWorkerIds(FarmState state, CampaignRecord campaign) {
    return streamWorkingIds(state, campaign)
        .filter(id -> !campaign.counters.nativeWorkerIds.contains(id))
        .filter(id -> !lacksInstanceSlot(state, campaign, id));
  }

  /** Returns whether other workers of its host hold all of the campaign's {@code max_instances}. */
  private static boolean lacksInstanceSlot(
      FarmState state, CampaignRecord campaign, String workerId) {
    Map<String, NavigableSet<Integer>> slots =
        campaign.usedSlots.get(
            requireNonNull(state.workers.get(workerId)).identity.getMachineName());
    return slots != null
        && !slots.containsKey(workerId)
        && slots.values().stream().mapToInt(Set::size).sum()
            >= campaign.getCampaign().target().getMaxInstanceCount();
  }

  static boolean isBackingOff(FarmState state, CampaignRecord campaign, String workerId) {
    CampaignRecord.SetupFailure failure = campaign.setupFailures.get(workerId);
    return failure != null
        && state.getNow() - failure.lastMillis()
            < (MIN_BACKOFF_MILLIS << Math.min(failure.count() - 1, MAX_BACKOFF_DOUBLINGS));
  }

  /** One failure can be transient, such as a port conflict, unless the campaign is invalid. */
  static boolean startsNowhere(FarmState state, CampaignRecord campaign) {
    return findFailure(campaign).isPresent()
        && state.getNow() - campaign.startMillis >= GRACE_MILLIS
        && (failsEveryKindOfJob(state, campaign)
            || PhasePolicy.streamRequiredJobs(state, campaign).findAny().isEmpty())
        && streamWorkingIds(state, campaign).findAny().isEmpty()
        && campaign.setupFailures.values().stream()
            .anyMatch(
                failure ->
                    failure.count() > 1 || failure.last().kind() == FailureKind.INVALID_SETUP);
  }

  /**
   * Returns whether only a seed can tell which build has caused a setup failure on {@code
   * workerId}.
   */
  static boolean needsSeed(CampaignRecord campaign, String workerId) {
    CampaignRecord.SetupFailure failure = campaign.setupFailures.get(workerId);
    return failure != null && failure.includesOtherJob() && findFailure(campaign).isPresent();
  }

  /**
   * Returns whether the required jobs are futile. Seeds must have failed twice on each live worker,
   * since only they start no other build. Another job must have failed too, since a case can start
   * under settings that the seeds did not draw.
   */
  private static boolean failsEveryKindOfJob(FarmState state, CampaignRecord campaign) {
    List<CampaignRecord.SetupFailure> failures =
        state.workers.values().stream()
            .filter(worker -> worker.live)
            .flatMap(worker -> Stream.ofNullable(campaign.setupFailures.get(worker.identity.id())))
            .toList();
    return failures.stream().allMatch(failure -> failure.seedCount() > 1)
        && failures.stream().anyMatch(CampaignRecord.SetupFailure::includesOtherJob);
  }

  /** Returns a setup failure of a campaign whose target has never run. */
  static Optional<TaskResult.Failed> findFailure(CampaignRecord campaign) {
    return campaign.setupFailures.values().stream()
        .filter(unused -> campaign.counters.seedCount == 0 && campaign.findingIds.isEmpty())
        .map(CampaignRecord.SetupFailure::last)
        .findFirst();
  }

  /** Returns the ids of the live workers without a setup failure. */
  private static Stream<String> streamWorkingIds(FarmState state, CampaignRecord campaign) {
    return state.workers.values().stream()
        .filter(worker -> worker.live)
        .map(worker -> worker.identity.id())
        .filter(id -> !campaign.setupFailures.containsKey(id));
  }
}
