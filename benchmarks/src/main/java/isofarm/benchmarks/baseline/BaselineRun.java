package isofarm.benchmarks.baseline;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.InconclusiveException;
import isofarm.benchmarks.PlainRespClient;
import isofarm.config.Campaign;
import isofarm.target.Deployment;
import isofarm.target.Server;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** One test on a fresh deployment: load with faults, recovery, and final reads. */
final class BaselineRun {
  private static final int CLIENT_COUNT = 9;

  private final TimedHistory history = new TimedHistory();
  private final Deployment deployment;
  private final ExecutorService threads;
  private final List<Integer> ports = new ArrayList<>();
  private final RandomWorkload workload;
  private volatile boolean isStopped;

  BaselineRun(Campaign campaign, Deployment deployment, ExecutorService threads)
      throws IOException, InterruptedException {
    this.deployment = deployment;
    this.threads = threads;
    for (int node = 1; node <= deployment.getNodeCount(); node++) {
      ports.add(deployment.connectNode(node, (process, timeout) -> pingNode(process)));
    }
    try (PlainRespClient client = new PlainRespClient(ports.get(0))) {
      workload =
          new RandomWorkload(
              campaign.isolation().toString(),
              Set.copyOf(listNames(client.callCommand("FEATURES"))),
              listNames(client.callCommand("TASKS")));
    }
  }

  /** Faults start or end, and each node runs a task, once in {@code interval} on average. */
  TimedHistory executeLoad(Duration duration, Duration interval)
      throws InterruptedException, ExecutionException {
    List<Future<?>> clients = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(
          startClient(index % ports.size() + 1, workload::generateTransaction, Duration.ZERO));
    }
    for (int node = 1; node <= ports.size(); node++) {
      clients.add(startClient(node, workload::generateMaintenance, interval));
    }
    try {
      injectFaults(duration, interval);
    } finally {
      isStopped = true;
    }
    for (Future<?> client : clients) {
      client.get();
    }
    try (LoadClient reader = new LoadClient(history, 1, ports.get(0))) {
      for (List<List<String>> transaction : workload.listFinalReads()) {
        reader.executeRequests(() -> transaction);
      }
    }
    return history;
  }

  private void injectFaults(Duration duration, Duration interval) throws InterruptedException {
    RandomFaults faults = new RandomFaults(deployment, history);
    for (long endNanos = System.nanoTime() + duration.toNanos(); System.nanoTime() < endNanos; ) {
      sleepRandomTime(interval);
      faults.advanceFaults();
    }
    faults.endFaults();
    for (int node = 1; node <= ports.size(); node++) {
      if (deployment.reconnectNode(
              node, (process, timeout) -> pingNode(process), deployment.getSpec().startTimeout())
          == null) {
        throw new InconclusiveException(
            "node " + node + " did not recover:\n" + deployment.readLog());
      }
    }
  }

  private Future<?> startClient(
      int node, Supplier<List<List<String>>> generator, Duration meanDelay) {
    return threads.submit(
        () -> {
          try (LoadClient client = new LoadClient(history, node, ports.get(node - 1))) {
            while (!isStopped) {
              sleepRandomTime(meanDelay);
              client.executeRequests(generator);
            }
          }
          return true;
        });
  }

  private static void sleepRandomTime(Duration mean) throws InterruptedException {
    if (!mean.isZero()) {
      Thread.sleep(ThreadLocalRandom.current().nextLong(2 * mean.toMillis() + 1));
    }
  }

  /** Returns the port of {@code process} if it is ready. */
  private static int pingNode(Server process) throws IOException {
    int port = process.getAddress().getPort();
    try (PlainRespClient client = new PlainRespClient(port)) {
      String reply = client.callCommand("PING").asText();
      if (!reply.equals("+PONG")) {
        throw new IOException("PING returned " + reply);
      }
    }
    return port;
  }

  private static List<String> listNames(JsonNode reply) {
    return reply.valueStream().map(JsonNode::asText).toList();
  }
}
