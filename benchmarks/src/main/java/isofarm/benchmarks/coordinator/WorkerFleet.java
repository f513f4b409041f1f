package isofarm.benchmarks.coordinator;

import isofarm.api.work.ExchangeReply;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.api.work.WorkerIdentity;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;

/** The {@link SimulatedWorker}s of a benchmark, and their counters. */
final class WorkerFleet implements AutoCloseable {
  /** From the end of a slot's task to the reply to its next request. */
  final Latencies leaseLatencies = new Latencies();

  final LongAdder recordedCount = new LongAdder();
  final LongAdder leaseCount = new LongAdder();
  final LongAdder buildChangeCount = new LongAdder();
  final LongAdder callCount = new LongAdder();
  final Duration runTime;
  final FloodScenario flood;
  volatile boolean isStopping;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final List<Future<?>> exchangeLoops = new ArrayList<>();
  private volatile Probe probe = new Probe(0, 0, Set.of(), new Latencies());

  /** Collects each worker's first reply at least {@code marginNanos} after a start. */
  private record Probe(
      long startNanos, long marginNanos, Set<String> answeredIds, Latencies latencies) {}

  WorkerFleet(
      ClusterDirectory directory,
      int workerCount,
      int slotCount,
      Duration runTime,
      FloodScenario flood)
      throws IOException {
    this.runTime = runTime;
    this.flood = flood;
    for (int index = 0; index < workerCount; index++) {
      workers.add(
          new SimulatedWorker(
              this,
              new WorkerIdentity(UUID.randomUUID().toString(), "host" + index, slotCount),
              directory.openClient(Role.WORKER).withRetryTimeout(Duration.ofMinutes(2))));
    }
  }

  /** Starts all workers at once, and returns their times to the first lease. */
  Latencies startWorkers() throws InterruptedException, ExecutionException {
    startProbe(Duration.ZERO);
    workers.forEach(worker -> exchangeLoops.add(threads.submit(worker::runExchanges)));
    return awaitProbe();
  }

  /** Returns each worker's time from now to its next reply, ignoring those in flight. */
  Latencies measureResumption(Duration margin) throws InterruptedException, ExecutionException {
    startProbe(margin);
    return awaitProbe();
  }

  /** Returns by campaign id the slots that run a task now. */
  Map<String, Integer> countBusySlots() {
    Map<String, Integer> counts = new HashMap<>();
    workers.forEach(worker -> worker.countBusySlots(counts));
    return counts;
  }

  /** Returns once every worker has reported its last result. */
  void stopWorkers() throws InterruptedException, ExecutionException {
    isStopping = true;
    workers.forEach(SimulatedWorker::requestStop);
    for (Future<?> loop : exchangeLoops) {
      loop.get();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  boolean isFlooding() {
    return flood.isFlooding();
  }

  void startThread(Callable<?> body) {
    Future<?> unused = threads.submit(body);
  }

  void recordExchange(WorkerIdentity worker, List<TaskReport> reports, ExchangeReply reply) {
    callCount.increment();
    leaseCount.add(reply.grants().size());
    for (int index = 0; index < reports.size(); index++) {
      if (reports.get(index).result() instanceof TaskResult.Fuzzed
          && reply.statuses().get(index) == ResultStatus.RECORDED) {
        recordedCount.increment();
      }
    }
    answerProbe(worker);
  }

  void answerProbe(WorkerIdentity worker) {
    Probe current = probe;
    if (System.nanoTime() - current.startNanos() >= current.marginNanos()
        && current.answeredIds().add(worker.id())) {
      current.latencies().addSince(current.startNanos());
    }
  }

  private void startProbe(Duration margin) {
    probe =
        new Probe(
            System.nanoTime(), margin.toNanos(), ConcurrentHashMap.newKeySet(), new Latencies());
  }

  private Latencies awaitProbe() throws InterruptedException, ExecutionException {
    while (probe.latencies().getCount() < workers.size()) {
      for (Future<?> loop : exchangeLoops) {
        if (loop.isDone()) {
          loop.get();
        }
      }
      Thread.sleep(50);
    }
    return probe.latencies();
  }
}
