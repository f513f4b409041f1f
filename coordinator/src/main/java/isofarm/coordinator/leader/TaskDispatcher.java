package isofarm.coordinator.leader;

import isofarm.api.campaign.Identifier;
import isofarm.api.trial.Trial;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.LeaseReply;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.OfflineResult;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.api.work.WorkerIdentity;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.state.StateView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Serves heartbeats, leases and results. A request that changes nothing stays out of the log. */
public final class TaskDispatcher {
  private static final int MAX_SLOT_COUNT = 4096;
  private static final int MAX_NAME_LENGTH = 256;

  /** The delay before the next request of a slot that does not use long polls. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final ReplicatedState state;
  private final ResultIntake results;
  private final SearchSteering steering;
  private final TrialQueue trials;
  private final HeartbeatBuffer heartbeats;
  private final WaitQueue idleSlots = new WaitQueue();
  private final WaitQueue standbySlots = new WaitQueue();

  TaskDispatcher(
      ReplicatedState state,
      ResultIntake results,
      SearchSteering steering,
      TrialQueue trials,
      HeartbeatBuffer heartbeats) {
    this.state = state;
    this.results = results;
    this.steering = steering;
    this.trials = trials;
    this.heartbeats = heartbeats;
  }

  public HeartbeatReply acceptHeartbeat(Heartbeat heartbeat) {
    validateWorker(heartbeat.worker());
    heartbeats.addHeartbeat(heartbeat);
    trials.renewClaims(heartbeat.trialIds());
    int trialCount = trials.countClaimable();
    return state.readLocal(view -> view.answerHeartbeat(heartbeat, trialCount));
  }

  public CompletableFuture<LeaseReply> leaseTask(LeaseRequest request) throws IOException {
    validateWorker(request.worker());
    Inputs.requireName("request_id", request.requestId(), MAX_NAME_LENGTH);
    StateView.Work work = findWork(request);
    Optional<Trial> trial = work == StateView.Work.OTHER ? Optional.empty() : trials.claimTrial();
    TaskReport previous = request.previous();
    if (trial.isPresent()) {
      return previous == null
          ? CompletableFuture.completedFuture(
              new LeaseReply(null, null, trial.get(), Duration.ZERO))
          : reportResult(previous)
              .thenApply(status -> new LeaseReply(status, null, trial.get(), Duration.ZERO));
    }
    if (previous == null && work == StateView.Work.NONE) {
      return awaitWork(request);
    }
    ResultIntake.Prepared prepared = previous == null ? null : prepareResult(previous);
    Command.LeaseTask command =
        new Command.LeaseTask(
            request.worker(),
            request.slotIndex(),
            request.standby(),
            request.requestId(),
            prepared == null ? null : prepared.command(),
            steering.proposeParameters());
    return state.submitCommand(
        command, prepared == null ? List.of() : prepared.blobs(), LeaseReply.class);
  }

  public CompletableFuture<ResultStatus> reportResult(TaskReport report) throws IOException {
    ResultIntake.Prepared prepared = prepareResult(report);
    return state.submitCommand(prepared.command(), prepared.blobs(), ResultStatus.class);
  }

  public CompletableFuture<ResultStatus> reportOffline(String campaignId, OfflineResult result)
      throws IOException {
    Inputs.requireName("worker_id", result.workerId(), MAX_NAME_LENGTH);
    Inputs.require(
        result.sequenceNumber() >= 0 && result.sequenceNumber() < Long.MAX_VALUE,
        "sequence_number must be non-negative and below 2^63 - 1");
    List<String> blobs = new ArrayList<>();
    Outcome.Seed outcome = results.convertSeed(campaignId, result.result(), blobs);
    return state.submitCommand(
        new Command.RecordOffline(
            campaignId, result.workerId(), result.sequenceNumber(), result.seed(), outcome),
        blobs,
        ResultStatus.class);
  }

  public CompletableFuture<Identifier> removeWorker(String workerId) {
    heartbeats.removeWorker(workerId);
    return state
        .submitCommand(new Command.RemoveWorker(workerId), Boolean.class)
        .thenApply(unused -> new Identifier(workerId));
  }

  /** Wakes only as many slots as there is work for. */
  public void wakeIdleSlots() {
    int trialCount = trials.countClaimable();
    idleSlots.wakeWaiters((long) state.readLocal(StateView::countAvailableTasks) + trialCount);
    standbySlots.wakeWaiters((state.readLocal(StateView::hasStandbyTask) ? 1 : 0) + trialCount);
  }

  void wakeAllSlots() {
    idleSlots.wakeAllWaiters();
    standbySlots.wakeAllWaiters();
  }

  /**
   * A woken slot is told to ask again instead of being given a task, because a long poll can
   * outlive its worker, and a task leased to it would wait for the lease timeout.
   */
  private CompletableFuture<LeaseReply> awaitWork(LeaseRequest request) {
    BooleanSupplier hasWork =
        () -> trials.countClaimable() > 0 || findWork(request) != StateView.Work.NONE;
    Duration remainder = POLL_INTERVAL.minus(request.maxWait());
    return (request.standby() ? standbySlots : idleSlots)
        .addWaiter(hasWork, request.maxWait())
        .thenApply(
            isWoken ->
                new LeaseReply(
                    null,
                    null,
                    null,
                    isWoken || remainder.isNegative() ? Duration.ZERO : remainder));
  }

  private StateView.Work findWork(LeaseRequest request) {
    return state.readLocal(view -> view.findWork(request));
  }

  private ResultIntake.Prepared prepareResult(TaskReport report) throws IOException {
    Optional<Task> task =
        state.readLocal(view -> view.findLeasedTask(report.workerId(), report.taskId()));
    if (task.orElse(null) instanceof Task.Fuzz fuzz
        && report.result() instanceof TaskResult.Fuzzed fuzzed) {
      steering.acceptFeedback(fuzz, fuzzed.feedback());
    }
    return results.prepareResult(report, task.orElse(null));
  }

  private static void validateWorker(WorkerIdentity worker) {
    Inputs.requireName("worker.id", worker.id(), MAX_NAME_LENGTH);
    Inputs.requireName("worker.host", worker.host(), MAX_NAME_LENGTH);
    Inputs.require(
        worker.slotCount() >= 1 && worker.slotCount() <= MAX_SLOT_COUNT,
        "worker.slot_count must be 1 to " + MAX_SLOT_COUNT);
  }
}
