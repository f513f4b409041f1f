package isofarm.worker;

import isofarm.api.ApiException;
import isofarm.api.CoordinatorClient;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.base.DirectoryLocks;
import isofarm.target.CpuAffinity;
import isofarm.target.DaemonThreadFactory;
import isofarm.worker.build.Builds;
import isofarm.worker.outbox.CoordinatorLink;
import isofarm.worker.outbox.Outbox;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of one worker process. */
public final class Worker implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(400);
  private static final Duration LOAD_INTERVAL = Duration.ofSeconds(10);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final WorkerConfig config;
  private final CoordinatorClient client;
  private final FileChannel directoryLock;
  private final WorkerState state;
  private final CoordinatorLink link;
  private final Outbox outbox;
  private final Builds builds;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DaemonThreadFactory("worker"));
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile long diskBytes;

  private interface ThreadBody {
    void runThread() throws IOException, InterruptedException;
  }

  private Worker(WorkerConfig config, CoordinatorClient client) throws IOException {
    this.config = config;
    this.client = client;
    directoryLock =
        DirectoryLocks.lockDirectory(
            config.directory(),
            "another worker uses "
                + config.directory()
                + "; give each worker its own --data directory");
    state = new WorkerState(config.host(), config.slotCount());
    link = new CoordinatorLink(client);
    outbox = new Outbox(link, config.directory().resolve("spool"), config.spoolLimit());
    builds = new Builds(link, config.directory(), config.cacheLimit());
  }

  public static Worker startWorker(WorkerConfig config, CoordinatorClient client)
      throws IOException {
    Worker worker = new Worker(config, client);
    LOGGER.info(
        "worker {} starts with {} slots", worker.state.getIdentity().id(), config.slotCount());
    worker.startThread(worker::sendHeartbeats);
    worker.startThread(worker::flushOutbox);
    worker.startThread(worker::superviseSlots);
    return worker;
  }

  /** Waits until the worker is closed, or throws the failure that makes it unable to go on. */
  public void awaitTermination() throws ExecutionException, InterruptedException {
    termination.get();
  }

  private void startThread(ThreadBody body) {
    threads.execute(
        () -> {
          try {
            body.runThread();
          } catch (InterruptedException | IOException | RuntimeException | Error e) {
            if (!state.isStopping()) {
              termination.completeExceptionally(e);
            }
          }
        });
  }

  private void sendHeartbeats() throws InterruptedException {
    while (!state.isStopping()) {
      Optional<HeartbeatReply> reply =
          link.probeWithCall(
              coordinator ->
                  coordinator.sendHeartbeat(
                      state.buildHeartbeat(outbox.countSpooledFindings(), diskBytes)));
      reply.ifPresent(state::applyReply);
      sleepWithJitter(reply.map(HeartbeatReply::interval).orElse(FLUSH_INTERVAL));
    }
  }

  private void flushOutbox() throws InterruptedException {
    while (!state.isStopping()) {
      try {
        outbox.flushOutbox();
      } catch (IOException e) {
        LOGGER.warn("cannot update the spool: {}", e.toString());
      }
      sleepWithJitter(FLUSH_INTERVAL);
    }
  }

  private void superviseSlots() throws IOException, InterruptedException {
    SlotScaler scaler = new SlotScaler(config.slotCount(), config.maxSlotCount());
    CoreLoad allowedCores = new CoreLoad(CpuAffinity.listAllowedCores());
    MachineLoad.measureCpuShare(allowedCores);
    startSlot(Slot.STANDBY_INDEX);
    int startedCount = 0;
    while (!state.isStopping()) {
      for (; startedCount < state.getSlotCount(); startedCount++) {
        startSlot(startedCount);
      }
      List<Heartbeat.HeldTask> before = state.listProgress();
      Thread.sleep(LOAD_INTERVAL.toMillis());
      int advancingCount =
          (int)
              state.listProgress().stream()
                  .filter(task -> task.progress() > 0 && !before.contains(task))
                  .count();
      state.setSlotCount(
          scaler.chooseSlotCount(
              state.getSlotCount(),
              advancingCount,
              MachineLoad.measureCpuShare(allowedCores),
              MachineLoad.measureMemoryShare()));
      diskBytes = MachineLoad.measureDiskBytes(config.directory());
    }
  }

  private void startSlot(int index) {
    startThread(
        () -> {
          int coreIndex = Math.max(0, index);
          if (coreIndex < config.cores().size()) {
            CpuAffinity.pinCurrentThread(config.cores().get(coreIndex));
          }
          new Slot(index, state, link, outbox, builds).runSlot();
        });
  }

  private static void sleepWithJitter(Duration interval) throws InterruptedException {
    Thread.sleep((long) (interval.toMillis() * ThreadLocalRandom.current().nextDouble(0.5, 1)));
  }

  /** Stops the slots and their instances, and returns the leases. */
  @Override
  public synchronized void close() {
    if (state.isStopping()) {
      return;
    }
    state.beginStopping();
    threads.shutdownNow();
    try (directoryLock;
        builds) {
      threads.awaitTermination(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      if (!link.isOffline()) {
        client.withRetryTimeout(Duration.ZERO).deregisterWorker(state.getIdentity().id());
      }
    } catch (IOException | ApiException | CoordinatorUnavailableException e) {
      LOGGER.info(
          "the worker's leases will expire, because it could not return them: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      termination.complete(null);
    }
  }
}
