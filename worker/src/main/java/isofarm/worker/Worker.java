package isofarm.worker;

import isofarm.api.ApiException;
import isofarm.api.work.Heartbeat;
import isofarm.base.DirectoryLocks;
import isofarm.target.CpuAffinity;
import isofarm.target.DaemonThreadFactory;
import isofarm.target.thread.CoreAllocator;
import isofarm.worker.build.Builds;
import isofarm.worker.load.CoreLoad;
import isofarm.worker.load.MachineLoad;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.SlotScaler;
import isofarm.worker.load.StartConcurrency;
import isofarm.worker.outbox.Outbox;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of one worker process. */
public final class Worker implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** With this many slots, the exchange of another one soon carries a result at no cost. */
  private static final int MIN_SLOTS_FOR_REPORT_DELAY = 16;

  private static final Duration LOAD_INTERVAL = Duration.ofSeconds(2);
  private static final int LOAD_INTERVALS_PER_DISK_SCAN = 5;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final WorkerConfig config;
  private final FileChannel directoryLock;
  private final WorkerContext context;
  private final WorkerState state;
  private final CoreAllocator coreAllocator;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DaemonThreadFactory("worker"));
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  private interface ThreadBody {
    void runThread() throws IOException, InterruptedException;
  }

  private Worker(WorkerConfig config, WorkerEnvironment environment) throws IOException {
    this.config = config;
    directoryLock =
        DirectoryLocks.lockDirectory(
            config.directory(),
            "another worker uses "
                + config.directory()
                + "; give each worker its own --data directory");
    context = WorkerContext.openContext(config, environment);
    // A link can lead to a directory that also has the files of other programs.
    if (!Files.isSymbolicLink(config.directory().resolve("instances"))) {
      context.builds().deleteStaleInstances();
    }
    state = context.state();
    coreAllocator =
        new CoreAllocator(
            config.cores().isEmpty() ? CpuAffinity.listAllowedCores() : config.cores());
  }

  public static Worker startWorker(WorkerConfig config, WorkerEnvironment environment)
      throws IOException {
    Worker worker = new Worker(config, environment);
    LOGGER.info(
        "worker {} starts with {} slots", worker.state.getIdentity().id(), config.slotCount());
    worker.startThread(worker::sendHeartbeats);
    worker.startThread(worker::flushOutbox);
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
    // The first call finds the leader, and creates the TLS session that the slots resume.
    context.sendHeartbeat();
    startThread(this::superviseSlots);
    while (!state.isStopping()) {
      if (!context.sendHeartbeat()) {
        Thread.sleep(RETRY_DELAY.toMillis());
      }
    }
  }

  private void flushOutbox() throws InterruptedException {
    while (!state.isStopping()) {
      Outbox outbox = context.outbox();
      outbox.flushOutbox(
          state.countUsableSlots() >= MIN_SLOTS_FOR_REPORT_DELAY ? RETRY_DELAY : Duration.ZERO);
      outbox.awaitUrgentItem(
          outbox.hasQueuedReports()
              ? RETRY_DELAY
              : Collections.max(List.of(RETRY_DELAY, state.getHeartbeatInterval())));
    }
  }

  private void superviseSlots() throws IOException, InterruptedException {
    SlotScaler scaler = new SlotScaler(config.slotCount(), config.maxSlotCount());
    CoreLoad allowedCores = new CoreLoad(CpuAffinity.listAllowedCores());
    int startedCount = 0;
    for (int intervalCount = 1; !state.isStopping(); intervalCount++) {
      while (startedCount < state.getSlotCount()) {
        int index = startedCount++;
        startThread(() -> runSlot(index));
      }
      List<Heartbeat.HeldTask> before = state.listProgress();
      MachineLoad.measureCpuShare(allowedCores);
      Thread.sleep(LOAD_INTERVAL.toMillis());
      List<Heartbeat.HeldTask> after = state.listProgress();
      // A replay reports no progress, but its end shows that its instance has started.
      long advancingCount =
          after.stream().filter(task -> task.progress() > 0 && !before.contains(task)).count()
              + before.stream()
                  .filter(
                      task ->
                          task.progress() == 0
                              && after.stream().noneMatch(held -> held.taskId() == task.taskId()))
                  .count();
      double cpuShare = MachineLoad.measureCpuShare(allowedCores);
      LOGGER.debug(
          "{} of {} slots advanced, at a load of {}",
          advancingCount,
          state.getSlotCount(),
          cpuShare);
      state.setSlotCount(
          scaler.chooseSlotCount(
              state.getSlotCount(),
              (int) advancingCount,
              cpuShare,
              MachineLoad.measureMemoryShare()));
      if (intervalCount % LOAD_INTERVALS_PER_DISK_SCAN == 0) {
        state.setDiskBytes(MachineLoad.measureDiskBytes(config.directory()));
      }
    }
  }

  private void runSlot(int index) throws InterruptedException {
    List<Integer> cores = CpuAffinity.listAllowedCores();
    if (index < config.cores().size()) {
      cores = List.of(config.cores().get(index));
      CpuAffinity.pinCurrentThread(cores.get(0));
    }
    // Added slots exist to overlap waits, and batches in each would multiply their memory.
    StartConcurrency starts =
        index < config.slotCount()
            ? StartConcurrency.forCores(cores)
            : StartConcurrency.createSerial();
    try (Slot slot = new Slot(index, context, starts, new SlotCores(coreAllocator, cores))) {
      while (!state.isStopping()) {
        state.awaitReadySlot(index, slot.runNextTask());
      }
    }
  }

  /** Stops the slots and their instances, and returns the leases. */
  @Override
  public synchronized void close() {
    if (state.isStopping()) {
      return;
    }
    state.beginStopping();
    threads.shutdownNow();
    Builds builds = context.builds();
    try (directoryLock;
        builds) {
      threads.awaitTermination(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      context.outbox().spoolSamples();
      context.link().tryCommand(api -> api.deregisterWorker(state.getIdentity().id()));
    } catch (IOException | ApiException e) {
      LOGGER.info(
          "the worker's leases will expire, because it could not return them: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      termination.complete(null);
    }
  }
}
