package isofarm.worker.trial;

import static java.util.Objects.requireNonNull;

import isofarm.api.ApiException;
import isofarm.api.trial.Trial;
import isofarm.api.trial.TrialBatch;
import isofarm.api.trial.TrialBatchReply;
import isofarm.api.trial.TrialPoll;
import isofarm.api.trial.TrialPollReply;
import isofarm.api.trial.TrialResult;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.format.StepCodec;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.target.DaemonThreadFactory;
import isofarm.worker.outbox.CoordinatorLink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays on the local slot, and posts the replays that queue up behind it as trials for other
 * slots. The local slot takes back a trial that is overdue, so progress never depends on a helper
 * or on the coordinator.
 */
public final class SpreadReplayer implements Replayer, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpreadReplayer.class);
  private static final int PARALLELISM_LIMIT = 64;
  private static final Duration POLL_WAIT = Duration.ofSeconds(1);

  /** A trial is overdue after this many times the duration of the last local replay. */
  private static final int OVERDUE_FACTOR = 2;

  private final CoordinatorLink link;
  private final Replayer local;
  private final String campaignId;
  private final String ownerId;
  private final Runnable onReplayed;
  private final ReplayQueue queue;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(3, new DaemonThreadFactory("spread-replay"));

  /** The trials that the coordinator has acknowledged; only those can be reported lost. */
  private final Set<String> acknowledgedIds = ConcurrentHashMap.newKeySet();

  private volatile int helperCount;

  private interface LoopBody {
    void runOnce() throws InterruptedException;
  }

  private SpreadReplayer(
      CoordinatorLink link,
      Replayer local,
      String campaignId,
      String ownerId,
      Runnable onReplayed) {
    this.link = link;
    this.local = local;
    this.campaignId = campaignId;
    this.ownerId = ownerId;
    this.onReplayed = onReplayed;
    queue = new ReplayQueue(ownerId);
  }

  /**
   * Starts a replayer that calls {@code onReplayed} after each replay. {@code ownerId} is unique in
   * the cluster.
   */
  public static SpreadReplayer startReplayer(
      CoordinatorLink link, Replayer local, String campaignId, String ownerId, Runnable onReplayed)
      throws InterruptedException {
    SpreadReplayer replayer = new SpreadReplayer(link, local, campaignId, ownerId, onReplayed);
    replayer.postChanges(new ReplayQueue.Changes(Map.of(), List.of()));
    AtomicLong lastReplayNanos = new AtomicLong();
    replayer.startLoop(
        () ->
            lastReplayNanos.set(
                replayer.replayLocally(
                    replayer.queue.takeLocalJob(OVERDUE_FACTOR * lastReplayNanos.get()))));
    replayer.startLoop(
        () -> replayer.postChanges(replayer.queue.takeChanges(replayer.getParallelism() - 1)));
    replayer.startLoop(replayer::pollResults);
    return replayer;
  }

  @Override
  public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
    return queue.addJob(schedule, mode);
  }

  @Override
  public int getParallelism() {
    return Math.min(PARALLELISM_LIMIT, 1 + helperCount);
  }

  private void startLoop(LoopBody body) {
    threads.execute(
        () -> {
          try {
            while (!threads.isShutdown()) {
              body.runOnce();
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } catch (ApiException e) {
            LOGGER.warn(
                "replaying locally, because the coordinator refused a trial request: {}",
                e.getMessage());
          }
        });
  }

  /** Returns the duration of the replay in nanoseconds. */
  private long replayLocally(ReplayQueue.Job job) throws InterruptedException {
    long startNanos = System.nanoTime();
    try {
      completeJob(job, local.replaySchedule(job.schedule, job.mode).get());
    } catch (ExecutionException e) {
      job.result.completeExceptionally(requireNonNull(e.getCause()));
    } finally {
      job.result.cancel(false);
    }
    return System.nanoTime() - startNanos;
  }

  private void postChanges(ReplayQueue.Changes changes) throws InterruptedException {
    List<Trial> trials = new ArrayList<>();
    changes
        .postedJobs()
        .forEach(
            (id, job) ->
                trials.add(
                    new Trial(id, campaignId, StepCodec.encodeSteps(job.schedule), job.mode)));
    Optional<TrialBatchReply> reply =
        link.tryCall(
            client -> client.postTrials(new TrialBatch(ownerId, trials, changes.cancelledIds())));
    reply.ifPresent(batchReply -> helperCount = batchReply.helperCount());
    acknowledgedIds.addAll(changes.postedJobs().keySet());
    reply
        .map(TrialBatchReply::refusedIds)
        .orElse(List.copyOf(changes.postedJobs().keySet()))
        .forEach(id -> queue.returnJob(id, true));
  }

  private void pollResults() throws InterruptedException {
    acknowledgedIds.removeIf(id -> !queue.listPostedIds().contains(id));
    List<String> awaitedIds = List.copyOf(acknowledgedIds);
    Optional<TrialPollReply> reply =
        awaitedIds.isEmpty()
            ? Optional.empty()
            : link.tryCall(
                client -> client.pollTrials(new TrialPoll(ownerId, awaitedIds, POLL_WAIT)));
    if (reply.isEmpty()) {
      Thread.sleep(5);
      return;
    }
    helperCount = reply.get().helperCount();
    for (TrialResult result : reply.get().results()) {
      TrialCodec.decodeReplay(result.content())
          .ifPresentOrElse(
              replay ->
                  queue.takePostedJob(result.trialId()).ifPresent(job -> completeJob(job, replay)),
              () -> queue.returnJob(result.trialId(), true));
    }
    reply.get().lostIds().forEach(id -> queue.returnJob(id, false));
  }

  private void completeJob(ReplayQueue.Job job, Replay replay) {
    onReplayed.run();
    job.result.complete(replay);
  }

  /** Cancels the unfinished replays. */
  @Override
  public void close() {
    threads.shutdownNow();
    List<String> cancelledIds = queue.cancelJobs();
    if (cancelledIds.isEmpty()) {
      return;
    }
    try {
      postChanges(new ReplayQueue.Changes(Map.of(), cancelledIds));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
