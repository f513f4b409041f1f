package isofarm.benchmarks.replication;

import isofarm.benchmarks.replication.BenchmarkReplica.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures start-up, idle cost, throughput, blob latency and failover of a loopback group. */
@Command(
    name = "replication",
    description = "Start-up, idle CPU, throughput, blob latency and failover of the replica group.")
public final class ReplicationBenchmark implements Callable<Integer> {
  @Option(names = "--replicas", description = "Default: ${DEFAULT-VALUE}.")
  private int replicaCount = 3;

  @Option(names = "--callers", description = "Default: ${DEFAULT-VALUE}.")
  private int callerCount = 400;

  @Option(names = "--seconds", description = "Length of an interval. Default: ${DEFAULT-VALUE}.")
  private int intervalSeconds = 10;

  @Option(names = "--failovers", description = "Default: ${DEFAULT-VALUE}.")
  private int failoverCount = 10;

  @Option(names = "--large-blob", description = "In mebibytes. Default: ${DEFAULT-VALUE}.")
  private int largeBlobMebibytes = 1024;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (BenchmarkGroup group = new BenchmarkGroup(replicaCount)) {
      long startNanos = System.nanoTime();
      group.startAll();
      System.out.printf("fresh start: all open after %.2f s%n", getSecondsSince(startNanos));
      measureIdleCpu(group);
      measureThroughput(group);
      measureFailovers(group);
      group.listRunning().forEach(group::killReplica);
      startNanos = System.nanoTime();
      group.startAll();
      System.out.printf("cold start: all open after %.2f s%n", getSecondsSince(startNanos));
    }
    return 0;
  }

  private void measureIdleCpu(BenchmarkGroup group) throws InterruptedException {
    Thread.sleep(intervalSeconds * 1000L);
    Duration before = group.sumCpuTime();
    Thread.sleep(intervalSeconds * 1000L);
    double cpuSeconds = group.sumCpuTime().minus(before).toMillis() / 1e3;
    System.out.printf(
        "idle: %.1f%% of a core per replica%n", 100 * cpuSeconds / intervalSeconds / replicaCount);
  }

  private void measureThroughput(BenchmarkGroup group) throws IOException, InterruptedException {
    int leader = group.awaitLeader();
    String firstTerm = group.sendRequest(leader, Request.GET_TERM, 0);
    group.sendRequest(leader, Request.ADD_CALLERS, 1);
    measureInterval(group, leader, "1 caller", 0, 0);
    group.sendRequest(leader, Request.ADD_CALLERS, callerCount - 1);
    for (int repeat = 0; repeat < 3; repeat++) {
      measureInterval(group, leader, callerCount + " callers", 0, 0);
      measureInterval(group, leader, "and a 20 MiB blob a second", 20, intervalSeconds);
    }
    measureInterval(
        group, leader, "and a " + largeBlobMebibytes + " MiB blob", largeBlobMebibytes, 1);
    System.out.printf(
        "term before the load %s, after it %s%n",
        firstTerm, group.sendRequest(leader, Request.GET_TERM, 0));
    for (int index : group.listRunning()) {
      group.sendRequest(index, Request.ADD_CALLERS, index == leader ? 0 : callerCount);
    }
  }

  private void measureInterval(
      BenchmarkGroup group, int leader, String label, int blobMebibytes, int blobCount)
      throws IOException, InterruptedException {
    group.sendRequest(leader, Request.FINISH_INTERVAL, 0);
    List<Double> blobSeconds = new ArrayList<>();
    for (int index = 0; index < blobCount; index++) {
      long startNanos = System.nanoTime();
      group.sendRequest(leader, Request.COMMIT_BLOB, blobMebibytes);
      blobSeconds.add(getSecondsSince(startNanos));
      Thread.sleep(Math.max(0, Math.round(1000 * (1 - getSecondsSince(startNanos)))));
    }
    Thread.sleep(blobCount == 0 ? intervalSeconds * 1000L : 0);
    System.out.printf(
        "%s: %s, live heap %s%s%n",
        label,
        group.sendRequest(leader, Request.FINISH_INTERVAL, 0),
        group.sendRequest(leader, Request.MEASURE_HEAP, 0),
        blobCount == 0 ? "" : ", blobs acknowledged in " + formatSeconds(blobSeconds));
  }

  private void measureFailovers(BenchmarkGroup group) throws IOException, InterruptedException {
    List<Double> failoverSeconds = new ArrayList<>();
    List<Double> restartSeconds = new ArrayList<>();
    for (int count = 0; count < failoverCount; count++) {
      Thread.sleep(2000);
      int leader = group.awaitLeader();
      for (int index : group.listRunning()) {
        group.sendRequest(index, Request.FINISH_INTERVAL, 0);
      }
      long startNanos = System.nanoTime();
      group.killReplica(leader);
      group.awaitReply(
          group.listRunning(), Request.COUNT_ACKNOWLEDGED, reply -> !reply.equals("0"));
      failoverSeconds.add(getSecondsSince(startNanos));
      startNanos = System.nanoTime();
      group.startAll();
      restartSeconds.add(getSecondsSince(startNanos));
      group.sendRequest(leader, Request.ADD_CALLERS, callerCount);
    }
    System.out.println(
        "SIGKILL of the leader to next acknowledgement: " + formatSeconds(failoverSeconds));
    System.out.println("restart under load to open: " + formatSeconds(restartSeconds));
  }

  private static String formatSeconds(List<Double> seconds) {
    return seconds.stream()
        .sorted()
        .map("%.2f"::formatted)
        .collect(Collectors.joining(" ", "", " s"));
  }

  private static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
