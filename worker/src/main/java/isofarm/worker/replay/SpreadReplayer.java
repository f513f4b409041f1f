package isofarm.worker.replay;

import isofarm.api.work.ReplayBatch;
import isofarm.api.work.ReplayBatchReply;
import isofarm.base.TimeSource;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.target.DaemonThreadFactory;
import isofarm.worker.build.SlotBuilds.StoredBuild;
import isofarm.worker.outbox.CoordinatorLink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays on the local slot, and posts slow replays that queue up behind it as jobs for other
 * slots. The local slot takes back a job that is lost or overdue, so progress never depends on a
 * helper or on the coordinator.
 */
public final class SpreadReplayer implements Replayer, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpreadReplayer.class);

  /** A replay that is queued during a long poll is posted after at most this delay. */
  private static final Duration POLL_WAIT = ReplayQueue.MIN_REMOTE_DURATION.dividedBy(2);

  /** An interrupt discards the instance, so a cancelled local replay gets this long to end. */
  private static final Duration CANCELLATION_DELAY =
      ReplayQueue.MIN_REMOTE_DURATION.multipliedBy(5);

  /** A task can have a replayer for each of several builds, whose ids must differ. */
  private static final AtomicLong LAST_REPLAY_ID = new AtomicLong();

  private final LocalSlot local;
  private final TimeSource clock;
  private final DoubleSupplier coresPerSlot;
  private final Runnable onReplayed;
  private final ReplayQueue queue;
  private final List<Thread> threads = new ArrayList<>();
  private final CompletableFuture<Void> localTermination;

  /** Completes when the latest local replay has returned its instance. */
  private volatile CompletableFuture<Void> localReplay = CompletableFuture.completedFuture(null);

  private volatile boolean isClosed;

  /** Runs one replay on the calling thread. */
  public interface LocalSlot {
    Replay replaySchedule(List<Step> schedule, ReplayMode mode) throws InterruptedException;

    /** Returns whether an interrupt would now waste a slow start. Any thread may call it. */
    default boolean isWarmingUp() {
      return false;
    }
  }

  private interface LoopBody {
    void runIteration() throws InterruptedException;
  }

  /**
   * Creates a replayer that uses only {@code local} until {@link #startExchange} is called.
   *
   * @param coresPerSlot of this worker, which stands for the others. A speculative replay on a slot
   *     without a core would delay a needed one
   */
  public SpreadReplayer(
      LocalSlot local, TimeSource clock, DoubleSupplier coresPerSlot, Runnable onReplayed) {
    this.coresPerSlot = coresPerSlot;
    this.local = local;
    this.clock = clock;
    this.onReplayed = onReplayed;
    queue = new ReplayQueue(clock, LAST_REPLAY_ID);
    localTermination = startLoop(() -> replayLocally(queue.takeLocalEntry()));
  }

  /**
   * Lets other slots run replays, as jobs of the lease {@code taskId}, with the settings of {@code
   * recordedTarget}.
   *
   * @param storedBuild null if the local slot replays on the build of the task's campaign
   */
  public void startExchange(
      CoordinatorLink link,
      String workerId,
      long taskId,
      Supplier<@Nullable TargetSpec> recordedTarget,
      @Nullable StoredBuild storedBuild) {
    var unused =
        startLoop(
            () ->
                exchangeReplays(
                    link,
                    createBatch(
                        workerId, taskId, queue.takeChanges(), recordedTarget.get(), storedBuild)));
  }

  @Override
  public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
    return queue.addReplay(schedule, mode);
  }

  @Override
  public CompletableFuture<Replay> prefetchReplay(List<Step> schedule, ReplayMode mode) {
    return queue.addSpeculativeReplay(schedule, mode);
  }

  @Override
  public void requireReplay(CompletableFuture<Replay> prefetched) {
    queue.requireReplay(prefetched);
  }

  @Override
  public long getNanos() {
    return clock.getNanos();
  }

  @Override
  public int getParallelism() {
    return queue.getParallelism();
  }

  @Override
  public int countIdleSlots() {
    return queue.countIdleSlots();
  }

  /** Returns a future that completes when the loop has ended. */
  private CompletableFuture<Void> startLoop(LoopBody body) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            while (!isClosed) {
              body.runIteration();
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } catch (RuntimeException e) {
            LOGGER.warn(
                "replaying locally, because an exchange of replays failed: {}", e.toString());
          }
        },
        loop -> {
          Thread thread = new DaemonThreadFactory("replay").newThread(loop);
          threads.add(thread);
          thread.start();
        });
  }

  private void replayLocally(ReplayQueue.Entry entry) throws InterruptedException {
    long startNanos = clock.getNanos();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    localReplay = completion;
    interruptAfterCancellation(entry, completion);
    try {
      Replay replay = local.replaySchedule(entry.schedule(), entry.mode());
      queue.recordLocalDuration(entry.mode(), Duration.ofNanos(clock.getNanos() - startNanos));
      completeEntry(entry, replay);
    } catch (InterruptedException e) {
      if (!entry.result().isCancelled()) {
        throw e;
      }
    } catch (RuntimeException | Error e) {
      entry.result().completeExceptionally(e);
    } finally {
      synchronized (completion) {
        completion.complete(null);
        // The loop reads isClosed next, so this cannot lose the interrupt of close.
        var unused = Thread.interrupted();
      }
      entry.result().cancel(false);
    }
  }

  /** Interrupts the calling thread if {@code entry} is cancelled, unless it completes in time. */
  private void interruptAfterCancellation(
      ReplayQueue.Entry entry, CompletableFuture<Void> completion) {
    Thread thread = Thread.currentThread();
    var unused =
        entry
            .result()
            .whenComplete(
                (replay, failure) -> {
                  if (failure instanceof CancellationException) {
                    scheduleInterrupt(thread, completion);
                  }
                });
  }

  private void scheduleInterrupt(Thread thread, CompletableFuture<Void> completion) {
    CompletableFuture.delayedExecutor(
            CANCELLATION_DELAY.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () -> {
              synchronized (completion) {
                if (!completion.isDone() && local.isWarmingUp()) {
                  scheduleInterrupt(thread, completion);
                } else if (!completion.isDone()) {
                  thread.interrupt();
                }
              }
            });
  }

  private static ReplayBatch createBatch(
      String workerId,
      long taskId,
      ReplayQueue.Changes changes,
      @Nullable TargetSpec recordedTarget,
      @Nullable StoredBuild storedBuild) {
    List<ReplayBatch.Entry> added =
        changes.added().stream()
            .map(
                entry ->
                    new ReplayBatch.Entry(
                        entry.id(),
                        ReplayCodec.encodeRequest(
                            entry.schedule(), entry.mode(), recordedTarget, storedBuild)))
            .toList();
    Duration maxWait = changes.awaitedIds().isEmpty() ? Duration.ZERO : POLL_WAIT;
    return new ReplayBatch(
        workerId, taskId, added, changes.cancelledIds(), changes.awaitedIds(), maxWait);
  }

  private void exchangeReplays(CoordinatorLink link, ReplayBatch batch)
      throws InterruptedException {
    ReplayBatchReply reply =
        link.tryCall(api -> api.exchangeReplays(batch))
            .orElseGet(() -> new ReplayBatchReply(List.of(), batch.awaitedIds(), 0, 0));
    queue.applyReply(
        reply.lostIds(),
        reply.helperCount(),
        (int) (coresPerSlot.getAsDouble() * reply.idleCount()));
    for (ReplayBatch.Entry result : reply.results()) {
      Replay replay = ReplayCodec.decodeReplay(result.content());
      queue.takePostedEntry(result.id()).ifPresent(entry -> completeEntry(entry, replay));
    }
  }

  private void completeEntry(ReplayQueue.Entry entry, Replay replay) {
    onReplayed.run();
    entry.result().complete(replay);
  }

  /** Cancels the unfinished replays, and waits until the local slot is free. */
  @Override
  public void close() {
    isClosed = true;
    queue.listEntries().forEach(entry -> entry.result().cancel(false));
    // An interrupt discards the instance, which costs more than the rest of a fast replay.
    localReplay
        .completeOnTimeout(null, ReplayQueue.MIN_REMOTE_DURATION.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    threads.forEach(Thread::interrupt);
    localTermination.join();
  }
}
