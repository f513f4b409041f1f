package isofarm.worker;

import isofarm.api.ApiException;
import isofarm.api.work.Exchange;
import isofarm.api.work.ExchangeReply;
import isofarm.api.work.FailureKind;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.base.TimeSource;
import isofarm.base.UnattributedFailureException;
import isofarm.worker.build.NoSandboxException;
import isofarm.worker.build.SlotBuilds;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import isofarm.worker.outbox.CoordinatorLink;
import isofarm.worker.task.HeldTask;
import isofarm.worker.task.TaskRunner;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leases and runs one task at a time. One thread uses a slot. */
final class Slot implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Slot.class);

  /** The workers of one machine share a clock, so each derives its own phase from its id. */
  private static final long PHASE_UNIT_NANOS = 1_000_000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(1);

  /** A slot without work for this long stops its instances. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final int index;
  private final WorkerContext context;
  private final WorkerState state;
  private final TimeSource clock;
  private final SlotCores cores;
  private final SlotBuilds builds;
  private final TaskRunner runner;
  private final OfflineFuzzer offlineFuzzer;

  /** The result that the next lease request carries. */
  private @Nullable TaskReport unreported;

  private long lastWorkNanos;
  private boolean wasLastTaskReplay;

  Slot(int index, WorkerContext context, StartConcurrency startConcurrency, SlotCores cores) {
    this.cores = cores;
    this.index = index;
    this.context = context;
    state = context.state();
    clock = context.environment().clock();
    builds = new SlotBuilds(context.builds(), startConcurrency, cores);
    runner =
        new TaskRunner(
            context.link(),
            context.outbox(),
            builds,
            state.getIdentity(),
            clock,
            state::computeCoresPerSlot);
    offlineFuzzer = new OfflineFuzzer(context, builds, runner);
    lastWorkNanos = clock.getNanos();
  }

  /** Runs at most one task, and returns the delay before the next call, unless a job appears. */
  Duration runNextTask() throws InterruptedException {
    if (index >= state.countUsableSlots() || context.outbox().isFull()) {
      return enterIdleState(POLL_INTERVAL);
    }
    String requestId = state.createRequestId();
    boolean isHelper =
        wasLastTaskReplay && !clock.hasElapsed(lastWorkNanos, Exchange.HELPER_TIMEOUT);
    ExchangeReply reply =
        requestLease(new Exchange.SlotRequest(index, requestId, isHelper)).orElse(null);
    if (reply == null) {
      queueUnreported();
      if (!offlineFuzzer.runOwnSeed()) {
        return enterIdleState(POLL_INTERVAL);
      }
      lastWorkNanos = clock.getNanos();
      return Duration.ZERO;
    }
    ExchangeReply.Grant grant = reply.findGrant(requestId).orElse(null);
    return grant == null
        ? enterIdleState(computeIdleDelay(isHelper))
        : completeTask(grant.task(), grant.qualifiedIds(), requestId);
  }

  /** The idle slots of a worker ask again at the same time, so that they share an exchange. */
  private Duration computeIdleDelay(boolean isHelper) {
    long nowNanos = clock.getNanos();
    long periodNanos = Exchange.IDLE_TIMEOUT.toNanos();
    return Duration.ofNanos(
        isHelper
            ? Math.max(0, lastWorkNanos + Exchange.HELPER_TIMEOUT.toNanos() - nowNanos)
            : periodNanos
                - Math.floorMod(
                    nowNanos + state.getIdentity().id().hashCode() * PHASE_UNIT_NANOS,
                    periodNanos));
  }

  /** Returns nothing during an outage. */
  private Optional<ExchangeReply> requestLease(Exchange.SlotRequest request)
      throws InterruptedException {
    TaskReport previous = unreported;
    Optional<ExchangeReply> reply;
    try {
      reply = context.exchange().requestTask(request, previous);
    } catch (ApiException e) {
      CoordinatorLink.rethrowIfAccessDenied(e);
      if (previous == null) {
        throw e;
      }
      unreported =
          previous.result() instanceof TaskResult.Failed
              ? null
              : new TaskReport(
                  previous.workerId(), previous.taskId(), describeFailure(e), previous.requestId());
      return requestLease(request);
    }
    if (reply.isPresent() && previous != null) {
      state.forgetTask(previous);
      unreported = null;
    }
    return reply;
  }

  private Duration completeTask(Task task, Map<String, String> qualifiedIds, String requestId)
      throws InterruptedException {
    builds.selectCampaigns(qualifiedIds);
    state.markSlotOpen(index);
    long startNanos = clock.getNanos();
    if (task instanceof Task.Fuzz fuzz) {
      offlineFuzzer.rememberTask(fuzz, qualifiedIds);
    }
    TaskResult result = runTask(task, state.holdTask(task, requestId));
    lastWorkNanos = clock.getNanos();
    wasLastTaskReplay = result instanceof TaskResult.ReplayOutput;
    LOGGER.debug(
        "slot {}: {} ended as {} after {} ms",
        index,
        task.getJobId(),
        result.getClass().getSimpleName(),
        Duration.ofNanos(lastWorkNanos - startNanos).toMillis());
    TaskReport report = new TaskReport(state.getIdentity().id(), task.taskId(), result, requestId);
    unreported = report;
    if (result instanceof TaskResult.Fuzzed run
        && (!run.sightingCounts().isEmpty() || context.outbox().countUnsentSightings() > 0)) {
      // The findings of the run and of its triage must precede the result, which can end the drain.
      context
          .outbox()
          .queueRunReport(
              builds.qualifyId(task.campaignId()), report, () -> state.forgetTask(report));
      unreported = null;
    } else if (result instanceof TaskResult.Failed) {
      return enterIdleState(FAILURE_BACKOFF);
    }
    return Duration.ZERO;
  }

  private TaskResult runTask(Task task, HeldTask held) throws InterruptedException {
    try {
      TaskResult result = runner.runTask(task, held);
      return builds.closeChangedBuilds() ? new TaskResult.Released() : result;
    } catch (InterruptedException | IOException | RuntimeException e) {
      if (state.isStopping()) {
        throw new InterruptedException();
      }
      return builds.closeChangedBuilds() || held.isEnding()
          ? new TaskResult.Released()
          : describeFailure(e);
    } finally {
      cores.releaseCores();
    }
  }

  private static TaskResult describeFailure(Throwable failure) {
    if (failure instanceof NoSandboxException) {
      LOGGER.warn("{}", failure.getMessage());
      return new TaskResult.Failed(FailureKind.NO_SANDBOX, String.valueOf(failure.getMessage()));
    } else if (failure instanceof InvalidInputException
        || failure instanceof InconclusiveException) {
      LOGGER.warn("{}", failure.getMessage());
      return new TaskResult.Failed(
          failure instanceof InvalidInputException
              ? FailureKind.INVALID_SETUP
              : failure instanceof UnattributedFailureException
                  ? FailureKind.UNATTRIBUTED
                  : FailureKind.FAILED_SETUP,
          String.valueOf(failure.getMessage()));
    }
    LOGGER.error("a task failed", failure);
    return new TaskResult.Failed(FailureKind.ERROR, failure.toString());
  }

  private void queueUnreported() {
    TaskReport report = unreported;
    if (report != null) {
      context.outbox().queueReport(report, () -> state.forgetTask(report));
    }
    unreported = null;
  }

  /** Prepares for {@code delay} without a lease request, and returns it. */
  private Duration enterIdleState(Duration delay) {
    queueUnreported();
    if (clock.hasElapsed(lastWorkNanos, IDLE_TIMEOUT)) {
      builds.close();
      state.markSlotClosed(index);
    }
    return delay;
  }

  @Override
  public void close() {
    builds.close();
  }
}
