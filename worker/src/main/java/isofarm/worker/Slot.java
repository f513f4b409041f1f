package isofarm.worker;

import static java.util.Objects.requireNonNull;

import isofarm.api.ApiException;
import isofarm.api.work.FailureKind;
import isofarm.api.work.LeaseReply;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.worker.build.Builds;
import isofarm.worker.build.SlotBuilds;
import isofarm.worker.build.SlotInstances;
import isofarm.worker.outbox.CoordinatorLink;
import isofarm.worker.outbox.Outbox;
import isofarm.worker.trial.TrialHelper;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leases and runs one task at a time. Each worker also has a standby slot, which takes only shrinks
 * and trials, so that those do not wait for the end of a long run.
 */
final class Slot {
  private static final Logger LOGGER = LoggerFactory.getLogger(Slot.class);
  private static final Duration LEASE_WAIT = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration FAILURE_PAUSE = Duration.ofSeconds(1);

  /** A slot without work for this long stops its instances. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** The index of the standby slot in the constructor. */
  static final int STANDBY_INDEX = -1;

  private final int index;
  private final WorkerState state;
  private final CoordinatorLink link;
  private final Outbox outbox;
  private final SlotBuilds builds;
  private final ReplayTasks replayTasks;
  private final OfflineFuzzer offlineFuzzer;
  private final TrialHelper trialHelper;
  private @Nullable TaskReport unreported;
  private long lastWorkNanos = System.nanoTime();

  Slot(int index, WorkerState state, CoordinatorLink link, Outbox outbox, Builds workerBuilds) {
    this.index = index;
    this.state = state;
    this.link = link;
    this.outbox = outbox;
    builds = new SlotBuilds(workerBuilds);
    replayTasks = new ReplayTasks(link, builds, state);
    offlineFuzzer = new OfflineFuzzer(state, outbox, builds);
    trialHelper = new TrialHelper(link, builds, state.getIdentity().id(), state.getTrialIds());
  }

  /** Runs until the worker stops. */
  void runSlot() throws InterruptedException {
    try (builds) {
      while (!state.isStopping()) {
        if (!isNeeded() || outbox.isFull()) {
          queueUnreported();
          waitIdle(PAUSE);
        } else if (!leaseAndRunTask()) {
          queueUnreported();
          if (!offlineFuzzer.runOwnSeed()) {
            waitIdle(PAUSE);
          }
        }
      }
    }
  }

  private boolean isStandby() {
    return index == STANDBY_INDEX;
  }

  private boolean isNeeded() {
    return isStandby() ? state.needsStandbySlot() : index < state.countLeasingSlots();
  }

  private void markBusy(boolean isBusy) {
    if (isStandby()) {
      state.setStandbyBusy(isBusy);
    }
  }

  private int getLeaseIndex() {
    return isStandby() ? state.countUsableSlots() : index;
  }

  /** Returns false if the coordinator is unavailable. */
  private boolean leaseAndRunTask() throws InterruptedException {
    LeaseRequest request =
        new LeaseRequest(
            state.getIdentity(),
            getLeaseIndex(),
            isStandby(),
            state.createUniqueId(),
            unreported,
            LEASE_WAIT);
    Optional<LeaseReply> answer;
    try {
      answer = link.tryCall(client -> client.leaseTask(request));
    } catch (ApiException e) {
      if (unreported == null || CoordinatorLink.isAccessDenied(e)) {
        throw e;
      }
      boolean wasFailure = unreported.result() instanceof TaskResult.Failed;
      unreported =
          wasFailure
              ? null
              : new TaskReport(unreported.workerId(), unreported.taskId(), describeFailure(e));
      return true;
    }
    if (answer.isEmpty()) {
      return false;
    }
    if (unreported != null) {
      state.forgetTask(unreported.taskId());
      unreported = null;
    }
    LeaseReply reply = answer.get();
    if (reply.task() != null) {
      markBusy(true);
      runTask(state.holdTask(reply.task()));
      markBusy(false);
    } else if (reply.trial() != null) {
      trialHelper.replayTrials(reply.trial(), request.slotIndex());
    } else {
      waitIdle(reply.retryAfter());
      return true;
    }
    lastWorkNanos = System.nanoTime();
    return true;
  }

  private void runTask(HeldTask held) throws InterruptedException {
    CompletableFuture<TaskResult> result;
    try {
      result = startTask(held);
    } catch (InterruptedException | IOException | RuntimeException e) {
      if (state.isStopping()) {
        throw new InterruptedException();
      }
      result =
          held.isEnding()
              ? CompletableFuture.completedFuture(new TaskResult.Released())
              : CompletableFuture.failedFuture(e);
    } finally {
      held.forbidInterrupts();
    }
    CompletableFuture<TaskReport> report =
        result
            .exceptionally(Slot::describeFailure)
            .thenApply(
                value -> new TaskReport(state.getIdentity().id(), held.getTask().taskId(), value));
    if (report.isDone()) {
      unreported = report.join();
    } else {
      var unused = report.thenAccept(this::queueReport);
    }
    if (result.isCompletedExceptionally()) {
      queueUnreported();
      Thread.sleep(FAILURE_PAUSE.toMillis());
    }
  }

  private CompletableFuture<TaskResult> startTask(HeldTask held)
      throws IOException, InterruptedException {
    Task task = held.getTask();
    SlotInstances instances = builds.getInstances(task.campaignId());
    if (task instanceof Task.Fuzz fuzz) {
      offlineFuzzer.rememberTask(fuzz);
      return new FuzzRun(instances, outbox, held, fuzz).runSeed();
    }
    LOGGER.info("starting {}", task);
    held.allowInterrupts();
    if (task instanceof Task.Shrink shrink) {
      return CompletableFuture.completedFuture(replayTasks.shrinkFinding(shrink, held));
    }
    if (task instanceof Task.Confirm confirm) {
      return CompletableFuture.completedFuture(replayTasks.confirmFinding(confirm, held));
    }
    return CompletableFuture.completedFuture(replayTasks.retestCase((Task.Retest) task, held));
  }

  private static TaskResult describeFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
    if (cause instanceof InvalidInputException || cause instanceof InconclusiveException) {
      LOGGER.warn("{}", cause.getMessage());
      return new TaskResult.Failed(
          cause instanceof InvalidInputException
              ? FailureKind.INVALID_SETUP
              : FailureKind.FAILED_SETUP,
          String.valueOf(cause.getMessage()));
    }
    LOGGER.error("a task failed", cause);
    return new TaskResult.Failed(FailureKind.ERROR, cause.toString());
  }

  private void queueUnreported() {
    if (unreported != null) {
      queueReport(unreported);
    }
    unreported = null;
  }

  private void queueReport(TaskReport report) {
    outbox.queueResult(
        client -> client.reportResult(report), () -> state.forgetTask(report.taskId()));
  }

  private void waitIdle(Duration duration) throws InterruptedException {
    if (System.nanoTime() - lastWorkNanos > IDLE_TIMEOUT.toNanos()) {
      builds.close();
    }
    Thread.sleep(duration.toMillis());
  }
}
