package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.Task;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.queue.CampaignQueue;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.JobQueue;
import isofarm.coordinator.queue.Priority;
import isofarm.coordinator.queue.RunningJob;
import isofarm.history.run.RunParameters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Derives the leader's {@link JobQueue} and its instructions to workers from the state. */
public final class SchedulingPolicy {
  private static final long MIN_HEARTBEAT_MILLIS = 500;

  /**
   * Limits the leader's load. A worker suspects a silent leader only after its heartbeat interval,
   * which is 1.6 s with 1,000 workers.
   */
  private static final long MAX_HEARTBEATS_PER_SECOND = 625;

  private static final int HEARTBEATS_PER_LEASE_TIMEOUT = 12;

  /** A job other than a seed gets a second worker once its holder's heartbeat is this late. */
  private static final long BACKUP_DELAY_MILLIS = 3_000;

  /** The longest run of a seed that is reassigned after fuzzing has ended. */
  private static final long DRAINING_RUN_MILLIS = 10_000;

  /** A run that has not ended this long after it was told to is no longer expected to end soon. */
  private static final long PREEMPTION_TIMEOUT_MILLIS = 5_000;

  private final FarmState state;
  private final long heartbeatMillis;

  SchedulingPolicy(FarmState state, Timeouts timeouts) {
    this.state = state;
    this.heartbeatMillis =
        Math.min(
            Math.max(
                MIN_HEARTBEAT_MILLIS, 1000L * state.workers.size() / MAX_HEARTBEATS_PER_SECOND),
            timeouts.lease().toMillis() / HEARTBEATS_PER_LEASE_TIMEOUT);
  }

  /** Returns the commands that start the queued campaigns which wait for no earlier one. */
  public List<Command> planStarts() {
    return state.listActiveCampaigns().stream()
        .filter(this::isStartable)
        .<Command>map(
            campaign ->
                new Command.StartCampaign(
                    campaign.getId(), RetestPolicy.planCampaign(state, campaign)))
        .toList();
  }

  public boolean hasStartableCampaign() {
    return state.listActiveCampaigns().stream().anyMatch(this::isStartable);
  }

  /**
   * Returns the waiting jobs. The queue reads the state, so it must not outlive this view.
   *
   * @param pendingGrants the decisions that are submitted, but perhaps not applied yet
   * @param replays the replay jobs without a result
   */
  public JobQueue createQueue(
      Collection<Command.GrantLease> pendingGrants, List<Task.Replay> replays) {
    List<CampaignRecord> started =
        state.listActiveCampaigns().stream()
            .filter(campaign -> campaign.state != CampaignState.QUEUED || isStartable(campaign))
            .sorted(Comparator.comparingLong(campaign -> campaign.lastTaskId))
            .toList();
    return new JobQueue(
        started.stream()
            .map(campaign -> createCampaignQueue(campaign, started.size(), pendingGrants, replays))
            .toList(),
        new PlacementPolicy(state, pendingGrants)::mayRun);
  }

  /** Returns how many other slots may run the replays of the lease {@code taskId}. */
  public int countHelpers(long taskId) {
    Lease lease = state.leases.get(taskId);
    if (lease == null) {
      return 0;
    }
    int coreLimit =
        createQueue(List.of(), List.of())
            .getCampaign(lease.getTask().campaignId())
            .computeCoreLimit(getPriority(lease));
    return Math.max(0, coreLimit / lease.grant.coreCount() - 1);
  }

  /**
   * Returns the leases whose slots {@code queue} can expect to get, now or by preemption.
   *
   * @param preemptionMillis by task id, the cluster time at which a run was told to end
   */
  public List<RunningJob> listPreemptibleJobs(JobQueue queue, Map<Long, Long> preemptionMillis) {
    long minAgeMillis = queue.computeMinVictimAgeMillis();
    List<RunningJob> running = new ArrayList<>();
    if (minAgeMillis == Long.MAX_VALUE) {
      return running;
    }
    for (Lease lease : state.leases.values()) {
      long ageMillis = state.getNow() - lease.startMillis;
      Long endMillis =
          hasFuzzingEnded(lease)
              ? Long.valueOf(state.getCampaign(lease.getTask().campaignId()).fuzzEndMillis)
              : preemptionMillis.get(lease.getTask().taskId());
      boolean isCandidate =
          endMillis == null
              ? ageMillis >= minAgeMillis
              : state.getNow() - endMillis < PREEMPTION_TIMEOUT_MILLIS;
      if (isCandidate && !isSilent(lease) && occupiesSlot(lease)) {
        running.add(
            new RunningJob(
                lease.getTask(),
                getPriority(lease),
                lease.grant.slot(),
                ageMillis,
                endMillis != null));
      }
    }
    return running;
  }

  /** Returns the task for a seed that is leased now. */
  public Task.Fuzz createFuzzTask(String campaignId, long seed, RunParameters parameters) {
    CampaignRecord campaign = state.getCampaign(campaignId);
    long drainMillis =
        campaign.state == CampaignState.DRAINING
            ? campaign.drainEndMillis - state.getNow()
            : campaign.getCampaign().drainTimeout().toMillis();
    long limitMillis =
        campaign.isFuzzing(state.getNow())
            ? campaign.fuzzEndMillis - state.getNow()
            : Math.min(DRAINING_RUN_MILLIS, drainMillis / 2);
    return new Task.Fuzz(0, campaignId, seed, parameters, Duration.ofMillis(limitMillis));
  }

  /** Answers a heartbeat. A lease never restarts, so stale state cannot drop a valid task. */
  public HeartbeatReply answerHeartbeat(Heartbeat heartbeat, Set<Long> preemptedIds) {
    WorkerRecord worker = state.workers.get(heartbeat.worker().id());
    List<Long> droppedIds =
        heartbeat.tasks().stream()
            .map(Heartbeat.HeldTask::taskId)
            .filter(id -> id < state.nextTaskId && !state.leases.containsKey(id))
            .filter(id -> worker == null || !worker.wasRecorded(id))
            .toList();
    List<Long> expiringIds =
        worker == null
            ? List.of()
            : worker.taskIds.stream()
                .filter(id -> preemptedIds.contains(id) || hasFuzzingEnded(state.getLease(id)))
                .toList();
    List<CampaignRecord> active = state.listActiveCampaigns();
    return new HeartbeatReply(
        droppedIds,
        expiringIds,
        active.stream()
            .filter(campaign -> campaign.state == CampaignState.FUZZING)
            .map(CampaignRecord::getId)
            .toList(),
        active.stream()
            .mapToInt(campaign -> campaign.getCampaign().target().getMaxInstanceCount())
            .max()
            .orElse(Integer.MAX_VALUE),
        Duration.ofMillis(heartbeatMillis));
  }

  /** Returns the number of slots that may run the tasks of {@code campaign}. */
  static int countUsableSlots(FarmState state, CampaignRecord campaign) {
    Integer limit = campaign.getCampaign().target().maxInstances();
    return limit == null
        ? state.liveSlotCount
        : (int) Math.min(state.liveSlotCount, (long) limit * campaign.usedSlots.size());
  }

  private boolean isStartable(CampaignRecord campaign) {
    return campaign.state == CampaignState.QUEUED
        && (!campaign.header.submission().queued()
            || campaign.header.index() == state.activeIndexes.first());
  }

  private CampaignQueue createCampaignQueue(
      CampaignRecord campaign,
      int campaignCount,
      Collection<Command.GrantLease> pendingGrants,
      List<Task.Replay> replays) {
    String id = campaign.getId();
    int slotCount =
        Math.min(countUsableSlots(state, campaign), state.liveSlotCount / campaignCount);
    int coreCount = campaign.getCampaign().target().getCoreCount();
    // A campaign starts at the next lease request, and until then can preempt to cause one.
    boolean isFuzzing = campaign.isFuzzing(state.getNow()) || isStartable(campaign);
    CampaignQueue queue =
        new CampaignQueue(
            id,
            new CampaignQueue.Progress(
                isFuzzing,
                state.getNow(),
                campaign.getCampaign().duration().toMillis(),
                slotCount,
                campaign.caseIds.size(),
                campaign.usage,
                !campaign.getCampaign().target().faults().isEmpty()));
    Set<String> grantedIds = new HashSet<>();
    for (Command.GrantLease grant : pendingGrants) {
      if (grant.task().campaignId().equals(id)) {
        queue.addNewLease(grant.task(), grant.priority(), grant.coreCount());
        if (!grant.newSeed()) {
          grantedIds.add(grant.task().getJobId());
        }
      }
    }
    for (Backlog.Entry entry : listJobs(campaign, replays)) {
      if (entry.task() instanceof Task.FindingTask && isRunning(entry.job())) {
        queue.addFindingLease(entry.priority(), coreCount);
      } else if (isWaiting(entry)
          && (grantedIds.isEmpty() || !grantedIds.contains(entry.task().getJobId()))) {
        queue.addJob(
            new Job(id, entry.task(), entry.priority(), coreCount, entry.job().failureCount));
      }
    }
    if (isFuzzing) {
      queue.addJob(new Job(id, null, Priority.FUZZ, coreCount, 0));
    }
    return queue;
  }

  /** Returns every unfinished job but new seeds. A replay has the priority of its owner. */
  List<Backlog.Entry> listJobs(CampaignRecord campaign, List<Task.Replay> replays) {
    List<Backlog.Entry> entries = new ArrayList<>(state.getBacklog(campaign).listEntries());
    Map<Long, Priority> ownerPriorities = new HashMap<>();
    for (Task.Replay replay : replays) {
      Lease owner = state.leases.get(replay.ownerTaskId());
      if (owner != null && replay.campaignId().equals(campaign.getId())) {
        Priority priority =
            ownerPriorities.computeIfAbsent(replay.ownerTaskId(), unused -> getPriority(owner));
        entries.add(new Backlog.Entry(replay, priority, campaign.getJob(replay.getJobId())));
      }
    }
    campaign.seeds.pending.forEach(
        (seed, parameters) -> {
          Task task = createFuzzTask(campaign.getId(), seed, parameters);
          entries.add(new Backlog.Entry(task, Priority.FUZZ, campaign.getJob(task.getJobId())));
        });
    return entries;
  }

  /** A job's priority can change during its lease, for example when its group gets a case. */
  private Priority getPriority(Lease lease) {
    Task task = lease.getTask();
    return task instanceof Task.FindingTask
        ? state.getBacklog(state.getCampaign(task.campaignId())).getLeasePriority(task.taskId())
        : lease.grant.priority();
  }

  private boolean isWaiting(Backlog.Entry entry) {
    return state.getNow() >= entry.getEarliestMillis()
        && !Backlog.hasFailed(entry.job())
        && !isRunning(entry.job());
  }

  private boolean isRunning(JobRecord job) {
    return !job.taskIds.stream().map(state::getLease).allMatch(this::isSilent);
  }

  private boolean isSilent(Lease lease) {
    return state.getNow() - state.getHolder(lease).heardMillis
        >= heartbeatMillis + BACKUP_DELAY_MILLIS;
  }

  /** Returns false if the slot has a newer lease, so that this one only awaits its result. */
  private boolean occupiesSlot(Lease lease) {
    return state.getHolder(lease).taskIds.tailSet(lease.getTask().taskId(), false).stream()
        .noneMatch(
            taskId -> state.getLease(taskId).grant.slot().index() == lease.grant.slot().index());
  }

  private boolean hasFuzzingEnded(Lease lease) {
    CampaignRecord campaign = state.getCampaign(lease.getTask().campaignId());
    return lease.getTask() instanceof Task.Fuzz
        && campaign.state == CampaignState.DRAINING
        && lease.startMillis < campaign.fuzzEndMillis;
  }
}
