package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Task;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.RunningJob;
import isofarm.coordinator.queue.Urgency;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Lists the leases whose slots a waiting job can get. */
final class PreemptionPolicy {
  /** A run that has not ended this long after it was told to is no longer expected to end soon. */
  private static final long END_TIMEOUT_MILLIS = 5_000;

  /**
   * A run cannot end during its target's start, which takes the slowest supported one this long.
   */
  private static final long LATE_END_TIMEOUT_MILLIS = 30_000;

  private final FarmState state;
  private final SchedulingPolicy scheduling;

  PreemptionPolicy(FarmState state, SchedulingPolicy scheduling) {
    this.state = state;
    this.scheduling = scheduling;
  }

  /** Returns by task id the runs that are preempted, or whose campaign has stopped fuzzing. */
  static NavigableMap<Long, Lease> listEndingRuns(FarmState state, Set<Long> preemptedIds) {
    NavigableMap<Long, Lease> runs = new TreeMap<>();
    for (long taskId : preemptedIds) {
      Optional.ofNullable(state.leases.get(taskId)).ifPresent(lease -> runs.put(taskId, lease));
    }
    for (CampaignRecord campaign : state.listActiveCampaigns()) {
      if (campaign.state == CampaignState.DRAINING) {
        state.getLeaseIndex().getLeases(campaign).stream()
            .filter(lease -> hasFuzzingEnded(state, lease))
            .forEach(lease -> runs.put(lease.getTask().taskId(), lease));
      }
    }
    return runs;
  }

  /** See {@link SchedulingPolicy#streamPreemptibleJobs}. */
  Stream<RunningJob> streamJobs(long minAgeMillis, Map<Long, Long> preemptionMillis) {
    Map<Long, Lease> endingRuns = listEndingRuns(state, preemptionMillis.keySet());
    Stream<RunningJob> ending =
        endingRuns.values().stream()
            .filter(this::holdsSlot)
            .flatMap(
                lease -> {
                  long delayMillis = state.getNow() - getEndMillis(lease, preemptionMillis);
                  return delayMillis < LATE_END_TIMEOUT_MILLIS
                      ? Stream.of(describeJob(lease, true, delayMillis >= END_TIMEOUT_MILLIS))
                      : Stream.empty();
                });
    Stream<Lease> runs =
        streamOldLeases(minAgeMillis)
            .filter(this::isPreemptibleRun)
            .filter(lease -> !endingRuns.containsKey(lease.getTask().taskId()));
    Stream<Lease> revocable = streamOldLeases(minAgeMillis).filter(this::isRevocable);
    return Stream.concat(
        ending,
        Stream.concat(runs, revocable)
            .filter(this::holdsSlot)
            .map(lease -> describeJob(lease, false, false)));
  }

  /** Task ids increase with the time of the grant. */
  private Stream<Lease> streamOldLeases(long minAgeMillis) {
    return state.leases.values().stream()
        .takeWhile(lease -> state.getNow() - lease.startMillis >= minAgeMillis);
  }

  /** A run that counts as one of its campaign's {@code seeds} must have its full length. */
  private boolean isPreemptibleRun(Lease lease) {
    return lease.getTask() instanceof Task.Fuzz run
        && state.getCampaign(run.campaignId()).getCampaign().seedCount() == null;
  }

  private boolean isRevocable(Lease lease) {
    if (!(lease.getTask() instanceof Task.FindingTask)) {
      return false;
    }
    Job job = scheduling.getJob(lease);
    return !job.isRequired()
        || (lease.getTask() instanceof Task.Reduce && job.urgency() == Urgency.REQUIRED);
  }

  private long getEndMillis(Lease run, Map<Long, Long> preemptionMillis) {
    return hasFuzzingEnded(state, run)
        ? state.getCampaign(run.getTask().campaignId()).fuzzEndMillis
        : requireNonNull(preemptionMillis.get(run.getTask().taskId()));
  }

  private boolean holdsSlot(Lease lease) {
    return !scheduling.isSilent(lease) && state.findNextLease(lease).isEmpty();
  }

  private RunningJob describeJob(Lease lease, boolean isEnding, boolean isLate) {
    return new RunningJob(
        lease.getTask(),
        lease.getTask() instanceof Task.FindingTask && !scheduling.getJob(lease).isRequired(),
        lease.grant.slot(),
        state.getNow() - lease.startMillis,
        isEnding,
        isLate);
  }

  private static boolean hasFuzzingEnded(FarmState state, Lease lease) {
    CampaignRecord campaign = state.getCampaign(lease.getTask().campaignId());
    return campaign.state == CampaignState.DRAINING
        && lease.getTask() instanceof Task.Fuzz
        && WorkPolicy.isOverdue(state, campaign, lease);
  }
}
