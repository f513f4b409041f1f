package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Task;
import isofarm.config.ExecutionRules;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.queue.Assignment;
import isofarm.coordinator.queue.CampaignQueue;
import isofarm.coordinator.queue.CoreBudget;
import isofarm.coordinator.queue.FairShares;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the leader's {@link JobQueue} and its instructions to workers from the state. */
public final class SchedulingPolicy {
  private static final long ARCHIVE_TIMEOUT_SECONDS = 60;

  /** A worker whose sandbox has failed may try it again after each this many seeds. */
  private static final int SANDBOX_RETRY_PERIOD = 8;

  /** The age from which a drain reserves no slots for a reduction of the class first case. */
  private static final long RESERVATION_TIMEOUT_MILLIS = 60_000;

  /** The age from which a first case lets that of another cause start beside it while fuzzing. */
  private static final long SLOW_FIRST_CASE_MILLIS = 15_000;

  /** A younger job has no speculative replays while fuzzing. Most jobs end before this age. */
  private static final long SLOW_JOB_MILLIS = 8_000;

  private static final long MIN_HEARTBEAT_MILLIS = 500;

  /**
   * Limits the leader's load. A worker suspects a silent leader only after its heartbeat interval,
   * which is 1.6 s with 1,000 workers.
   */
  private static final long MAX_HEARTBEATS_PER_SECOND = 625;

  /** A worker with many slots notices a silent leader by its exchanges, and lists many tasks. */
  private static final long MAX_LISTED_SLOTS_PER_SECOND = 10_000;

  private static final long MAX_SLOT_HEARTBEAT_MILLIS = 1_600;

  private static final int HEARTBEATS_PER_LEASE_TIMEOUT = 12;

  /** A job other than a seed gets a second worker once its holder's heartbeat is this late. */
  private static final long BACKUP_DELAY_MILLIS = 3_000;

  /** A campaign without a slot for this long precedes all others, whatever their priorities. */
  private static final long STARVATION_TIMEOUT_MILLIS = 30_000;

  /** A campaign waits this long for the client of an earlier one to print its verdict. */
  private static final long ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 15_000;

  private final FarmState state;
  private final long heartbeatMillis;

  /** The cache of {@link #sumPriorities}, or 0. */
  private long prioritySum;

  SchedulingPolicy(FarmState state, Timeouts timeouts) {
    this.state = state;
    long workerMillis = 1000L * state.workers.size() / MAX_HEARTBEATS_PER_SECOND;
    long slotMillis =
        Math.min(
            MAX_SLOT_HEARTBEAT_MILLIS, 1000L * state.liveSlotCount / MAX_LISTED_SLOTS_PER_SECOND);
    this.heartbeatMillis =
        Math.min(
            Math.max(MIN_HEARTBEAT_MILLIS, Math.max(workerMillis, slotMillis)),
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
      if (state.listCampaigns(campaign.getSeriesName()).stream()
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
    FairShares shares = new FairShares(state.getLeaseIndex()::findOccupant);
    Map<String, List<Assignment>> grantsByCampaignId =
        pendingGrants.stream().collect(Collectors.groupingBy(grant -> grant.job().campaignId()));
    List<CampaignQueue> queues = new ArrayList<>();
    for (CampaignRecord campaign :
        streamStartedCampaigns()
            .sorted(Comparator.comparingLong(campaign -> campaign.lastTaskId))
            .toList()) {
      shares.addCampaign(
          campaign.getId(),
          campaign.getCampaign().priority(),
          state.getLeaseIndex().countOccupiedCores(campaign, state.getNow()),
          isStarved(campaign));
      queues.add(
          createCampaignQueue(
              campaign, grantsByCampaignId.getOrDefault(campaign.getId(), List.of()), replays));
    }
    pendingGrants.forEach(placement::addAssignment);
    pendingGrants.forEach(shares::addAssignment);
    return new JobQueue(queues, shares, placement);
  }

  /** Returns how many other slots may run the replays of the lease {@code taskId}. */
  public int countHelpers(long taskId) {
    Lease lease = state.leases.get(taskId);
    if (lease == null) {
      return 0;
    }
    int coreLimit =
        createBudget(state.getCampaign(lease.getTask().campaignId()))
            .computeCoreLimit(getJob(lease).jobClass(), getJob(lease).urgency());
    return Math.max(0, coreLimit / lease.grant.coreCount() - 1);
  }

  /**
   * Returns how many speculative replays the lease {@code taskId} may have. The jobs for which a
   * drain waits share the slots that no other job holds. Before the drain, only slow jobs have any.
   *
   * @param otherReplayCount the waiting and running replay jobs of the campaign's other leases
   */
  public int countIdleSlots(long taskId, int otherReplayCount) {
    Lease lease = state.leases.get(taskId);
    if (lease == null || getJob(lease).urgency() == Urgency.OPTIONAL) {
      return 0;
    }
    CampaignRecord campaign = state.getCampaign(lease.getTask().campaignId());
    if (isFuzzing(campaign) && !mayDelayDrain(campaign, lease)) {
      return 0;
    } else if (isFuzzing(campaign)) {
      long slowCount =
          state.getLeaseIndex().getLeases(campaign).stream()
              .filter(each -> mayDelayDrain(campaign, each))
              .count();
      // The other half of the class's slots stays with its jobs and their needed replays.
      return (int) (countHelpers(taskId) / (2 * slowCount));
    }
    int idleCount = countHelpers(taskId) + 1;
    int ownerCount = 0;
    Backlog backlog = state.getBacklog(campaign);
    for (Lease other : state.getLeaseIndex().getLeases(campaign)) {
      if (!(other.getTask() instanceof Task.Replay)) {
        idleCount--;
        boolean isOwner =
            !(other.getTask() instanceof Task.Fuzz)
                && backlog.getJob(other.getTask()).urgency() != Urgency.OPTIONAL;
        ownerCount += isOwner ? 1 : 0;
      }
    }
    int share = (idleCount + ownerCount - 1) / Math.max(1, ownerCount);
    return Math.max(0, Math.min(share, idleCount - otherReplayCount));
  }

  /** A slow job is expected to take up to twice its age again. */
  private boolean mayDelayDrain(CampaignRecord campaign, Lease lease) {
    long ageMillis = state.getNow() - lease.startMillis;
    return lease.getTask() instanceof Task.FindingTask
        && ageMillis >= SLOW_JOB_MILLIS
        && state.getNow() + 2 * ageMillis >= campaign.fuzzEndMillis;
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
    return new PreemptionPolicy(state, this).streamJobs(minAgeMillis, preemptionMillis);
  }

  /** Returns whether {@code execution: auto} may give a sandboxed run to {@code workerId}. */
  public boolean permitsSandbox(String campaignId, String workerId) {
    CampaignRecord campaign = state.getCampaign(campaignId);
    return ExecutionRules.permitsSandbox(campaign.getCampaign())
        && (!campaign.counters.nativeWorkerIds.contains(workerId)
            || (requireNonNull(state.workers.get(workerId)).seedCount + 1) % SANDBOX_RETRY_PERIOD
                == 0);
  }

  /** Returns the time limit of a new seed that is leased now. */
  public Duration computeRunLimit(String campaignId) {
    return WorkPolicy.computeRunLimit(state, state.getCampaign(campaignId));
  }

  private Task.Fuzz createRerunTask(CampaignRecord campaign, long seed, RunParameters parameters) {
    return new Task.Fuzz(
        0, campaign.getId(), seed, parameters, WorkPolicy.computeRerunLimit(state, campaign, seed));
  }

  /**
   * Returns the replies to heartbeats.
   *
   * @param droppedIds by worker id, the listed tasks without a lease
   */
  public WorkerInstructions createInstructions(
      Map<String, List<Long>> droppedIds, Set<Long> preemptedIds) {
    return WorkerInstructions.fromState(
        state, Duration.ofMillis(heartbeatMillis), droppedIds, preemptedIds);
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
        && state.listCampaigns(campaign.getSeriesName()).stream()
            .noneMatch(this::expectsAcknowledgement)
        && !awaitsArchivedRejections(campaign);
  }

  /** A short campaign could end before the archiver's next pass. A lost archive never returns. */
  private boolean awaitsArchivedRejections(CampaignRecord campaign) {
    return state
            .clock
            .getWallTime()
            .isBefore(campaign.header.submittedAt().plusSeconds(ARCHIVE_TIMEOUT_SECONDS))
        && ArchivePolicy.streamArchivesWithoutRejections(state, campaign).findAny().isPresent();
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

  /** Returns the slots that the campaign's priority gives it if every campaign has work. */
  private double computeSlotShare(CampaignRecord campaign) {
    return (double) state.liveSlotCount * campaign.getCampaign().priority() / sumPriorities();
  }

  private long sumPriorities() {
    if (prioritySum == 0) {
      prioritySum = streamStartedCampaigns().mapToLong(each -> each.getCampaign().priority()).sum();
    }
    return prioritySum;
  }

  /** A campaign whose share is below one slot waits proportionally longer for its turn. */
  private boolean isStarved(CampaignRecord campaign) {
    double timeoutMillis = STARVATION_TIMEOUT_MILLIS / Math.min(1, computeSlotShare(campaign));
    return (double) state.getLeaseIndex().getLastEndMillis(campaign)
        <= (double) state.getNow() - timeoutMillis;
  }

  private CoreBudget createBudget(CampaignRecord campaign) {
    int slotCount = Math.min(countUsableSlots(state, campaign), (int) computeSlotShare(campaign));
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
      budget.addAssignment(grant);
      grantedIds.add(grant.job().getId());
    }
    Backlog backlog = state.getBacklog(campaign);
    List<Job> furtherLeases = new ArrayList<>();
    for (Job job : backlog.listLeasedJobs()) {
      if (isRunning(campaign.getJob(job.getId()))) {
        budget.addFindingLease(
            isSlowFirstCase(campaign, job) ? JobClass.REDUCTION : job.jobClass(), coreCount);
        ParallelAttempts.findNextAttempt(state, campaign, job).ifPresent(furtherLeases::add);
      } else if (isWaiting(campaign, job)) {
        furtherLeases.add(job);
      }
    }
    boolean offersOptionalJobs = !PhasePolicy.awaitsOnlyLabels(state, campaign);
    Predicate<Job> isOffered =
        job ->
            (job.task() == null || !grantedIds.contains(job.getId()))
                && (offersOptionalJobs || job.urgency() != Urgency.OPTIONAL);
    Predicate<Job> isWaiting = job -> job.task() == null || isWaiting(campaign, job);
    CampaignQueue queue = new CampaignQueue(id, budget, coreCount);
    for (JobClass jobClass : JobClass.values()) {
      Stream<Job> findingJobs = backlog.getWaitingJobs(jobClass).stream().filter(isWaiting);
      if (!furtherLeases.isEmpty()) {
        findingJobs =
            Stream.concat(
                    findingJobs, furtherLeases.stream().filter(job -> job.jobClass() == jobClass))
                .sorted(Job.ORDER);
      }
      Stream<Job> shortJobs =
          jobClass == JobClass.FUZZING
              ? streamSeeds(campaign)
              : streamReplays(id, jobClass, replays);
      queue.addClass(
          jobClass, findingJobs.filter(isOffered), shortJobs.filter(isWaiting.and(isOffered)));
    }
    return queue;
  }

  /** Returns the seeds that await another lease, and then a new one if the campaign fuzzes. */
  Stream<Job> streamSeeds(CampaignRecord campaign) {
    return Stream.concat(
        campaign.seeds.pending.entrySet().stream()
            .map(seed -> createRerunTask(campaign, seed.getKey(), seed.getValue()))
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
  Job getJob(Lease lease) {
    Task task = lease.getTask();
    CampaignRecord campaign = state.getCampaign(task.campaignId());
    // Each poll for replays asks for its owner's job, and that of a shrink needs no gate.
    Backlog backlog =
        LeaseRules.isShrinkTask(task)
            ? state.getShrinkBacklog(campaign)
            : state.getBacklog(campaign);
    return backlog.getJob(task);
  }

  /**
   * Returns whether {@code job} no longer counts among the first cases. A reduction runs most
   * replays on its own slot, so slots that a drain reserves for it are idle. While fuzzing, few
   * first cases run at once, and a long one would keep the short ones of other causes waiting.
   */
  private boolean isSlowFirstCase(CampaignRecord campaign, Job job) {
    if (job.jobClass() != JobClass.FIRST_CASE) {
      return false;
    } else if (WorkPolicy.issuesSeeds(state, campaign)) {
      return !campaign.caseIds.isEmpty() && hasOlderLease(campaign, job, SLOW_FIRST_CASE_MILLIS);
    }
    return job.task() instanceof Task.Reduce
        && hasOlderLease(campaign, job, RESERVATION_TIMEOUT_MILLIS);
  }

  private boolean hasOlderLease(CampaignRecord campaign, Job job, long ageMillis) {
    return campaign.getJob(job.getId()).taskIds.stream()
        .anyMatch(taskId -> state.getNow() - state.getLease(taskId).startMillis > ageMillis);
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

  boolean isSilent(Lease lease) {
    return state.getNow() - state.getHolder(lease).heardMillis
        >= heartbeatMillis + BACKUP_DELAY_MILLIS;
  }
}
