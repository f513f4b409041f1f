package isofarm.coordinator.leader;

import isofarm.api.campaign.Identifier;
import isofarm.api.work.Exchange;
import isofarm.api.work.ExchangeReply;
import isofarm.api.work.LeaseReply;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.ReplayBatch;
import isofarm.api.work.ReplayBatchReply;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.api.work.WorkerIdentity;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.JobQueue;
import isofarm.coordinator.queue.RunningJob;
import isofarm.coordinator.queue.Slot;
import isofarm.coordinator.queue.VictimSelection;
import isofarm.coordinator.state.SchedulingPolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests of slots, wakes idle slots for new jobs, and preempts running ones.
 *
 * <p>The public methods hand their work to the scheduler thread, which owns the fields and calls
 * all other methods.
 */
public final class TaskDispatcher {
  /** The delay before the next request of a slot that does not use long polls. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /**
   * A search for slots can read all of them without a result, as when {@code max_instances} holds
   * back a campaign. The next search waits for this multiple of its time.
   */
  private static final int SEARCH_PAUSE_FACTOR = 5;

  private static final Duration MAX_SEARCH_PAUSE = Duration.ofMillis(500);

  private final ReplicatedState state;
  private final ResultIntake results;
  private final SearchSteering steering;
  private final Heartbeats heartbeats;
  private final ReplayExchange replays;
  private final LeaseGranter granter;
  private final IdleSlots idleSlots;

  /** The slots of the requests whose results are being committed. Any thread adds to it. */
  private final Map<Object, List<SlotRequest>> arrivals = new ConcurrentHashMap<>();

  private CompletableFuture<Void> pendingRevocations = CompletableFuture.completedFuture(null);
  private long nextSearchNanos;

  TaskDispatcher(
      ReplicatedState state, ResultIntake results, SearchSteering steering, Heartbeats heartbeats) {
    this.state = state;
    this.results = results;
    this.steering = steering;
    this.heartbeats = heartbeats;
    this.replays = new ReplayExchange(state.getClock());
    this.granter = new LeaseGranter(state, steering, heartbeats, replays);
    this.idleSlots = new IdleSlots(state.getClock());
    this.nextSearchNanos = state.getClock().getNanos();
  }

  public CompletableFuture<ExchangeReply> exchangeTasks(Exchange exchange) throws IOException {
    List<SlotRequest> slots = readSlots(exchange);
    return recordAndGrant(
        exchange.reports(),
        slots,
        reply -> {
          if (reply.grants().size() < slots.size()) {
            Set<String> grantedIds = new HashSet<>();
            reply.grants().forEach(grant -> grantedIds.add(grant.requestId()));
            slots.stream()
                .filter(slot -> !grantedIds.contains(slot.requestId()))
                .forEach(this::announceNextJob);
          }
          return CompletableFuture.completedFuture(reply);
        });
  }

  /** Answers the request of one slot, which can be a long poll. */
  public CompletableFuture<LeaseReply> leaseTask(LeaseRequest request) throws IOException {
    TaskReport previous = request.previous();
    boolean isHelper = previous != null && previous.result() instanceof TaskResult.ReplayOutput;
    Exchange exchange =
        new Exchange(
            request.worker(),
            Stream.ofNullable(previous).toList(),
            List.of(new Exchange.SlotRequest(request.slotIndex(), request.requestId(), isHelper)));
    List<SlotRequest> slots = readSlots(exchange);
    return recordAndGrant(
        exchange.reports(),
        slots,
        reply -> {
          ResultStatus status = previous == null ? null : reply.statuses().get(0);
          return reply.grants().isEmpty()
              ? holdPoll(request, slots.get(0), status)
              : CompletableFuture.completedFuture(createReply(status, reply.grants()));
        });
  }

  public CompletableFuture<ResultStatus> reportResult(TaskReport report) throws IOException {
    return recordResults(List.of(report)).thenApply(statuses -> statuses.get(0));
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
    if (state.getClock().getNanos() - nextSearchNanos >= 0) {
      List<SlotRequest> woken = new ArrayList<>();
      preemptJobs(state.readScheduling(policy -> searchSlots(policy, woken)));
      wakeSlots(woken);
    }
    heartbeats.expirePolls();
    idleSlots.expireSlots();
    replays.retainOwners(taskId -> state.readLocal(view -> view.isLeased(taskId)));
    if (pendingRevocations.isDone()) {
      revokeLeases(state.readLocal(view -> replays.listAbandonedIds(view::isLeased)));
    }
  }

  /** Ends every long poll and forgets the replays, because the leader has changed. */
  void answerAllPolls() {
    idleSlots.wakeAllSlots();
    replays.retainOwners(taskId -> false);
  }

  private static List<SlotRequest> readSlots(Exchange exchange) {
    Inputs.require(
        Math.max(exchange.reports().size(), exchange.slots().size()) <= Inputs.MAX_SLOT_COUNT,
        "reports and slots must each have at most " + Inputs.MAX_SLOT_COUNT + " elements");
    WorkerIdentity worker = exchange.worker();
    if (worker == null) {
      Inputs.require(exchange.slots().isEmpty(), "an exchange with slots needs a worker");
      return List.of();
    }
    Inputs.validateWorker(worker);
    List<SlotRequest> slots = new ArrayList<>();
    for (Exchange.SlotRequest slot : exchange.slots()) {
      Inputs.requireName("request_id", slot.requestId(), Inputs.MAX_NAME_LENGTH);
      slots.add(
          new SlotRequest(new Slot(worker, slot.slotIndex()), slot.requestId(), slot.isHelper()));
    }
    return slots;
  }

  /**
   * A result is committed before the decision, because it can create the slot's next job or free a
   * budget. That of a seed does neither, and only precedes the grants in the log.
   *
   * @param continuation runs on the scheduler thread
   */
  private <T> CompletableFuture<T> recordAndGrant(
      List<TaskReport> reports,
      List<SlotRequest> slots,
      Function<ExchangeReply, CompletableFuture<T>> continuation)
      throws IOException {
    CompletableFuture<List<ResultStatus>> recorded = recordResults(reports);
    Object arrivalKey = new Object();
    CompletableFuture<?> precondition = CompletableFuture.completedFuture(arrivalKey);
    if (!reports.stream().allMatch(report -> report.result() instanceof TaskResult.Fuzzed)) {
      arrivals.put(arrivalKey, slots);
      precondition = recorded.whenComplete((statuses, failure) -> arrivals.remove(arrivalKey));
    }
    return precondition.thenComposeAsync(
        unused -> {
          slots.forEach(slot -> idleSlots.endWait(slot, false));
          return granter
              .requestGrants(slots)
              .thenCombine(recorded, (grants, statuses) -> new ExchangeReply(statuses, grants))
              .thenCompose(continuation);
        },
        state.getScheduler());
  }

  private CompletableFuture<List<ResultStatus>> recordResults(List<TaskReport> reports)
      throws IOException {
    return results.recordResults(
        reports,
        (task, result) -> {
          if (task instanceof Task.Fuzz fuzz && result instanceof TaskResult.Fuzzed fuzzed) {
            steering.acceptFeedback(fuzz, fuzzed.feedback());
          } else if (task instanceof Task.Replay replay) {
            state.getScheduler().execute(() -> replays.settleReplay(replay, result));
          }
        });
  }

  /** Lets a heartbeat's reply name {@code slot} once there is a job for it. */
  private void announceNextJob(SlotRequest slot) {
    CompletableFuture<?> unused =
        idleSlots
            .addSlot(slot, slot.isHelper() ? Exchange.HELPER_TIMEOUT : Exchange.IDLE_TIMEOUT)
            .thenAccept(
                isWoken -> {
                  if (isWoken) {
                    heartbeats.markReady(slot.slot());
                  }
                });
  }

  private CompletableFuture<LeaseReply> holdPoll(
      LeaseRequest request, SlotRequest slot, @Nullable ResultStatus status) {
    Duration limit =
        status == null
            ? WaitQueue.MAX_WAIT
            : slot.isHelper() ? Exchange.HELPER_TIMEOUT : Duration.ZERO;
    Duration remainder = POLL_INTERVAL.minus(request.maxWait());
    return idleSlots
        .addSlot(slot, Collections.min(List.of(request.maxWait(), limit)))
        .thenCompose(
            isWoken -> {
              if (isWoken && slot.isHelper()) {
                return granter
                    .requestGrants(List.of(slot))
                    .thenApply(grants -> createReply(status, grants));
              }
              // Any other slot is told to ask again, because a long poll can outlive its worker,
              // and a seed leased to it would wait for the lease timeout.
              boolean asksAtOnce = isWoken || status != null || remainder.isNegative();
              return CompletableFuture.completedFuture(
                  new LeaseReply(status, null, asksAtOnce ? Duration.ZERO : remainder));
            });
  }

  private static LeaseReply createReply(
      @Nullable ResultStatus status, List<ExchangeReply.Grant> grants) {
    return grants.isEmpty()
        ? new LeaseReply(status, null, Duration.ZERO)
        : new LeaseReply(status, grants.get(0).task(), Duration.ZERO, grants.get(0).qualifiedIds());
  }

  /** Appends to {@code woken} the idle slots that have a job, and returns the jobs to preempt. */
  private List<RunningJob> searchSlots(SchedulingPolicy policy, List<SlotRequest> woken) {
    long startNanos = state.getClock().getNanos();
    JobQueue queue = granter.createQueue(policy);
    VictimSelection selection = new VictimSelection(queue);
    List<RunningJob> victims = List.of();
    if (selection.hasPreemptingJob() || (!idleSlots.isEmpty() && queue.hasStartableJob())) {
      List<SlotRequest> arriving = granter.listUndecidedSlots();
      arrivals.values().forEach(arriving::addAll);
      selectSlots(queue, arriving.iterator());
      woken.addAll(selectSlots(queue, idleSlots.iterateRequests()));
      victims =
          selection.selectVictims(
              minAgeMillis ->
                  policy.streamPreemptibleJobs(minAgeMillis, heartbeats.getPreemptionMillis()));
    }
    long endNanos = state.getClock().getNanos();
    nextSearchNanos =
        endNanos
            + Math.min(MAX_SEARCH_PAUSE.toNanos(), SEARCH_PAUSE_FACTOR * (endNanos - startNanos));
    return victims;
  }

  private void wakeSlots(List<SlotRequest> slots) {
    if (!slots.isEmpty()) {
      slots.forEach(slot -> idleSlots.endWait(slot, true));
      heartbeats.deliverReadySlots();
    }
  }

  private void preemptJobs(List<RunningJob> victims) {
    heartbeats.preemptRuns(
        victims.stream().filter(victim -> victim.task() instanceof Task.Fuzz).toList());
    if (pendingRevocations.isDone()) {
      revokeLeases(
          victims.stream()
              .filter(victim -> !(victim.task() instanceof Task.Fuzz))
              .map(victim -> victim.task().taskId())
              .toList());
    }
  }

  private void revokeLeases(List<Long> taskIds) {
    pendingRevocations =
        state.submitCommands(
            taskIds.stream()
                .<Command>map(taskId -> new Command.RevokeLease(taskId, null))
                .toList());
  }

  /** Takes a job for as many of {@code slots} as possible, and returns those slots. */
  private static List<SlotRequest> selectSlots(JobQueue queue, Iterator<SlotRequest> slots) {
    List<SlotRequest> selected = new ArrayList<>();
    while (slots.hasNext()) {
      SlotRequest slot = slots.next();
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
    if (!batch.added().isEmpty() && !idleSlots.isEmpty()) {
      wakeSlots(
          state.readScheduling(
              policy -> selectSlots(granter.createQueue(policy), idleSlots.iterateRequests())));
    }
    return replays
        .awaitResults(batch)
        .thenApply(
            unused ->
                state.readScheduling(
                    policy ->
                        replays.takeResults(
                            batch,
                            policy.countHelpers(batch.taskId()),
                            policy.countIdleSlots(
                                batch.taskId(), replays.countOtherJobs(batch.taskId())))));
  }
}
