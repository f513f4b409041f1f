package isofarm.coordinator.state;

import isofarm.api.work.Task;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.Priority;
import isofarm.coordinator.queue.Slot;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a slot may run a job. */
final class PlacementPolicy {
  /** From this count on, a job is suspected of killing workers. */
  private static final int SUSPECT_FAILURE_COUNT = 2;

  private final FarmState state;
  private final Collection<Command.GrantLease> pendingGrants;

  /** Creates the policy. {@code pendingGrants} are submitted, but perhaps not applied yet. */
  PlacementPolicy(FarmState state, Collection<Command.GrantLease> pendingGrants) {
    this.state = state;
    this.pendingGrants = pendingGrants;
  }

  boolean mayRun(Slot slot, Job job) {
    CampaignRecord campaign = state.getCampaign(job.campaignId());
    if (SetupPolicy.isBackingOff(state, campaign, slot.worker().id())
        || !mayStartInstance(slot, campaign)) {
      return false;
    }
    if (job.priority() == Priority.RETEST && isReservedForFuzzing(slot, campaign)) {
      return false;
    }
    List<Command.GrantLease> held = listGrants(slot.worker().id());
    // With one suspect per worker, a job that kills workers does not use up other jobs' attempts.
    return hasFreeCores(slot, job, held)
        && (job.failureCount() < SUSPECT_FAILURE_COUNT || held.stream().noneMatch(this::isSuspect))
        && held.stream().noneMatch(grant -> isSameJob(grant.task(), job.task()));
  }

  /** Retests exist from the start, and could otherwise take all of a short campaign's time. */
  private boolean isReservedForFuzzing(Slot slot, CampaignRecord campaign) {
    int usableCount =
        Math.min(slot.worker().slotCount(), campaign.getCampaign().target().getMaxInstanceCount());
    return campaign.isFuzzing(state.getNow())
        && (usableCount == 1 ? campaign.seeds.issuedCount == 0 : slot.index() >= usableCount / 2);
  }

  /**
   * A slot keeps its instance between tasks, so it counts until its worker is lost. Campaigns with
   * equal limits share them, since they may use one server.
   */
  private boolean mayStartInstance(Slot slot, CampaignRecord campaign) {
    Integer limit = campaign.getCampaign().target().maxInstances();
    if (limit == null) {
      return true;
    }
    if (slot.index() >= limit) {
      return false;
    }
    String host = slot.worker().host();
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
    for (Command.GrantLease grant : pendingGrants) {
      if (grant.slot().worker().host().equals(host)
          && sharingIds.contains(grant.task().campaignId())) {
        used.add(Map.entry(grant.slot().worker().id(), grant.slot().index()));
      }
    }
    return used.size() < limit || used.contains(Map.entry(slot.worker().id(), slot.index()));
  }

  /** Only a slot's newest lease runs. A job with more cores than the worker has runs alone. */
  private static boolean hasFreeCores(Slot slot, Job job, List<Command.GrantLease> held) {
    Map<Integer, Integer> coreCounts = new HashMap<>();
    held.forEach(grant -> coreCounts.put(grant.slot().index(), grant.coreCount()));
    coreCounts.put(slot.index(), job.coreCount());
    return coreCounts.size() == 1
        || coreCounts.values().stream().mapToInt(count -> count).sum() <= slot.worker().slotCount();
  }

  private List<Command.GrantLease> listGrants(String workerId) {
    return Stream.concat(
            Stream.ofNullable(state.workers.get(workerId))
                .flatMap(worker -> worker.taskIds.stream())
                .map(taskId -> state.getLease(taskId).grant),
            pendingGrants.stream().filter(grant -> grant.slot().worker().id().equals(workerId)))
        .toList();
  }

  private boolean isSuspect(Command.GrantLease grant) {
    return state.getCampaign(grant.task().campaignId()).getJob(grant.task().getJobId()).failureCount
        >= SUSPECT_FAILURE_COUNT;
  }

  private static boolean isSameJob(Task task, @Nullable Task other) {
    return other != null
        && task.campaignId().equals(other.campaignId())
        && task.getJobId().equals(other.getJobId());
  }
}
