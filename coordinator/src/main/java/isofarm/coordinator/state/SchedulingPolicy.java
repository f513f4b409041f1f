package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.Task;
import isofarm.config.ExecutionRules;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.queue.Assignment;
import isofarm.coordinator.queue.CampaignQueue;
import isofarm.coordinator.queue.CoreBudget;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.queue.JobQueue;
import isofarm.coordinator.queue.RunningJob;
import isofarm.coordinator.queue.Urgency;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the leader's {@link JobQueue} and its instructions to workers from the state. */
public final class SchedulingPolicy {
  /** The age from which a drain reserves no slots for a reduction of the class first case. */
  private static final long RESERVATION_TIMEOUT_MILLIS = 60_000;

  private static final long MIN_HEARTBEAT_MILLIS = 500;

  /**
   * Limits the leader's load. A worker suspects a silent leader only after its heartbeat interval,
   * which is 1.6 s with 1,000 workers.
   */
  private static final long MAX_HEARTBEATS_PER_SECOND = 625;

  private static final int HEARTBEATS_PER_LEASE_TIMEOUT = 12;

  /** A job other than a seed gets a second worker once its holder's heartbeat is this late. */
  private static final long BACKUP_DELAY_MILLIS = 3_000;

  /** A run that has not ended this long after it was told to is no longer expected to end soon. */
  private static final long PREEMPTION_TIMEOUT_MILLIS = 5_000;

  /** A campaign waits this long for the client of an earlier one to print its verdict. */
  private static final long ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 15_000;

  private final FarmState state;
  private final long heartbeatMillis;
  private final Map<String, CampaignRecord> drainingCampaigns;

  SchedulingPolicy(FarmState state, Timeouts timeouts) {
    this.state = state;
    this.drainingCampaigns =
        state.listActiveCampaigns().stream()
            .filter(campaign -> campaign.state == CampaignState.DRAINING)
            .collect(Collectors.toMap(CampaignRecord::getId, campaign -> campaign));
    this.heartbeatMillis =
        Math.min(
            Math.max(
                MIN_HEARTBEAT_MILLIS, 1000L * state.workers.size() / MAX_HEARTBEATS_PER_SECOND),
            timeouts.lease().toMillis() / HEARTBEATS_PER_LEASE_TIMEOUT);
  }

  /**
   * Returns the commands that start the queued campaigns which wait for no earlier one, or else
   * those that record the verdicts for which they wait.
   */
  public List<Command> planStarts() {
    List<CampaignRecord> startable =
        state.listActiveCampaigns().stream().filter(this::isStartable).toList();
    List<Command> commands = new ArrayList<>();
    for (CampaignRecord campaign : startable) {
      if (state.listCampaigns(campaign.getCampaign().name()).stream()
          .noneMatch(CampaignRecord::lacksVerdictRecord)) {
        CampaignGate gate = state.getGate(campaign);
        String baselineId =
            gate.findAcceptedBuild()
                .flatMap(build -> gate.series.evidence.findDefinitionId(build, campaign))
                .orElse(null);
        commands.add(
            new Command.StartCampaign(campaign.getId(), null, baselineId, gate.listWaivedIds()));
      }
    }
    if (commands.size() < startable.size()) {
      commands.addAll(WaiverPolicy.planVerdicts(state));
    }
    return commands;
  }

  /**
   * Returns the waiting jobs. The queue reads the state, so it must not outlive this view.
   *
   * @param pendingGrants the decisions that are submitted, but perhaps not applied yet
   * @param replays by the task id of their owner, the replay jobs without a result
   */
  public JobQueue createQueue(
      Collection<Assignment> pendingGrants, Map<Long, Collection<Task.Replay>> replays) {
    PlacementPolicy placement = new PlacementPolicy(state);
    pendingGrants.forEach(placement::addAssignment);
    return new JobQueue(
        streamStartedCampaigns()
            .sorted(Comparator.comparingLong(campaign -> campaign.lastTaskId))
            .map(campaign -> createCampaignQueue(campaign, pendingGrants, replays))
            .toList(),
        placement);
  }

  /** Returns how many other slots may run the replays of the lease {@code taskId}. */
  public int countHelpers(long taskId) {
    Lease lease = state.leases.get(taskId);
    if (lease == null) {
      return 0;
    }
    int coreLimit =
        createBudget(state.getCampaign(lease.getTask().campaignId()))
            .computeCoreLimit(getJob(lease).jobClass());
    return Math.max(0, coreLimit / lease.grant.coreCount() - 1);
  }

  /**
   * Returns the leases whose slots a waiting job can get, best first: runs that are about to end,
   * other runs from the oldest, which lose no result, and jobs on findings. The stream reads the
   * state on demand.
   *
   * @param preemptionMillis by task id, the cluster time at which a run was told to end
   */
  public Stream<RunningJob> streamPreemptibleJobs(
      long minAgeMillis, Map<Long, Long> preemptionMillis) {
    List<Lease> ending = new ArrayList<>();
    List<Lease> runs = new ArrayList<>();
    List<Lease> findingLeases = new ArrayList<>();
    for (Lease lease : state.leases.values()) {
      Long endMillis =
          hasFuzzingEnded(lease)
              ? Long.valueOf(state.getCampaign(lease.getTask().campaignId()).fuzzEndMillis)
              : preemptionMillis.get(lease.getTask().taskId());
      boolean isOldEnough = endMillis == null && state.getNow() - lease.startMillis >= minAgeMillis;
      if (endMillis != null && state.getNow() - endMillis < PREEMPTION_TIMEOUT_MILLIS) {
        ending.add(lease);
      } else if (isOldEnough && lease.getTask() instanceof Task.Fuzz) {
        runs.add(lease);
      } else if (isOldEnough && lease.getTask() instanceof Task.FindingTask) {
        findingLeases.add(lease);
      }
    }
    Stream<Lease> revocable =
        findingLeases.stream()
            .filter(
                lease ->
                    !getJob(lease).isRequired()
                        || (lease.getTask() instanceof Task.Reduce
                            && getJob(lease).urgency() == Urgency.REQUIRED));
    return Stream.concat(
        streamRunningJobs(ending.stream(), true),
        streamRunningJobs(Stream.concat(runs.stream(), revocable), false));
  }

  private Stream<RunningJob> streamRunningJobs(Stream<Lease> leases, boolean isEnding) {
    return leases
        .filter(lease -> !isSilent(lease) && state.findNextLease(lease).isEmpty())
        .map(
            lease ->
                new RunningJob(
                    lease.getTask(),
                    lease.getTask() instanceof Task.FindingTask && !getJob(lease).isRequired(),
                    lease.grant.slot(),
                    state.getNow() - lease.startMillis,
                    isEnding));
  }

  /** Returns whether {@code execution: auto} may give a sandboxed run to {@code workerId}. */
  public boolean permitsSandbox(String campaignId, String workerId) {
    CampaignRecord campaign = state.getCampaign(campaignId);
    return ExecutionRules.permitsSandbox(campaign.getCampaign())
        && !campaign.counters.nativeWorkerIds.contains(workerId);
  }

  /** Returns the task for a new seed that is leased now. */
  public Task.Fuzz createFuzzTask(String campaignId, long seed, RunParameters parameters) {
    return createFuzzTask(state.getCampaign(campaignId), seed, parameters, true);
  }

  private Task.Fuzz createFuzzTask(
      CampaignRecord campaign, long seed, RunParameters parameters, boolean isNewSeed) {
    return new Task.Fuzz(
        0,
        campaign.getId(),
        seed,
        parameters,
        WorkPolicy.computeRunLimit(state, campaign, isNewSeed));
  }

  /** Returns the replies to the workers' latest {@code heartbeats}. */
  public WorkerInstructions createInstructions(
      Collection<Heartbeat> heartbeats, Set<Long> preemptedIds) {
    List<CampaignRecord> active = state.listActiveCampaigns();
    List<String> fuzzingIds =
        active.stream()
            .filter(campaign -> campaign.state == CampaignState.FUZZING)
            .map(CampaignRecord::getId)
            .toList();
    int slotLimit =
        active.stream()
            .mapToInt(campaign -> campaign.getCampaign().target().getMaxInstanceCount())
            .max()
            .orElse(Integer.MAX_VALUE);
    Duration interval = Duration.ofMillis(heartbeatMillis);
    Map<String, List<Long>> expiringIds =
        state.leases.values().stream()
            .filter(
                lease -> preemptedIds.contains(lease.getTask().taskId()) || hasFuzzingEnded(lease))
            .collect(
                Collectors.groupingBy(
                    Lease::getWorkerId,
                    Collectors.mapping(
                        lease -> lease.getTask().taskId(), Collectors.toUnmodifiableList())));
    Map<String, HeartbeatReply> replies = new HashMap<>();
    expiringIds.forEach(
        (workerId, ids) ->
            replies.put(
                workerId,
                new HeartbeatReply(
                    List.of(), ids, fuzzingIds, slotLimit, interval, state.cacheEpoch)));
    for (Heartbeat heartbeat : heartbeats) {
      String workerId = heartbeat.worker().id();
      List<Long> droppedIds = listDroppedIds(heartbeat);
      if (!droppedIds.isEmpty()) {
        replies.put(
            workerId,
            new HeartbeatReply(
                droppedIds,
                expiringIds.getOrDefault(workerId, List.of()),
                fuzzingIds,
                slotLimit,
                interval,
                state.cacheEpoch));
      }
    }
    return new WorkerInstructions(
        new HeartbeatReply(List.of(), List.of(), fuzzingIds, slotLimit, interval, state.cacheEpoch),
        Map.copyOf(replies));
  }

  private List<Long> listDroppedIds(Heartbeat heartbeat) {
    List<Long> droppedIds = new ArrayList<>();
    for (Heartbeat.HeldTask held : heartbeat.tasks()) {
      // After a restore, the id can be unissued, or belong to another worker's lease.
      WorkerRecord worker = state.workers.get(heartbeat.worker().id());
      if (worker == null
          || !(worker.taskIds.contains(held.taskId()) || worker.wasRecorded(held.taskId()))) {
        droppedIds.add(held.taskId());
      }
    }
    return droppedIds;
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
            || campaign.header.index() == state.activeIndexes.first())
        && state.listCampaigns(campaign.getCampaign().name()).stream()
            .noneMatch(this::expectsAcknowledgement);
  }

  private boolean expectsAcknowledgement(CampaignRecord campaign) {
    return campaign.state == CampaignState.FINISHED
        && campaign.lacksAcknowledgement()
        && state.getNow() - campaign.endMillis < ACKNOWLEDGEMENT_TIMEOUT_MILLIS;
  }

  private Stream<CampaignRecord> streamStartedCampaigns() {
    return state.listActiveCampaigns().stream()
        .filter(campaign -> campaign.state != CampaignState.QUEUED || isStartable(campaign));
  }

  /** A campaign starts at the next lease request, and until then can preempt to cause one. */
  private boolean isFuzzing(CampaignRecord campaign) {
    return WorkPolicy.issuesSeeds(state, campaign) || isStartable(campaign);
  }

  private CoreBudget createBudget(CampaignRecord campaign) {
    int slotCount =
        Math.min(
            countUsableSlots(state, campaign),
            state.liveSlotCount / (int) streamStartedCampaigns().count());
    return new CoreBudget(
        new CoreBudget.Progress(
            isFuzzing(campaign),
            state.getNow(),
            campaign.getCampaign().duration().toMillis(),
            slotCount,
            !campaign.caseIds.isEmpty()),
        campaign.usage);
  }

  private CampaignQueue createCampaignQueue(
      CampaignRecord campaign,
      Collection<Assignment> pendingGrants,
      Map<Long, Collection<Task.Replay>> replays) {
    String id = campaign.getId();
    int coreCount = campaign.getCampaign().target().getCoreCount();
    CoreBudget budget = createBudget(campaign);
    Set<String> grantedIds = new HashSet<>();
    for (Assignment grant : pendingGrants) {
      if (grant.job().campaignId().equals(id)) {
        budget.addAssignment(grant);
        grantedIds.add(grant.job().getId());
      }
    }
    Backlog backlog = state.getBacklog(campaign);
    List<Job> silentJobs = new ArrayList<>();
    for (Job job : backlog.listLeasedJobs()) {
      if (isRunning(campaign.getJob(job.getId()))) {
        budget.addFindingLease(
            isSlowFirstReduction(campaign, job) ? JobClass.REDUCTION : job.jobClass(), coreCount);
      } else {
        silentJobs.add(job);
      }
    }
    Predicate<Job> isWaiting =
        job ->
            job.task() == null || (isWaiting(campaign, job) && !grantedIds.contains(job.getId()));
    if (PhasePolicy.awaitsOnlyLabels(state, campaign)) {
      isWaiting =
          isWaiting.and(job -> job.task() instanceof Task.Replay || LabelJobs.isFirstLabel(job));
    }
    CampaignQueue queue = new CampaignQueue(id, budget, coreCount);
    for (JobClass jobClass : JobClass.values()) {
      Stream<Job> findingJobs = backlog.getWaitingJobs(jobClass).stream();
      if (!silentJobs.isEmpty()) {
        findingJobs =
            Stream.concat(
                    findingJobs, silentJobs.stream().filter(job -> job.jobClass() == jobClass))
                .sorted(Job.ORDER);
      }
      Stream<Job> shortJobs =
          jobClass == JobClass.FUZZING
              ? streamSeeds(campaign)
              : streamReplays(id, jobClass, replays);
      queue.addClass(jobClass, findingJobs.filter(isWaiting), shortJobs.filter(isWaiting));
    }
    return queue;
  }

  /** Returns the seeds that await another lease, and then a new one if the campaign fuzzes. */
  Stream<Job> streamSeeds(CampaignRecord campaign) {
    return Stream.concat(
        campaign.seeds.pending.entrySet().stream()
            .map(seed -> createFuzzTask(campaign, seed.getKey(), seed.getValue(), false))
            .map(task -> Job.forTask(task, JobClass.FUZZING, Urgency.REQUIRED, Job.Rank.DEFAULT)),
        isFuzzing(campaign) ? Stream.of(Job.forNewSeed(campaign.getId())) : Stream.empty());
  }

  /** A replay has the class, the urgency and the rank of its owner. */
  private Stream<Job> streamReplays(
      String campaignId, JobClass jobClass, Map<Long, Collection<Task.Replay>> replays) {
    record Owner(Job job, Collection<Task.Replay> replays) {}
    return replays.entrySet().stream()
        .filter(entry -> state.leases.containsKey(entry.getKey()))
        .map(entry -> new Owner(getJob(state.getLease(entry.getKey())), entry.getValue()))
        .filter(
            owner -> owner.job.jobClass() == jobClass && owner.job.campaignId().equals(campaignId))
        .sorted(
            Comparator.comparing((Owner owner) -> owner.job.urgency())
                .thenComparing(owner -> !owner.job.rank().isIntroduced()))
        .flatMap(
            owner ->
                owner.replays.stream()
                    .map(
                        replay ->
                            Job.forTask(replay, jobClass, owner.job.urgency(), owner.job.rank())));
  }

  /** A job's class can change during its lease, for example when its cause gets a case. */
  private Job getJob(Lease lease) {
    return state
        .getBacklog(state.getCampaign(lease.getTask().campaignId()))
        .getJob(lease.getTask());
  }

  /**
   * A reduction runs most replays on its own slot, so slots that a drain reserves for it are idle.
   */
  private boolean isSlowFirstReduction(CampaignRecord campaign, Job job) {
    return job.jobClass() == JobClass.FIRST_CASE
        && job.task() instanceof Task.Reduce
        && !WorkPolicy.issuesSeeds(state, campaign)
        && campaign.getJob(job.getId()).taskIds.stream()
            .anyMatch(
                taskId ->
                    state.getNow() - state.getLease(taskId).startMillis
                        > RESERVATION_TIMEOUT_MILLIS);
  }

  private boolean isWaiting(CampaignRecord campaign, Job job) {
    if (state.getNow() < job.earliestMillis()) {
      return false;
    }
    JobRecord attempts = campaign.getJob(job.getId());
    return !Backlog.isAbandoned(job, attempts) && !isRunning(attempts);
  }

  private boolean isRunning(JobRecord job) {
    return !job.taskIds.stream().map(state::getLease).allMatch(this::isSilent);
  }

  private boolean isSilent(Lease lease) {
    return state.getNow() - state.getHolder(lease).heardMillis
        >= heartbeatMillis + BACKUP_DELAY_MILLIS;
  }

  private boolean hasFuzzingEnded(Lease lease) {
    CampaignRecord campaign = drainingCampaigns.get(lease.getTask().campaignId());
    return campaign != null
        && lease.getTask() instanceof Task.Fuzz
        && WorkPolicy.isOverdue(state, campaign, lease);
  }
}
