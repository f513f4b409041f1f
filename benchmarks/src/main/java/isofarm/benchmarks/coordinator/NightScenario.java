package isofarm.benchmarks.coordinator;

import static java.util.Objects.requireNonNull;

import isofarm.api.status.ReplicaSummary;
import isofarm.api.work.LeaseReply;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.TaskReport;
import isofarm.api.work.WorkerIdentity;
import isofarm.base.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reports seed results as fast as the leader accepts them, and samples its memory. It uses {@link
 * HttpURLConnection}, whose lower cost per request leaves the cores to the coordinators.
 */
final class NightScenario {
  private static final int SAMPLE_COUNT = 10;

  private final CoordinatorProcesses cluster;
  private final int workerCount;
  private final AtomicLong remainingCount = new AtomicLong();
  private final LongAdder recordedCount = new LongAdder();
  private final String token;
  private volatile URI leaderEndpoint;

  NightScenario(CoordinatorProcesses cluster, int workerCount)
      throws IOException, InterruptedException {
    this.leaderEndpoint = cluster.findLeader().endpoint();
    this.cluster = cluster;
    this.workerCount = workerCount;
    this.token = cluster.readToken();
    System.setProperty("http.maxConnections", String.valueOf(workerCount));
  }

  /** Returns the number of results that were acknowledged as recorded. */
  long reportResults(long resultCount)
      throws IOException, InterruptedException, ExecutionException {
    ExecutorService threads = Executors.newFixedThreadPool(workerCount);
    try {
      for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
        measureSample(threads, resultCount / SAMPLE_COUNT);
        if (sample == 0) {
          measureRestart();
        }
      }
      measureRestart();
      return recordedCount.sum();
    } finally {
      threads.shutdownNow();
    }
  }

  private void measureRestart() throws IOException, InterruptedException {
    System.out.printf("restart of all replicas: %.1f s%n", cluster.measureRestartSeconds());
  }

  private void measureSample(ExecutorService threads, long count)
      throws IOException, InterruptedException, ExecutionException {
    ReplicaSummary leader = cluster.findLeader();
    leaderEndpoint = leader.endpoint();
    remainingCount.set(count);
    double startCpuSeconds = cluster.readCpuSeconds(leader.id());
    long startNanos = System.nanoTime();
    List<Callable<Boolean>> workers =
        IntStream.range(0, workerCount)
            .<Callable<Boolean>>mapToObj(index -> () -> runWorker("w" + index))
            .toList();
    for (Future<Boolean> worker : threads.invokeAll(workers)) {
      worker.get();
    }
    System.out.printf(
        "%,d results: %.0f/s, leader %.0f us of CPU each, resident %.0f MB, live heap %.1f MB, disk %.0f MB%n",
        recordedCount.sum(),
        count * 1e9 / (System.nanoTime() - startNanos),
        (cluster.readCpuSeconds(leader.id()) - startCpuSeconds) * 1e6 / count,
        cluster.readResidentMegabytes(leader.id()),
        cluster.measureLiveMegabytes(leader.id()),
        cluster.findLeader().diskBytes() / 1e6);
  }

  private boolean runWorker(String workerId) throws InterruptedException {
    WorkerIdentity identity = new WorkerIdentity(workerId, "host", 1);
    TaskReport previous = null;
    while (remainingCount.getAndDecrement() > 0) {
      LeaseRequest request =
          new LeaseRequest(identity, 0, Long.toString(System.nanoTime()), previous, Duration.ZERO);
      LeaseReply reply = leaseTask(request);
      countStatus(reply.previousStatus());
      previous =
          new TaskReport(
              workerId, requireNonNull(reply.task()).taskId(), SyntheticData.SEED_RESULT);
    }
    if (previous != null) {
      countStatus(cluster.admin.reportResult(previous));
    }
    return true;
  }

  /** Falls back on the product's client, which finds a new leader and retries. */
  private LeaseReply leaseTask(LeaseRequest request) throws InterruptedException {
    try {
      return postJson(leaderEndpoint.resolve("/v1/leases"), request, LeaseReply.class);
    } catch (IOException e) {
      LeaseReply reply = cluster.admin.leaseTask(request);
      leaderEndpoint = cluster.findLeader().endpoint();
      return reply;
    }
  }

  private void countStatus(@Nullable ResultStatus status) {
    recordedCount.add(status == ResultStatus.RECORDED ? 1 : 0);
  }

  private <T> T postJson(URI url, Object body, Class<T> replyType) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setDoOutput(true);
    Json.MAPPER.writeValue(connection.getOutputStream(), body);
    try (InputStream reply = connection.getInputStream()) {
      return Json.MAPPER.readValue(reply.readAllBytes(), replyType);
    }
  }
}
