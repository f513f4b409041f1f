package isofarm.coordinator.state;

import isofarm.api.work.Task;
import isofarm.api.work.WorkerIdentity;
import isofarm.coordinator.queue.Assignment;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.Placement;
import isofarm.coordinator.queue.Slot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides whether a slot may run a job. */
final class PlacementPolicy implements Placement {
  /** From this count on, a job is suspected of killing workers. */
  private static final int SUSPECT_FAILURE_COUNT = 2;

  private final FarmState state;

  /** By host, the assignments that have no lease yet. */
  private final Map<String, List<Assignment>> pendingByHost = new HashMap<>();

  private final Map<String, CoreCounts> coreCountsByWorkerId = new HashMap<>();
  private final Map<String, List<HeldJob>> heldJobsByWorkerId = new HashMap<>();
  private final Map<String, Boolean> hasSandboxByCampaignId = new HashMap<>();

  private @Nullable Map<String, List<WorkerRecord>> liveWorkersByHost;

  /** A lease or an assignment of one worker. */
  private record HeldJob(String campaignId, String jobId, int effort) {
    static HeldJob fromAssignment(Assignment assignment) {
      return new HeldJob(
          assignment.job().campaignId(),
          assignment.job().getId(),
          getEffort(assignment.job().task()));
    }

    static HeldJob fromLease(Lease lease) {
      return new HeldJob(
          lease.getTask().campaignId(), lease.getTask().getJobId(), getEffort(lease.getTask()));
    }

    /** One worker may run several {@link ParallelAttempts}. */
    private static int getEffort(@Nullable Task task) {
      return task instanceof Task.Reduce reduce ? reduce.missCount() : 0;
    }
  }

  /** The cores that the newest jobs of one worker's slots occupy. */
  private static final class CoreCounts {
    final Map<Integer, Integer> countsBySlotIndex = new HashMap<>();
    int sum;

    void setCount(int slotIndex, int coreCount) {
      sum += coreCount - Objects.requireNonNullElse(countsBySlotIndex.put(slotIndex, coreCount), 0);
    }
  }

  PlacementPolicy(FarmState state) {
    this.state = state;
  }

  @Override
  public void addAssignment(Assignment assignment) {
    pendingByHost
        .computeIfAbsent(assignment.slot().worker().getMachineName(), unused -> new ArrayList<>())
        .add(assignment);
    getCoreCounts(assignment.slot().worker())
        .setCount(assignment.slot().index(), assignment.coreCount());
    // A new seed is neither a suspect nor another job.
    if (assignment.job().task() != null) {
      getHeldJobs(assignment.slot().worker()).add(HeldJob.fromAssignment(assignment));
    }
  }

  @Override
  public boolean isPermitted(Assignment assignment) {
    Slot slot = assignment.slot();
    Job job = assignment.job();
    CampaignRecord campaign = state.getCampaign(job.campaignId());
    if (!mayOpenBuild(slot, campaign) || isReservedForSandbox(slot, job, campaign)) {
      return false;
    }
    if (job.task() instanceof Task.Retest && isReservedForFuzzing(slot, campaign)) {
      return false;
    }
    if (job.task() == null) {
      return true;
    }
    String workerId = slot.worker().id();
    if (job.task() instanceof Task.FindingTask
        && SetupPolicy.needsSeed(campaign, workerId)
        && WorkPolicy.issuesSeeds(state, campaign)) {
      return false;
    }
    if (campaign.getJob(job.getId()).failedWorkerIds.contains(workerId)
        && SetupPolicy.hasUntriedWorker(state, workerId, job.task())) {
      return false;
    }
    HeldJob added = HeldJob.fromAssignment(assignment);
    List<HeldJob> held = getHeldJobs(slot.worker());
    // With one suspect per worker, a job that kills workers does not use up other jobs' attempts.
    return (!isSuspect(added) || held.stream().noneMatch(this::isSuspect)) && !held.contains(added);
  }

  @Override
  public boolean acceptsCampaign(Slot slot, String campaignId, int coreCount) {
    return hasFreeCores(slot, coreCount) && mayOpenBuild(slot, state.getCampaign(campaignId));
  }

  @Override
  public int countMissingCores(Slot slot, int coreCount) {
    int slotCount = slot.worker().slotCount();
    return Math.max(
        0, getCoreCounts(slot.worker()).sum + Math.min(coreCount, slotCount) - slotCount);
  }

  private boolean mayOpenBuild(Slot slot, CampaignRecord campaign) {
    return !SetupPolicy.isBackingOff(state, campaign, slot.worker().id())
        && mayStartInstance(slot, campaign);
  }

  /**
   * Without any worker that has the sandbox, the job is leased, so that its failure is recorded.
   */
  private boolean isReservedForSandbox(Slot slot, Job job, CampaignRecord campaign) {
    return campaign.counters.nativeWorkerIds.contains(slot.worker().id())
        && needsSandbox(job.task(), campaign)
        && hasSandboxByCampaignId.computeIfAbsent(
            campaign.getId(),
            unused -> SetupPolicy.streamSandboxWorkerIds(state, campaign).findAny().isPresent());
  }

  /** Shrinking can also move a native finding into the sandbox, which only a failure reveals. */
  private boolean needsSandbox(@Nullable Task task, CampaignRecord campaign) {
    if (task instanceof Task.Replay replay) {
      Lease owner = state.leases.get(replay.ownerTaskId());
      return owner != null && needsSandbox(owner.getTask(), campaign);
    }
    FindingRecord reference =
        task instanceof Task.Match match ? state.findings.get(match.referenceId()) : null;
    if (reference != null && reference.upload.origin().target().usesSandbox()) {
      return true;
    }
    return task instanceof Task.FindingTask findingTask
        && (state.getFinding(findingTask.findingId()).upload.origin().target().usesSandbox()
            || !Collections.disjoint(
                campaign.counters.nativeWorkerIds,
                campaign.getJob(task.getJobId()).failedWorkerIds));
  }

  /** Retests exist from the start, and could otherwise take all of a short campaign's time. */
  private boolean isReservedForFuzzing(Slot slot, CampaignRecord campaign) {
    int usableCount =
        Math.min(slot.worker().slotCount(), campaign.getCampaign().target().getMaxInstanceCount());
    return WorkPolicy.issuesSeeds(state, campaign)
        && (usableCount == 1 ? campaign.seeds.issuedCount == 0 : slot.index() >= usableCount / 2);
  }

  /**
   * A slot keeps its instance between tasks, so it counts until its worker is lost, or has stopped
   * the instance after the campaign's end. Campaigns with equal limits share them, since they may
   * use one server.
   */
  private boolean mayStartInstance(Slot slot, CampaignRecord campaign) {
    Integer limit = campaign.getCampaign().target().maxInstances();
    if (limit == null) {
      return true;
    }
    if (slot.index() >= limit) {
      return false;
    }
    String host = slot.worker().getMachineName();
    Set<Map.Entry<String, Integer>> used = new HashSet<>();
    Set<String> sharingIds = new HashSet<>();
    for (CampaignRecord other : state.listActiveCampaigns()) {
      if (limit.equals(other.getCampaign().target().maxInstances())) {
        sharingIds.add(other.getId());
        other
            .usedSlots
            .getOrDefault(host, Collections.emptyNavigableMap())
            .forEach(
                (workerId, indexes) ->
                    indexes.forEach(index -> used.add(Map.entry(workerId, index))));
      }
    }
    for (WorkerRecord worker : listLiveWorkers(host)) {
      worker.instanceLimits.forEach(
          (index, slotLimit) -> {
            if (slotLimit.equals(limit)) {
              used.add(Map.entry(worker.identity.id(), index));
            }
          });
    }
    for (Assignment grant : pendingByHost.getOrDefault(host, List.of())) {
      if (sharingIds.contains(grant.job().campaignId())) {
        used.add(Map.entry(grant.slot().worker().id(), grant.slot().index()));
      }
    }
    return used.size() < limit || used.contains(Map.entry(slot.worker().id(), slot.index()));
  }

  private List<WorkerRecord> listLiveWorkers(String host) {
    if (liveWorkersByHost == null) {
      liveWorkersByHost =
          state.workers.values().stream()
              .filter(worker -> worker.live)
              .collect(Collectors.groupingBy(worker -> worker.identity.getMachineName()));
    }
    return liveWorkersByHost.getOrDefault(host, List.of());
  }

  /** Only a slot's newest lease runs. A job with more cores than the worker has runs alone. */
  private boolean hasFreeCores(Slot slot, int coreCount) {
    CoreCounts counts = getCoreCounts(slot.worker());
    int otherCount = counts.sum - counts.countsBySlotIndex.getOrDefault(slot.index(), 0);
    return otherCount == 0 || otherCount + coreCount <= slot.worker().slotCount();
  }

  private CoreCounts getCoreCounts(WorkerIdentity worker) {
    return coreCountsByWorkerId.computeIfAbsent(
        worker.id(),
        workerId -> {
          CoreCounts counts = new CoreCounts();
          state
              .getLeaseIndex()
              .visitRunningLeases(
                  workerId, grant -> counts.setCount(grant.slot().index(), grant.coreCount()));
          return counts;
        });
  }

  private List<HeldJob> getHeldJobs(WorkerIdentity worker) {
    return heldJobsByWorkerId.computeIfAbsent(
        worker.id(),
        workerId ->
            state.getLeaseIndex().getLeases(workerId).stream()
                .map(HeldJob::fromLease)
                .collect(Collectors.toCollection(ArrayList::new)));
  }

  private boolean isSuspect(HeldJob job) {
    return state.getCampaign(job.campaignId).getJob(job.jobId).failureCount
        >= SUSPECT_FAILURE_COUNT;
  }
}
