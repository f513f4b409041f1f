package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.campaign.CampaignState;
import isofarm.api.report.FindingState;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.Task;
import isofarm.api.work.WorkerIdentity;
import isofarm.base.Durations;
import isofarm.config.TargetSpec;
import isofarm.coordinator.command.Command;
import isofarm.history.run.RunParameters;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Granting, renewing and revoking leases (P4). */
final class LeaseRules {
  private static final long OMISSION_TIMEOUT_MILLIS = 15_000;
  private static final long LOST_WORKER_RETENTION_MILLIS = 3_600_000;

  /** The longest run of a seed that is reassigned after fuzzing has ended. */
  private static final long DRAINING_RUN_MILLIS = 10_000;

  private LeaseRules() {}

  /** Registers a worker or marks it live. */
  static WorkerRecord markHeard(FarmState state, WorkerIdentity identity) {
    WorkerRecord worker =
        state.workers.computeIfAbsent(identity.id(), unused -> new WorkerRecord(identity));
    setLive(state, worker, false);
    worker.identity = identity;
    setLive(state, worker, true);
    worker.heardMillis = state.getNow();
    return worker;
  }

  static Optional<Task> findGrantedTask(FarmState state, WorkerRecord worker, String requestId) {
    return worker.taskIds.stream()
        .map(state::getLease)
        .filter(lease -> lease.grant.requestId().equals(requestId))
        .map(Lease::getTask)
        .findFirst();
  }

  static Optional<Task> leaseTask(FarmState state, Command.LeaseTask request) {
    WorkerRecord worker = markHeard(state, request.worker());
    Optional<Task> granted = findGrantedTask(state, worker, request.requestId());
    if (granted.isPresent()) {
      return granted;
    }
    CampaignRules.startCampaigns(state);
    return TaskSelection.selectJob(
            state, worker.identity.id(), request.slotIndex(), request.standby())
        .flatMap(choice -> takeJob(choice, request.proposals()))
        .map(job -> grantLease(state, worker, request.requestId(), job));
  }

  static void applyHeartbeat(FarmState state, Heartbeat heartbeat) {
    WorkerRecord worker = markHeard(state, heartbeat.worker());
    worker.spooledFindingCount = heartbeat.spooledFindingCount();
    worker.diskBytes = heartbeat.diskBytes();
    Map<Long, Long> progressByTask = new HashMap<>();
    heartbeat.tasks().forEach(task -> progressByTask.put(task.taskId(), task.progress()));
    for (long taskId : List.copyOf(worker.taskIds)) {
      Lease lease = state.getLease(taskId);
      Long progress = progressByTask.get(taskId);
      if (progress == null) {
        recordOmission(state, lease);
      } else {
        recordProgress(state, lease, progress);
      }
    }
  }

  static void expireWorkers(FarmState state) {
    for (WorkerRecord worker : List.copyOf(state.workers.values())) {
      long silentMillis = state.getNow() - worker.heardMillis;
      if (worker.live && silentMillis >= state.timeouts.lease().toMillis()) {
        setLive(state, worker, false);
        String cause = "the worker on " + worker.identity.host() + " stopped responding";
        for (long taskId : List.copyOf(worker.taskIds)) {
          failLease(state, state.getLease(taskId), cause);
        }
      } else if (!worker.live && silentMillis >= LOST_WORKER_RETENTION_MILLIS) {
        removeWorker(state, worker.identity.id());
      }
    }
  }

  static void removeWorker(FarmState state, String workerId) {
    WorkerRecord worker = state.workers.get(workerId);
    if (worker == null) {
      return;
    }
    for (long taskId : List.copyOf(worker.taskIds)) {
      releaseLease(state, state.getLease(taskId));
    }
    setLive(state, worker, false);
    state.workers.remove(workerId);
    state.listActiveCampaigns().forEach(campaign -> campaign.setupFailures.remove(workerId));
  }

  /** Ends a lease. The caller records or requeues its job. */
  static void endLease(FarmState state, Lease lease) {
    Task task = lease.getTask();
    state.leases.remove(task.taskId());
    requireNonNull(state.workers.get(lease.grant.workerId())).taskIds.remove(task.taskId());
    state
        .getCampaign(task.campaignId())
        .jobs
        .recordLeaseEnd(lease.grant.job().getKind(), state.getNow() - lease.grant.startMillis());
  }

  /** Ends a lease and requeues its job without counting a failure. */
  static void releaseLease(FarmState state, Lease lease) {
    endLease(state, lease);
    requeueJob(state, lease.grant.job());
  }

  /** Ends a lease, and requeues its job or, after too many failures, records it as failed. */
  static void failLease(FarmState state, Lease lease, String cause) {
    endLease(state, lease);
    // A shrink that advances outlasts any number of lost workers (P5). Checkpoints only shrink.
    int earlierCount = lease.hasStoredCheckpoint ? 0 : lease.grant.job().failureCount();
    Job job = new Job(lease.getTask(), earlierCount + 1);
    if (job.failureCount() < Job.MAX_FAILURE_COUNT) {
      requeueJob(state, job);
    } else {
      ResultRules.recordFailure(
          state, job.task(), job.failureCount() + " attempts failed; the last: " + cause);
    }
  }

  private static void requeueJob(FarmState state, Job job) {
    state.getCampaign(job.task().campaignId()).jobs.addJob(job);
    if (job.task() instanceof Task.Shrink shrink) {
      state.getFinding(shrink.findingId()).state = FindingState.QUEUED;
    }
  }

  private static void setLive(FarmState state, WorkerRecord worker, boolean isLive) {
    if (worker.live != isLive) {
      worker.live = isLive;
      state.liveSlotCount += isLive ? worker.identity.slotCount() : -worker.identity.slotCount();
    }
  }

  /** One omission proves nothing: that heartbeat may have been built before the lease. */
  private static void recordOmission(FarmState state, Lease lease) {
    long timeoutMillis = Math.min(OMISSION_TIMEOUT_MILLIS, state.timeouts.lease().toMillis());
    if (++lease.omissionCount >= 2 && state.getNow() - lease.listedMillis >= timeoutMillis) {
      releaseLease(state, lease);
    }
  }

  private static void recordProgress(FarmState state, Lease lease, long progress) {
    lease.omissionCount = 0;
    lease.listedMillis = state.getNow();
    if (progress != lease.progress) {
      lease.progress = progress;
      lease.progressMillis = state.getNow();
      return;
    }
    TargetSpec target = state.getCampaign(lease.getTask().campaignId()).getCampaign().target();
    Duration timeout =
        state.timeouts.progress().plus(target.startTimeout()).plus(target.statementTimeout());
    if (state.getNow() - lease.progressMillis >= timeout.toMillis()) {
      failLease(state, lease, "the task made no progress for " + Durations.formatDuration(timeout));
    }
  }

  private static Optional<Job> takeJob(
      TaskSelection.Choice choice, Map<String, RunParameters> proposals) {
    CampaignRecord campaign = choice.campaign();
    if (!choice.isNewSeed()) {
      if (choice.kind() == TaskKind.FUZZ) {
        campaign.seeds.reassignedCount++;
      }
      return Optional.of(campaign.jobs.getQueue(choice.kind()).remove(choice.queueIndex()));
    }
    RunParameters parameters = proposals.get(campaign.getId());
    if (parameters == null) {
      return Optional.empty();
    }
    long seed = campaign.header.submission().baseSeed() + campaign.seeds.issuedCount++;
    return Optional.of(
        new Job(new Task.Fuzz(0, campaign.getId(), seed, parameters, Duration.ZERO), 0));
  }

  private static Task grantLease(FarmState state, WorkerRecord worker, String requestId, Job job) {
    CampaignRecord campaign = state.getCampaign(job.task().campaignId());
    Task task = prepareTask(state, campaign, job.task(), state.nextTaskId++);
    Lease.Grant grant =
        new Lease.Grant(
            new Job(task, job.failureCount()), worker.identity.id(), requestId, state.getNow());
    state.leases.put(task.taskId(), new Lease(grant));
    worker.taskIds.add(task.taskId());
    campaign.lastTaskId = task.taskId();
    campaign.jobs.recordLeaseStart(job.getKind());
    return task;
  }

  private static Task prepareTask(
      FarmState state, CampaignRecord campaign, Task task, long taskId) {
    String campaignId = campaign.getId();
    if (task instanceof Task.Fuzz fuzz) {
      long limitMillis =
          campaign.state == CampaignState.FUZZING
              ? campaign.fuzzEndMillis - state.getNow()
              : Math.min(DRAINING_RUN_MILLIS, (campaign.drainEndMillis - state.getNow()) / 2);
      return new Task.Fuzz(
          taskId, campaignId, fuzz.seed(), fuzz.parameters(), Duration.ofMillis(limitMillis));
    }
    if (task instanceof Task.Shrink shrink) {
      FindingRecord finding = state.getFinding(shrink.findingId());
      finding.state = FindingState.SHRINKING;
      finding.checkpointTaskId = taskId;
      if (shrink.taskId() == 0) {
        ShrinkOrder.countStartedShrink(campaign, finding);
      }
      return new Task.Shrink(taskId, campaignId, finding.id, finding.checkpoint != null);
    }
    if (task instanceof Task.Retest retest) {
      return new Task.Retest(taskId, campaignId, retest.caseId(), retest.controlCampaignId());
    }
    return new Task.Confirm(taskId, campaignId, ((Task.Confirm) task).findingId());
  }
}
