package isofarm.benchmarks.coordinator;

import isofarm.api.CoordinatorClient;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.LeaseReply;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.api.work.WorkerIdentity;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One-slot workers, each with its own client, that sleep instead of running their seeds. */
final class WorkerFleet implements AutoCloseable {
  /** The long poll of a real slot. */
  private static final Duration LEASE_WAIT = Duration.ofSeconds(5);

  final Latencies leaseLatencies = new Latencies();
  final LongAdder recordedCount = new LongAdder();
  final LongAdder callCount = new LongAdder();

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> slots = new ArrayList<>();
  private final CountDownLatch startSignal = new CountDownLatch(1);
  private final Duration runTime;
  private final RunAction action;
  private final int workerCount;
  private volatile Probe probe = new Probe(0, 0, new Latencies());
  private volatile boolean isStopping;

  /** What a worker does once in each heartbeat interval of a run. */
  interface RunAction {
    void reportSightings(CoordinatorClient client, Task.Fuzz task) throws InterruptedException;
  }

  /** Collects each worker's first acknowledgement at least {@code marginNanos} after a start. */
  private record Probe(long startNanos, long marginNanos, Latencies latencies) {}

  WorkerFleet(ClusterDirectory directory, int workerCount, Duration runTime, RunAction action)
      throws IOException {
    this.runTime = runTime;
    this.action = action;
    this.workerCount = workerCount;
    for (int index = 0; index < workerCount; index++) {
      SimulatedWorker worker =
          new SimulatedWorker(
              new WorkerIdentity("w" + index, "host" + index, 1),
              directory.openClient(Role.WORKER).withRetryTimeout(Duration.ofMinutes(2)));
      slots.add(threads.submit(worker::runSlot));
    }
  }

  /** Starts all workers at once, and returns their times to the first lease. */
  Latencies startWorkers() throws InterruptedException, ExecutionException {
    probe = new Probe(System.nanoTime(), 0, new Latencies());
    startSignal.countDown();
    return awaitProbe();
  }

  /** Returns each worker's time from now to its next acknowledgement, ignoring those in flight. */
  Latencies measureResumption(Duration margin) throws InterruptedException, ExecutionException {
    probe = new Probe(System.nanoTime(), margin.toNanos(), new Latencies());
    return awaitProbe();
  }

  /** Returns once every worker has reported its last result. */
  void stopWorkers() throws InterruptedException, ExecutionException {
    isStopping = true;
    for (Future<?> slot : slots) {
      slot.get();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private Latencies awaitProbe() throws InterruptedException, ExecutionException {
    while (probe.latencies().getCount() < workerCount) {
      for (Future<?> slot : slots) {
        if (slot.isDone()) {
          slot.get();
        }
      }
      Thread.sleep(50);
    }
    return probe.latencies();
  }

  private final class SimulatedWorker {
    private final WorkerIdentity identity;
    private final CoordinatorClient client;
    private volatile List<Heartbeat.HeldTask> heldTasks = List.of();
    private volatile Duration heartbeatInterval = Duration.ZERO;
    private final BlockingQueue<Long> expiringTaskIds = new LinkedBlockingQueue<>();
    private long answeredProbeNanos;

    SimulatedWorker(WorkerIdentity identity, CoordinatorClient client) {
      this.identity = identity;
      this.client = client;
    }

    boolean runSlot() throws InterruptedException {
      startSignal.await();
      sendHeartbeat();
      Future<?> unused = threads.submit(this::sendHeartbeats);
      TaskReport previous = null;
      for (long number = 0; !isStopping; number++) {
        long startNanos = System.nanoTime();
        LeaseReply reply =
            client.leaseTask(
                new LeaseRequest(identity, 0, String.valueOf(number), previous, LEASE_WAIT));
        recordReply(startNanos, previous, reply.previousStatus());
        previous = reply.task() == null ? null : runTask(reply.task());
      }
      if (previous != null) {
        recordReply(System.nanoTime(), previous, client.reportResult(previous));
      }
      return true;
    }

    boolean sendHeartbeats() throws InterruptedException {
      while (!isStopping) {
        sendHeartbeat();
        if (!heldTasks.isEmpty()) {
          answerProbe();
        }
      }
      return true;
    }

    private void sendHeartbeat() throws InterruptedException {
      HeartbeatReply reply =
          client.sendHeartbeat(new Heartbeat(identity, heldTasks, 0, 0, heartbeatInterval));
      heartbeatInterval = reply.interval();
      expiringTaskIds.addAll(reply.expiringTaskIds());
      callCount.increment();
    }

    private void runSeed(Task.Fuzz task) throws InterruptedException {
      long remainingMillis = ThreadLocalRandom.current().nextLong(2 * runTime.toMillis() + 1);
      do {
        long sleepMillis = Math.min(remainingMillis, heartbeatInterval.toMillis());
        Long expiringId = expiringTaskIds.poll(sleepMillis, TimeUnit.MILLISECONDS);
        if (isStopping || (expiringId != null && expiringId == task.taskId())) {
          return;
        }
        remainingMillis -= sleepMillis;
        action.reportSightings(client, task);
      } while (remainingMillis > 0);
    }

    private TaskReport runTask(Task task) throws InterruptedException {
      heldTasks = List.of(new Heartbeat.HeldTask(task.taskId(), task.taskId(), 0));
      TaskResult result = SyntheticData.SEED_RESULT;
      if (task instanceof Task.Fuzz fuzz) {
        runSeed(fuzz);
      } else {
        result = new SimulatedTasks(client, identity.id()).runTask(task);
      }
      return new TaskReport(identity.id(), task.taskId(), result);
    }

    private void recordReply(
        long startNanos, @Nullable TaskReport report, @Nullable ResultStatus status) {
      callCount.increment();
      leaseLatencies.addSince(startNanos);
      if (report != null
          && report.result() instanceof TaskResult.Fuzzed
          && status == ResultStatus.RECORDED) {
        recordedCount.increment();
      }
      answerProbe();
    }

    private synchronized void answerProbe() {
      Probe current = probe;
      if (answeredProbeNanos != current.startNanos()
          && System.nanoTime() - current.startNanos() >= current.marginNanos()) {
        answeredProbeNanos = current.startNanos();
        current.latencies().addSince(current.startNanos());
      }
    }
  }
}
