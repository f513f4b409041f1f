package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.campaign.CampaignState;
import isofarm.api.finding.Shape;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.Task;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.ScheduleRef;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Queries of the state. Every result is immutable; an unknown id throws {@link ApiException}. */
public final class StateView {
  private static final long MIN_HEARTBEAT_MILLIS = 500;
  private static final long HEARTBEAT_MILLIS_PER_WORKER = 5;
  private static final int HEARTBEATS_PER_LEASE_TIMEOUT = 12;

  private final FarmState state;

  StateView(FarmState state) {
    this.state = state;
  }

  /** The work that a lease request would receive. */
  public enum Work {
    NONE,
    FUZZ,
    /** A shrink, confirmation or retest, or a task that was granted to this request already. */
    OTHER
  }

  /**
   * A finding with the references to its schedules.
   *
   * @param groupId empty until the case is published
   */
  public record StoredFinding(
      Command.AddFinding upload,
      @Nullable ScheduleRef checkpoint,
      @Nullable CaseRef publishedCase,
      @Nullable CaseRef smallestConfirmed,
      String groupId,
      double publishedAfterSeconds) {}

  public ReportView getReports() {
    return new ReportView(state);
  }

  public CampaignDefinition getDefinition(String campaignId) {
    CampaignRecord campaign = state.getCampaign(campaignId);
    return new CampaignDefinition(
        campaign.getId(), campaign.getCampaign(), campaign.header.submission().bundleHash());
  }

  /** Returns, by id, the next seed of each campaign that can issue one. */
  public Map<String, Long> listNextSeeds() {
    Map<String, Long> seeds = new TreeMap<>();
    for (CampaignRecord campaign : CampaignRules.listRunnableCampaigns(state)) {
      if (campaign.state != CampaignState.DRAINING) {
        seeds.put(
            campaign.getId(), campaign.header.submission().baseSeed() + campaign.seeds.issuedCount);
      }
    }
    return seeds;
  }

  public Set<String> listActiveCampaignIds() {
    return state.listActiveCampaigns().stream()
        .map(CampaignRecord::getId)
        .collect(Collectors.toSet());
  }

  public Work findWork(LeaseRequest request) {
    String workerId = request.worker().id();
    WorkerRecord worker = state.workers.get(workerId);
    if (worker != null
        && LeaseRules.findGrantedTask(state, worker, request.requestId()).isPresent()) {
      return Work.OTHER;
    }
    return TaskSelection.selectJob(state, workerId, request.slotIndex(), request.standby())
        .map(choice -> choice.kind() == TaskKind.FUZZ ? Work.FUZZ : Work.OTHER)
        .orElse(Work.NONE);
  }

  /** Returns an upper bound on the number of lease requests that would receive a task now. */
  public int countAvailableTasks() {
    return listNextSeeds().isEmpty()
        ? state.listActiveCampaigns().stream()
            .mapToInt(campaign -> campaign.jobs.countQueued())
            .sum()
        : Integer.MAX_VALUE;
  }

  /** Returns whether some standby slot would receive a shrink now. */
  public boolean hasStandbyTask() {
    return TaskSelection.hasStartableShrink(state);
  }

  /** Returns how many slots may replay trials without taking the share of fuzzing. */
  public int countHelperSlots() {
    int busyCount =
        state.listActiveCampaigns().stream()
            .mapToInt(campaign -> campaign.jobs.countLeasedReplays())
            .sum();
    double share = listNextSeeds().isEmpty() ? 1 : TaskSelection.computeReplayShare(state);
    return Math.max(0, (int) (share * state.liveSlotCount) - busyCount);
  }

  public Optional<Task> findLeasedTask(String workerId, long taskId) {
    return Optional.ofNullable(state.leases.get(taskId))
        .filter(lease -> lease.grant.workerId().equals(workerId))
        .map(Lease::getTask);
  }

  /** Answers a heartbeat. A lease never restarts, so stale state cannot drop a valid task. */
  public HeartbeatReply answerHeartbeat(Heartbeat heartbeat, int waitingTrialCount) {
    List<Long> droppedIds = new ArrayList<>();
    List<Long> expiringIds = new ArrayList<>();
    for (Heartbeat.HeldTask held : heartbeat.tasks()) {
      Lease lease = state.leases.get(held.taskId());
      if (lease == null && held.taskId() < state.nextTaskId) {
        droppedIds.add(held.taskId());
      } else if (lease != null
          && (hasFuzzingEnded(lease)
              || PreemptionRules.shouldYield(state, lease, waitingTrialCount))) {
        expiringIds.add(held.taskId());
      }
    }
    List<String> fuzzingIds =
        state.listActiveCampaigns().stream()
            .filter(campaign -> campaign.state == CampaignState.FUZZING)
            .map(CampaignRecord::getId)
            .toList();
    int slotLimit =
        state.listActiveCampaigns().stream()
            .mapToInt(campaign -> campaign.getCampaign().target().getMaxInstanceCount())
            .max()
            .orElse(Integer.MAX_VALUE);
    long intervalMillis =
        Math.min(
            Math.max(MIN_HEARTBEAT_MILLIS, HEARTBEAT_MILLIS_PER_WORKER * state.workers.size()),
            state.timeouts.lease().toMillis() / HEARTBEATS_PER_LEASE_TIMEOUT);
    return new HeartbeatReply(
        droppedIds, expiringIds, fuzzingIds, slotLimit, Duration.ofMillis(intervalMillis));
  }

  /**
   * Returns how many more findings of {@code shape} its quota admits; positive if none is durable.
   */
  public int countMissingFindings(String campaignId, Shape shape) {
    CampaignRecord campaign = state.getCampaign(campaignId);
    return FindingRules.computeQuota(state, campaign, shape)
        - FindingRules.listFindings(state, campaign, shape).size();
  }

  public StoredFinding getFinding(String findingId) {
    FindingRecord finding = state.getFinding(findingId);
    return new StoredFinding(
        finding.upload,
        finding.checkpoint,
        finding.publishedCase,
        finding.smallestConfirmed,
        finding.groupId,
        finding.publishedAfterSeconds);
  }

  public boolean needsCrashExample(String campaignId, String cause) {
    return state.getCampaign(campaignId).counters.crashes.needsExample(cause);
  }

  public String getCrashScheduleHash(String campaignId, int index) {
    List<CrashLog.Entry> entries = state.getCampaign(campaignId).counters.crashes.entries;
    String hash =
        index >= 0 && index < entries.size() ? entries.get(index).example().scheduleHash() : null;
    if (hash == null) {
      throw FarmState.describeMissing("target failure", String.valueOf(index));
    }
    return hash;
  }

  public String requireBundle(String hash) {
    if (!state.bundles.containsKey(hash)) {
      throw FarmState.describeMissing("bundle", hash);
    }
    return hash;
  }

  public Map<String, Notification> listNotifications() {
    return new TreeMap<>(state.notifications);
  }

  public Map<String, URI> listEndpoints() {
    return Map.copyOf(state.endpoints);
  }

  /** Returns whether a tick would have nothing to update except retention. */
  public boolean isIdle() {
    return state.activeIndexes.isEmpty() && state.workers.isEmpty();
  }

  private boolean hasFuzzingEnded(Lease lease) {
    CampaignRecord campaign = state.getCampaign(lease.getTask().campaignId());
    return lease.getTask() instanceof Task.Fuzz
        && campaign.state == CampaignState.DRAINING
        && lease.grant.startMillis() < campaign.fuzzEndMillis;
  }
}
