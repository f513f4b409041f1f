package isofarm.benchmarks.coordinator;

import isofarm.api.CoordinatorClient;
import isofarm.api.campaign.Submission;
import isofarm.api.finding.FindingUpload;
import isofarm.api.report.CampaignSummary;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.ShrunkCase;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.api.work.WorkerIdentity;
import isofarm.base.InconclusiveException;
import isofarm.config.Campaign;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs flooded campaigns one after another, while a fixed set of bugs comes and goes. */
final class YearScenario {
  private static final WorkerIdentity WORKER = new WorkerIdentity("worker", "host", 1);
  private static final int BUG_COUNT = 10;

  /** A bug is fixed, or returns, about once a month. */
  private static final int NIGHTS_PER_CHANGE = 30;

  private static final int REFERENCE_NIGHT = 10;
  private static final int UPLOADER_COUNT = 16;
  private static final int RESTART_COUNT = 5;
  private static final int LEASE_COUNT = 2_000;

  private final CoordinatorProcesses cluster;
  private final CoordinatorClient client;
  private final int findingsPerNight;
  private final Counterexample schedule = SyntheticData.createHistory(0);
  private final Random random = new Random(1);
  private final BitSet fixedBugs = new BitSet();
  private final Map<String, Integer> bugsByFindingId = new ConcurrentHashMap<>();

  YearScenario(CoordinatorProcesses cluster, int findingsPerNight) {
    this.cluster = cluster;
    this.client = cluster.admin;
    this.findingsPerNight = findingsPerNight;
  }

  void runNights(int nightCount) throws IOException, InterruptedException, ExecutionException {
    for (int night = 1; night <= nightCount; night++) {
      runNight();
      if (night == REFERENCE_NIGHT || night == nightCount) {
        measureState(night);
      }
    }
    int listedCount = 0;
    for (CampaignSummary campaign : client.listCampaigns()) {
      listedCount += client.listFindings(campaign.id()).size();
    }
    System.out.printf("%d findings acknowledged, %d listed%n", bugsByFindingId.size(), listedCount);
    if (listedCount != bugsByFindingId.size()) {
      throw new InconclusiveException("the listed findings differ from the acknowledgements");
    }
  }

  private void runNight() throws InterruptedException, ExecutionException {
    IntStream.range(1, BUG_COUNT)
        .filter(bug -> random.nextInt(NIGHTS_PER_CHANGE) == 0)
        .forEach(fixedBugs::flip);
    String campaignId = submitCampaign(Duration.ZERO);
    uploadFindings(campaignId);
    TaskReport previous = null;
    do {
      previous = runNextTask(previous);
    } while (previous != null || !client.listCampaigns().get(0).state().hasEnded());
  }

  private void uploadFindings(String campaignId) throws InterruptedException, ExecutionException {
    int[] bugs = IntStream.range(0, BUG_COUNT).filter(bug -> !fixedBugs.get(bug)).toArray();
    List<Callable<String>> uploads =
        IntStream.range(0, findingsPerNight)
            .<Callable<String>>mapToObj(
                index -> () -> uploadFinding(campaignId, index, bugs[index % bugs.length]))
            .toList();
    ExecutorService threads = Executors.newFixedThreadPool(UPLOADER_COUNT);
    try {
      for (Future<String> upload : threads.invokeAll(uploads)) {
        upload.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private String uploadFinding(String campaignId, int index, int bug) throws InterruptedException {
    FindingUpload plain =
        SyntheticData.createUpload(
            SyntheticData.createFingerprint("key" + index / 3, index),
            ThreadLocalRandom.current().nextLong(),
            schedule);
    TaskResult.Reduced reduction =
        new TaskResult.Reduced(schedule, new Cause("bug " + bug, "", "bug " + bug, ""));
    String id =
        client.uploadFinding(
            campaignId,
            new FindingUpload(
                plain.fingerprint(), plain.finding(), "host", "", null, null, reduction));
    bugsByFindingId.put(id, bug);
    return id;
  }

  private @Nullable TaskReport runNextTask(@Nullable TaskReport previous)
      throws InterruptedException {
    Task task =
        client
            .leaseTask(
                new LeaseRequest(
                    WORKER, 0, UUID.randomUUID().toString(), previous, Duration.ofMillis(200)))
            .task();
    return task == null ? null : new TaskReport(WORKER.id(), task.taskId(), createResult(task));
  }

  private TaskResult createResult(Task task) {
    ReplayCounts hits = new ReplayCounts(20, 20);
    if (task instanceof Task.Publish publish) {
      ShrunkCase shrunk =
          new ShrunkCase(schedule, Label.CONFIRMED, hits, new Minimality(0.5, 1e-6), "");
      return new TaskResult.Shrunk(shrunk, publish.cause(), null, null);
    } else if (task instanceof Task.Retest retest) {
      return fixedBugs.get(Objects.requireNonNull(bugsByFindingId.get(retest.findingId())))
          ? new TaskResult.Retested(Verdict.ABSENT, "", new ReplayCounts(20, 0), null, null)
          : new TaskResult.Retested(Verdict.REPRODUCED, "", hits, null, null);
    }
    return task instanceof Task.Fuzz
        ? SyntheticData.SEED_RESULT
        : new TaskResult.Replayed(Label.CONFIRMED, hits);
  }

  private void measureState(int night) throws IOException, InterruptedException {
    // The leader looks for campaigns to archive every 10 s, and their former blobs are deleted
    // within three intervals.
    Thread.sleep(CoordinatorProcesses.COLLECTION_INTERVAL.multipliedBy(4).toMillis());
    Latencies stops = new Latencies();
    Latencies restarts = new Latencies();
    for (int repeat = 0; repeat < RESTART_COUNT; repeat++) {
      long startNanos = System.nanoTime();
      cluster.stopReplicas();
      stops.addSince(startNanos);
      startNanos = System.nanoTime();
      double unused = cluster.measureRestartSeconds();
      restarts.addSince(startNanos);
    }
    String leaderId = cluster.findLeader().id();
    System.out.printf(
        "night %d: live heap %.1f MB, snapshot %.2f MB%n  stop, with a snapshot: %s%n  restart: %s%n",
        night,
        cluster.measureLiveMegabytes(leaderId),
        cluster.measureSnapshotMegabytes(),
        stops.formatQuantiles(),
        restarts.formatQuantiles());
    System.out.println("  result and next lease: " + measureLeases().formatQuantiles());
  }

  private Latencies measureLeases() throws InterruptedException {
    String campaignId = submitCampaign(Duration.ofHours(1));
    Latencies leases = new Latencies();
    TaskReport previous = null;
    for (int count = 0; count < LEASE_COUNT; count++) {
      long startNanos = System.nanoTime();
      previous = runNextTask(previous);
      leases.addSince(startNanos);
    }
    client.cancelCampaign(campaignId);
    return leases;
  }

  private String submitCampaign(Duration duration) throws InterruptedException {
    Campaign campaign = SyntheticData.CAMPAIGN.withDuration(duration);
    return client.submitCampaign(
        new Submission(UUID.randomUUID().toString(), campaign, 1, null, false, false));
  }
}
