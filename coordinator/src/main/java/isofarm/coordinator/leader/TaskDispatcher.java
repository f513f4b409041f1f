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
import isofarm.coordinator.queue.Assignment;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.queue.JobQueue;
import isofarm.coordinator.queue.RunningJob;
import isofarm.coordinator.queue.Slot;
import isofarm.coordinator.state.SchedulingPolicy;
import isofarm.coordinator.state.StateView;
import isofarm.history.run.RunParameters;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link JobQueue} for lease requests, and logs its decisions. A request that changes
 * nothing stays out of the log.
 *
 * <p>The public methods hand their work to the scheduler thread, which owns the fields and calls
 * all other methods. It decides the requests that have accumulated as one batch, with one read of
 * the state.
 */
public final class TaskDispatcher {
  /** The delay before the next request of a slot that does not use long polls. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /**
   * After a replay, a slot waits this long for the owner's next batch. A run that it started
   * instead would be preempted at once, which wastes the start of an instance.
   */
  private static final Duration HELPER_WAIT = Duration.ofMillis(500);

  /**
   * Bounds the time for which a batch holds the state's lock and delays other work, to about 1 ms.
   */
  private static final int MAX_BATCH_SIZE = 64;

  private final ReplicatedState state;
  private final ResultIntake results;
  private final SearchSteering steering;
  private final Heartbeats heartbeats;
  private final ReplayExchange replays;
  private final WaitQueue<IdleSlot> idleSlots;

  /** The slots whose requests have arrived but are not decided. Any thread adds to it. */
  private final Set<IdleSlot> arrivingSlots = ConcurrentHashMap.newKeySet();

  private final Queue<Decision> undecided = new ArrayDeque<>();

  /** The grants that are submitted but not committed. */
  private final Set<Assignment> pendingGrants = Collections.newSetFromMap(new IdentityHashMap<>());

  private CompletableFuture<Void> pendingStarts = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> pendingRevocations = CompletableFuture.completedFuture(null);
  private boolean isBatchScheduled;

  /**
   * A slot that asks for work. A helper has just run a replay, and takes no run or optional job.
   */
  private record IdleSlot(Slot slot, String requestId, boolean isHelper) {
    Optional<Assignment> takeJob(JobQueue queue) {
      return queue.takeJob(
          slot,
          job ->
              !isHelper
                  || job.task() instanceof Task.Replay
                  || (job.isRequired() && job.jobClass() != JobClass.FUZZING));
    }
  }

  /** A request for the next batch. {@code choice} completes when it is decided. */
  private record Decision(IdleSlot slot, CompletableFuture<Choice> choice) {}

  /** The task that an earlier copy of the request was granted, or else a new job, or neither. */
  private record Choice(@Nullable Task grantedTask, @Nullable Assignment assignment) {}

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
    TaskReport previous = request.previous();
    IdleSlot slot =
        new IdleSlot(
            new Slot(request.worker(), request.slotIndex()),
            request.requestId(),
            previous != null && previous.result() instanceof TaskResult.ReplayOutput);
    // The result is committed first, because it can create the slot's next job.
    CompletableFuture<Optional<ResultStatus>> status =
        previous == null
            ? CompletableFuture.completedFuture(Optional.empty())
            : reportResult(previous).thenApply(Optional::of);
    arrivingSlots.add(slot);
    return status
        .thenComposeAsync(
            recorded ->
                startCampaigns()
                    .thenCompose(unused -> answerRequest(request, slot, recorded.orElse(null))),
            state.getScheduler())
        .whenComplete((unusedReply, unusedFailure) -> arrivingSlots.remove(slot));
  }

  public CompletableFuture<ResultStatus> reportResult(TaskReport report) throws IOException {
    String requestId = report.requestId();
    if (requestId != null
        && state.readLocal(view -> view.isLeasedToOtherRequest(report.taskId(), requestId))) {
      return CompletableFuture.completedFuture(ResultStatus.FENCED);
    }
    Task task =
        state
            .readLocal(view -> view.findLeasedTask(report.workerId(), report.taskId()))
            .orElse(null);
    if (task instanceof Task.Fuzz fuzz && report.result() instanceof TaskResult.Fuzzed fuzzed) {
      steering.acceptFeedback(fuzz, fuzzed.feedback());
    } else if (task instanceof Task.Replay replay) {
      state.getScheduler().execute(() -> replays.settleReplay(replay, report.result()));
    }
    return results.recordResult(report, task);
  }

  public CompletableFuture<ReplayBatchReply> exchangeReplays(ReplayBatch batch) {
    return CompletableFuture.completedFuture(batch)
        .thenComposeAsync(this::answerBatch, state.getScheduler());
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
    List<IdleSlot> idle = idleSlots.listRequests();
    Set<IdleSlot> woken = new HashSet<>();
    preemptJobs(
        state.readScheduling(
            policy -> {
              JobQueue queue = policy.createQueue(pendingGrants, replays.listJobs());
              if (idle.isEmpty() && !queue.hasPreemptingJob()) {
                return List.of();
              }
              selectSlots(queue, arrivingSlots);
              woken.addAll(selectSlots(queue, idle));
              return queue.selectVictims(
                  minAgeMillis ->
                      policy.streamPreemptibleJobs(minAgeMillis, heartbeats.getPreemptionMillis()));
            }));
    if (!woken.isEmpty()) {
      idleSlots.wakeWaiters(woken::contains);
    }
    idleSlots.expireWaiters();
    replays.retainOwners(taskId -> state.readLocal(view -> view.isLeased(taskId)));
  }

  /** Starts the campaigns that wait for no earlier one. Concurrent requests share one decision. */
  private CompletableFuture<Void> startCampaigns() {
    if (pendingStarts.isDone()) {
      pendingStarts = commitStarts();
    }
    return pendingStarts;
  }

  /** A start depends on the recorded verdicts of earlier campaigns, so it is planned after them. */
  private CompletableFuture<Void> commitStarts() {
    List<Command> commands = state.readScheduling(SchedulingPolicy::planStarts);
    CompletableFuture<Void> commit = heartbeats.commitAndDeliver(commands);
    return commands.stream().anyMatch(Command.RecordVerdict.class::isInstance)
        ? commit.thenComposeAsync(unused -> commitStarts(), state.getScheduler())
        : commit;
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

  /** Takes a job for as many of {@code slots} as possible, and returns those slots. */
  private static Set<IdleSlot> selectSlots(JobQueue queue, Collection<IdleSlot> slots) {
    Set<IdleSlot> selected = new HashSet<>();
    for (IdleSlot slot : slots) {
      if (slot.takeJob(queue).isPresent()) {
        selected.add(slot);
      } else if (!queue.hasStartableJob()) {
        break;
      }
    }
    return selected;
  }

  private CompletableFuture<ReplayBatchReply> answerBatch(ReplayBatch batch) {
    state
        .readLocal(view -> view.findLeasedTask(batch.workerId(), batch.taskId()))
        .ifPresent(owner -> replays.applyChanges(owner.campaignId(), batch));
    List<IdleSlot> idle = batch.added().isEmpty() ? List.of() : idleSlots.listRequests();
    if (!idle.isEmpty()) {
      Set<IdleSlot> woken =
          state.readScheduling(
              policy -> selectSlots(policy.createQueue(pendingGrants, replays.listJobs()), idle));
      idleSlots.wakeWaiters(woken::contains);
    }
    return replays
        .awaitResults(batch)
        .thenApply(
            unused ->
                replays.takeResults(
                    batch, state.readScheduling(policy -> policy.countHelpers(batch.taskId()))));
  }

  private CompletableFuture<LeaseReply> answerRequest(
      LeaseRequest request, IdleSlot slot, @Nullable ResultStatus status) {
    return requestChoice(slot)
        .thenCompose(
            choice ->
                choice.grantedTask == null && choice.assignment == null
                    ? awaitJob(request, slot, status)
                    : deliverChoice(slot, choice, status));
  }

  private CompletableFuture<LeaseReply> awaitJob(
      LeaseRequest request, IdleSlot slot, @Nullable ResultStatus status) {
    Duration maxWait =
        status == null
            ? request.maxWait()
            : Collections.min(
                List.of(request.maxWait(), slot.isHelper ? HELPER_WAIT : Duration.ZERO));
    Duration remainder = POLL_INTERVAL.minus(request.maxWait());
    return idleSlots
        .addWaiter(slot, maxWait)
        .thenCompose(
            isWoken -> {
              if (isWoken && slot.isHelper) {
                return requestChoice(slot)
                    .thenCompose(choice -> deliverChoice(slot, choice, status));
              }
              // Any other slot is told to ask again, because a long poll can outlive its worker,
              // and a seed leased to it would wait for the lease timeout.
              boolean asksAtOnce = isWoken || status != null || remainder.isNegative();
              return CompletableFuture.completedFuture(
                  new LeaseReply(status, null, asksAtOnce ? Duration.ZERO : remainder));
            });
  }

  private CompletableFuture<Choice> requestChoice(IdleSlot slot) {
    Decision decision = new Decision(slot, new CompletableFuture<>());
    arrivingSlots.add(slot);
    undecided.add(decision);
    scheduleBatch();
    return decision.choice;
  }

  /** The batch runs after the scheduler's queued tasks, which can add further requests to it. */
  private void scheduleBatch() {
    if (!isBatchScheduled && !undecided.isEmpty()) {
      isBatchScheduled = true;
      state.getScheduler().execute(this::decideBatch);
    }
  }

  private void decideBatch() {
    List<Decision> batch = new ArrayList<>();
    while (batch.size() < MAX_BATCH_SIZE && !undecided.isEmpty()) {
      batch.add(undecided.remove());
    }
    isBatchScheduled = false;
    scheduleBatch();
    try {
      List<Choice> choices = state.readLocal(view -> chooseJobs(view, batch));
      for (int index = 0; index < batch.size(); index++) {
        arrivingSlots.remove(batch.get(index).slot);
        batch.get(index).choice.complete(choices.get(index));
      }
    } catch (RuntimeException e) {
      batch.forEach(decision -> decision.choice.completeExceptionally(e));
    }
  }

  private List<Choice> chooseJobs(StateView view, List<Decision> batch) {
    JobQueue queue =
        view.getScheduling(state.getTimeouts()).createQueue(pendingGrants, replays.listJobs());
    List<Choice> choices = new ArrayList<>();
    for (Decision decision : batch) {
      IdleSlot slot = decision.slot;
      choices.add(
          view.findGrantedTask(slot.slot.worker().id(), slot.requestId)
              .map(task -> new Choice(task, null))
              .orElseGet(() -> new Choice(null, slot.takeJob(queue).orElse(null))));
    }
    return choices;
  }

  private CompletableFuture<LeaseReply> deliverChoice(
      IdleSlot slot, Choice choice, @Nullable ResultStatus status) {
    Assignment assignment = choice.assignment;
    if (assignment == null) {
      return deliverTask(choice.grantedTask, status);
    }
    Job job = assignment.job();
    CompletableFuture<LeaseReply> granted =
        state.submitCommand(
            new Command.GrantLease(
                slot.slot,
                slot.requestId,
                createLoggedTask(job, slot.slot),
                job.task() == null,
                job.jobClass(),
                assignment.coreCount()),
            LeaseReply.class);
    pendingGrants.add(assignment);
    return granted
        .whenComplete((unusedReply, unusedFailure) -> pendingGrants.remove(assignment))
        .thenCompose(reply -> deliverTask(reply.task(), status));
  }

  private Task createLoggedTask(Job job, Slot slot) {
    if (job.task() instanceof Task.Replay replay) {
      return new Task.Replay(
          0, replay.campaignId(), replay.ownerTaskId(), replay.replayId(), new byte[0]);
    }
    if (job.task() != null) {
      return job.task();
    }
    boolean hasSandbox =
        state.readScheduling(policy -> policy.permitsSandbox(job.campaignId(), slot.worker().id()));
    RunParameters parameters = steering.chooseParameters(job.campaignId(), hasSandbox);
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
    Map<String, String> qualifiedIds =
        delivered == null ? Map.of() : state.readLocal(view -> view.listQualifiedIds(delivered));
    return state
        .submitCommands(revocations)
        .thenApply(unused -> new LeaseReply(status, delivered, Duration.ZERO, qualifiedIds));
  }
}
