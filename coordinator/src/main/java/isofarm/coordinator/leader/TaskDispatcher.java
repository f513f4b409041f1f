package isofarm.coordinator.leader;

import isofarm.api.campaign.Identifier;
import isofarm.api.work.LeaseReply;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.ReplayBatch;
import isofarm.api.work.ReplayBatchReply;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.JobQueue;
import isofarm.coordinator.queue.Priority;
import isofarm.coordinator.queue.RunningJob;
import isofarm.coordinator.queue.Slot;
import isofarm.coordinator.state.SchedulingPolicy;
import isofarm.history.run.RunParameters;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link JobQueue} for lease requests, and logs its decisions. A request that changes
 * nothing stays out of the log.
 */
public final class TaskDispatcher {
  /** The delay before the next request of a slot that does not use long polls. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /**
   * After a replay, a slot waits this long for the owner's next batch. A run that it started
   * instead would be preempted at once, which wastes the start of an instance.
   */
  private static final Duration HELPER_WAIT = Duration.ofMillis(500);

  private final ReplicatedState state;
  private final ResultIntake results;
  private final SearchSteering steering;
  private final Heartbeats heartbeats;
  private final ReplayExchange replays;
  private final WaitQueue<IdleSlot> idleSlots;

  /** The grants that are submitted but not committed. Guarded by this. */
  private final Set<Command.GrantLease> pendingGrants = new LinkedHashSet<>();

  private CompletableFuture<Void> pendingStarts = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> pendingRevocations = CompletableFuture.completedFuture(null);

  /** A slot that asks for work. A helper has just run a replay, and takes no long job. */
  private record IdleSlot(Slot slot, String requestId, boolean isHelper) {
    Optional<Job> takeJob(JobQueue queue) {
      return queue.takeJob(
          slot,
          job ->
              !isHelper
                  || job.task() instanceof Task.Replay
                  || (job.priority().isRequired() && job.priority() != Priority.FUZZ));
    }
  }

  TaskDispatcher(
      ReplicatedState state, ResultIntake results, SearchSteering steering, Heartbeats heartbeats) {
    this.state = state;
    this.results = results;
    this.steering = steering;
    this.heartbeats = heartbeats;
    this.replays = new ReplayExchange(state.getClock());
    this.idleSlots = new WaitQueue<>(state.getClock());
  }

  public CompletableFuture<LeaseReply> leaseTask(LeaseRequest request) throws IOException {
    Inputs.validateWorker(request.worker());
    Inputs.requireName("request_id", request.requestId(), Inputs.MAX_NAME_LENGTH);
    if (request.previous() == null) {
      return startCampaigns().thenCompose(unused -> answerRequest(request, null));
    }
    // The result is committed first, because it can create the slot's next job.
    return reportResult(request.previous())
        .thenCompose(
            status -> startCampaigns().thenCompose(unused -> answerRequest(request, status)));
  }

  public CompletableFuture<ResultStatus> reportResult(TaskReport report) throws IOException {
    Task task =
        state
            .readLocal(view -> view.findLeasedTask(report.workerId(), report.taskId()))
            .orElse(null);
    if (task instanceof Task.Fuzz fuzz && report.result() instanceof TaskResult.Fuzzed fuzzed) {
      steering.acceptFeedback(fuzz, fuzzed.feedback());
    } else if (task instanceof Task.Replay replay) {
      replays.settleReplay(replay, report.result());
    }
    return results.recordResult(report, task);
  }

  public CompletableFuture<ReplayBatchReply> exchangeReplays(ReplayBatch batch) {
    state
        .readLocal(view -> view.findLeasedTask(batch.workerId(), batch.taskId()))
        .ifPresent(owner -> replays.applyChanges(owner.campaignId(), batch));
    if (!batch.added().isEmpty()) {
      dispatchJobs();
    }
    return replays
        .awaitResults(batch)
        .thenApply(
            unused ->
                replays.takeResults(
                    batch, state.readScheduling(policy -> policy.countHelpers(batch.taskId()))));
  }

  public CompletableFuture<Identifier> removeWorker(String workerId) {
    heartbeats.removeWorker(workerId);
    return state
        .submitCommand(new Command.RemoveWorker(workerId), Boolean.class)
        .thenApply(unused -> new Identifier(workerId));
  }

  /**
   * Wakes one idle slot for each job that may start, and preempts others for the remaining jobs.
   */
  void dispatchJobs() {
    Set<IdleSlot> woken = new HashSet<>();
    synchronized (this) {
      List<IdleSlot> idle = idleSlots.listRequests();
      List<Task.Replay> replayJobs = replays.listJobs();
      preemptJobs(
          state.readScheduling(
              policy -> {
                JobQueue queue = policy.createQueue(pendingGrants, replayJobs);
                if (policy.hasStartableCampaign()) {
                  woken.addAll(idle);
                }
                for (Iterator<IdleSlot> slots = idle.iterator();
                    slots.hasNext() && queue.hasStartableJob(); ) {
                  IdleSlot slot = slots.next();
                  slot.takeJob(queue).ifPresent(job -> woken.add(slot));
                }
                return queue.selectVictims(
                    policy.listPreemptibleJobs(queue, heartbeats.getPreemptionMillis()));
              }));
    }
    idleSlots.wakeWaiters(woken::contains);
    replays.retainOwners(taskId -> state.readLocal(view -> view.isLeased(taskId)));
  }

  /** Starts the campaigns that wait for no earlier one. Concurrent calls share one decision. */
  synchronized CompletableFuture<Void> startCampaigns() {
    if (pendingStarts.isDone()) {
      pendingStarts = state.submitCommands(state.readScheduling(SchedulingPolicy::planStarts));
    }
    return pendingStarts;
  }

  /** Ends every long poll and forgets the replays, because the leader has changed. */
  void answerAllPolls() {
    idleSlots.wakeWaiters(slot -> true);
    replays.retainOwners(taskId -> false);
  }

  private void preemptJobs(List<RunningJob> victims) {
    heartbeats.preemptRuns(
        victims.stream().filter(victim -> victim.task() instanceof Task.Fuzz).toList());
    if (pendingRevocations.isDone()) {
      pendingRevocations =
          state.submitCommands(
              victims.stream()
                  .filter(victim -> !(victim.task() instanceof Task.Fuzz))
                  .<Command>map(victim -> new Command.RevokeLease(victim.task().taskId(), null))
                  .toList());
    }
  }

  private CompletableFuture<LeaseReply> answerRequest(
      LeaseRequest request, @Nullable ResultStatus status) {
    TaskReport previous = request.previous();
    boolean isHelper = previous != null && previous.result() instanceof TaskResult.ReplayOutput;
    IdleSlot slot =
        new IdleSlot(
            new Slot(request.worker(), request.slotIndex()), request.requestId(), isHelper);
    Optional<Task> granted =
        state.readLocal(view -> view.findGrantedTask(request.worker().id(), request.requestId()));
    if (granted.isPresent()) {
      return deliverTask(granted.get(), status);
    }
    Optional<Command.GrantLease> grant = decideGrant(slot);
    if (grant.isPresent()) {
      return state
          .submitCommand(grant.get(), LeaseReply.class)
          .whenComplete((unusedReply, unusedFailure) -> forgetGrant(grant.get()))
          .thenCompose(reply -> deliverTask(reply.task(), status));
    }
    // A woken slot is told to ask again instead of being given a task, because a long poll can
    // outlive its worker, and a seed leased to it would wait for the lease timeout.
    Duration maxWait =
        previous == null
            ? request.maxWait()
            : Collections.min(List.of(request.maxWait(), isHelper ? HELPER_WAIT : Duration.ZERO));
    Duration remainder = POLL_INTERVAL.minus(request.maxWait());
    return idleSlots
        .addWaiter(slot, maxWait)
        .thenApply(
            isWoken ->
                new LeaseReply(
                    status,
                    null,
                    isWoken || previous != null || remainder.isNegative()
                        ? Duration.ZERO
                        : remainder));
  }

  private synchronized Optional<Command.GrantLease> decideGrant(IdleSlot slot) {
    List<Task.Replay> replayJobs = replays.listJobs();
    Optional<Command.GrantLease> grant =
        state
            .readScheduling(policy -> slot.takeJob(policy.createQueue(pendingGrants, replayJobs)))
            .map(
                job ->
                    new Command.GrantLease(
                        slot.slot(),
                        slot.requestId(),
                        createLoggedTask(job),
                        job.task() == null,
                        job.priority(),
                        job.coreCount()));
    grant.ifPresent(pendingGrants::add);
    return grant;
  }

  private synchronized void forgetGrant(Command.GrantLease grant) {
    pendingGrants.remove(grant);
  }

  private Task createLoggedTask(Job job) {
    if (job.task() instanceof Task.Replay replay) {
      return new Task.Replay(
          0, replay.campaignId(), replay.ownerTaskId(), replay.replayId(), new byte[0]);
    }
    if (job.task() != null) {
      return job.task();
    }
    RunParameters parameters = steering.chooseParameters(job.campaignId());
    return state.readScheduling(policy -> policy.createFuzzTask(job.campaignId(), 0, parameters));
  }

  private CompletableFuture<LeaseReply> deliverTask(
      @Nullable Task task, @Nullable ResultStatus status) {
    Task delivered =
        task instanceof Task.Replay replay ? replays.restoreContent(replay).orElse(null) : task;
    List<Command> revocations =
        task != null && delivered == null
            ? List.of(new Command.RevokeLease(task.taskId(), null))
            : List.of();
    return state
        .submitCommands(revocations)
        .thenApply(unused -> new LeaseReply(status, delivered, Duration.ZERO));
  }
}
