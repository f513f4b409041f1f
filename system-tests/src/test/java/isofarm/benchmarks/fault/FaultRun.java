package isofarm.benchmarks.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import isofarm.api.CoordinatorClient;
import isofarm.api.TrafficLog;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Submission;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.FindingSummary;
import isofarm.api.status.WorkerSummary;
import isofarm.benchmarks.fault.check.RecordChecker;
import isofarm.benchmarks.fault.check.Verdict;
import isofarm.cli.campaign.BundleUpload;
import isofarm.config.Campaign;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.commons.codec.digest.DigestUtils;
import org.awaitility.core.ConditionFactory;

/** A recorded cluster on one machine, with its load and its faults. */
final class FaultRun implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(4);

  private static final int WORKER_COUNT = 2;
  private static final int PROGRESS_UPLOAD_COUNT = 5;
  private static final Duration UPLOAD_INTERVAL = Duration.ofMillis(100);
  private static final Duration OBSERVATION_INTERVAL = Duration.ofSeconds(1);

  private final Path recordDirectory;
  private final FaultCampaigns campaigns;
  private final Duration leaseTimeout;
  private final Random random;
  private final ReplicaGroup group;
  private final CoordinatorClient client;
  private final List<RecordedWorker> workers = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> backgroundTasks = new ArrayList<>();
  private final Map<String, Submission> resumptionsById = new LinkedHashMap<>();
  private final Map<String, String> brokenIdsByCorrectId = new LinkedHashMap<>();
  private final Set<String> resumedIds = new HashSet<>();
  private final UploadLoad uploadLoad;
  private volatile boolean isLoadStopped;

  FaultRun(Path directory, int replicaCount, int slotCount, Duration leaseTimeout, long seed)
      throws IOException {
    this.leaseTimeout = leaseTimeout;
    random = new Random(seed);
    recordDirectory = Files.createDirectories(directory.resolve("record"));
    campaigns = new FaultCampaigns(directory);
    group = new ReplicaGroup(directory, replicaCount, leaseTimeout);
    client = group.getClient();
    uploadLoad = new UploadLoad(client, recordDirectory, "c1");
    for (int index = 1; index <= WORKER_COUNT; index++) {
      workers.add(
          new RecordedWorker(
              directory, "w" + index, group.getConfigDirectory(), recordDirectory, slotCount));
    }
  }

  static ConditionFactory awaitCondition() {
    return await().atMost(TIMEOUT).pollInSameThread();
  }

  /** Starts every process and the load, and keeps a copy of each disk for {@code OLD_DISK}. */
  void startLoad() throws IOException, InterruptedException {
    for (RecordedWorker worker : workers) {
      worker.getProcess().startProcess();
    }
    group.startReplicas();
    submitCampaign(campaigns.createUploadCampaign("campaign-0"));
    runInBackground(
        () -> {
          uploadLoad.uploadCopies(UPLOAD_INTERVAL, () -> isLoadStopped);
          return null;
        });
    awaitUploads();
    for (String id : group.listIds()) {
      group.getProcess(id).sendSignal("STOP");
      group.getFiles().backUpDisk(id);
      group.getProcess(id).sendSignal("CONT");
    }
  }

  /** Submits a new campaign unless one is fuzzing, or two have not ended. */
  private void maintainCampaigns() throws IOException, InterruptedException {
    List<CampaignState> states =
        client.listCampaigns().stream()
            .map(CampaignSummary::state)
            .filter(state -> !state.hasEnded())
            .toList();
    if (states.size() < 2 && states.stream().allMatch(state -> state == CampaignState.DRAINING)) {
      // A name of its own keeps a campaign from retesting the earlier ones' cases.
      String name = "campaign-" + resumptionsById.size();
      String correctId =
          FaultCampaigns.IS_BACKDATING
              ? submitCampaign(campaigns.createCorrectCampaign(name))
              : null;
      String brokenId = submitCampaign(campaigns.createBrokenCampaign(name));
      if (correctId != null) {
        brokenIdsByCorrectId.put(correctId, brokenId);
      }
    }
  }

  private String submitCampaign(Campaign campaign) throws IOException, InterruptedException {
    int index = resumptionsById.size();
    String key = "campaign-" + index;
    long baseSeed = 1_000_000L * index;
    String bundleHash =
        BundleUpload.uploadBundle(client, campaign.target(), recordDirectory).hash();
    String id =
        client.submitCampaign(new Submission(key, campaign, baseSeed, bundleHash, false, false));
    resumptionsById.put(id, new Submission(key, campaign, baseSeed, bundleHash, false, true));
    runInBackground(
        () -> {
          try (StateObserver observer = new StateObserver(client, recordDirectory, id)) {
            while (!observer.observeState().state().hasEnded()) {
              Thread.sleep(OBSERVATION_INTERVAL.toMillis());
            }
          }
          return null;
        });
    return id;
  }

  /** Runs the jobs that a drain does not wait for: variants, retries and the labels of findings. */
  private void resumeCampaign(String id) throws IOException, InterruptedException {
    logEvent("resuming " + id);
    resumedIds.add(id);
    try (TrafficLog log = TrafficLog.openLog(recordDirectory.resolve("resumptions.jsonl"))) {
      client.withTrafficLog(log).submitCampaign(resumptionsById.get(id));
    }
  }

  /** Resumes the smallest finished campaign with a case, unless a resumed one is draining. */
  private void maintainResumedCampaign() throws IOException, InterruptedException {
    List<CampaignSummary> summaries = client.listCampaigns();
    if (summaries.stream()
        .anyMatch(each -> resumedIds.contains(each.id()) && !each.state().hasEnded())) {
      return;
    }
    // The upload load keeps reopening the first campaign.
    Optional<CampaignSummary> finished =
        summaries.stream()
            .skip(1)
            .filter(
                each ->
                    each.state().hasEnded()
                        && each.caseCount() > 0
                        && !resumedIds.contains(each.id()))
            .min(Comparator.comparingInt(CampaignSummary::findingCount));
    if (finished.isPresent()) {
      resumeCampaign(finished.get().id());
    } else {
      maintainCampaigns();
    }
  }

  private void runInBackground(Callable<?> task) {
    backgroundTasks.add(threads.submit(task));
  }

  void injectFault(ReplicaFault fault, boolean hitsLeader)
      throws IOException, InterruptedException {
    maintainCampaigns();
    Thread.sleep(random.nextInt(500));
    List<String> ids = group.chooseMinority(hitsLeader, random);
    logEvent(fault + " of " + ids + (hitsLeader ? " with the leader" : ""));
    fault.injectFault(group, ids, random, this::awaitUploads);
    awaitUploads();
  }

  void injectRejoin(RejoinFault fault, boolean isolatesLeader)
      throws IOException, InterruptedException {
    maintainCampaigns();
    List<String> laggingIds = group.chooseMinority(isolatesLeader, random);
    logEvent("rejoin on " + fault + " to the lagging " + laggingIds);
    fault.injectFault(group, laggingIds, random, this::awaitUploads);
    awaitUploads();
  }

  /** Kills and restarts a worker at a random moment of {@code activity}. */
  void killWorker(WorkerActivity activity) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    workers.forEach(RecordedWorker::skipLog);
    for (int pollCount = 0; ; pollCount++) {
      assertThat(Instant.now())
          .as("time while waiting for a worker that is " + activity)
          .isBefore(deadline);
      if (pollCount % 200 == 0 && activity == WorkerActivity.CONFIRMING) {
        maintainResumedCampaign();
      } else if (pollCount % 200 == 0) {
        maintainCampaigns();
      }
      for (RecordedWorker worker : workers) {
        if (worker.isInActivity(activity) && killDuringActivity(worker, activity)) {
          return;
        }
      }
      Thread.sleep(2);
    }
  }

  /** Returns false if the activity ended before the signal. */
  private boolean killDuringActivity(RecordedWorker worker, WorkerActivity activity)
      throws IOException, InterruptedException {
    Thread.sleep(random.nextLong(activity.getMaxKillDelay().toMillis() + 1));
    if (!worker.isInActivity(activity)) {
      return false;
    }
    worker.getProcess().killProcess();
    boolean wasInterrupted = worker.isInActivity(activity);
    logEvent("killed a worker " + (wasInterrupted ? "while " : "after ") + activity);
    worker.skipLog();
    worker.getProcess().startProcess();
    return wasInterrupted;
  }

  /** Pauses a worker that holds a task until the coordinator has declared it lost. */
  void pauseWorker() throws IOException, InterruptedException {
    maintainCampaigns();
    logEvent("pausing a worker");
    FarmProcess worker = workers.get(random.nextInt(workers.size())).getProcess();
    worker.sendSignal("STOP");
    awaitCondition()
        .until(
            () ->
                client.getStatus().workers().stream().filter(WorkerSummary::live).count()
                    < workers.size());
    worker.sendSignal("CONT");
  }

  private void awaitUploads() {
    long expectedCount = uploadLoad.getAcknowledgedCount() + PROGRESS_UPLOAD_COUNT;
    awaitCondition()
        .until(
            () -> {
              for (Future<?> task : backgroundTasks) {
                if (task.isDone()) {
                  task.get();
                }
              }
              return uploadLoad.getAcknowledgedCount() >= expectedCount;
            });
  }

  /** Waits until every campaign has drained, and checks the record and the replicas' disks. */
  Verdict checkGuarantees() throws Exception {
    logEvent("draining");
    isLoadStopped = true;
    for (Future<?> task : backgroundTasks) {
      task.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
    awaitDrains();
    for (String id : resumptionsById.keySet()) {
      if (resumedIds.contains(id)) {
        resumeCampaign(id);
        awaitDrains();
      }
    }
    for (RecordedWorker worker : workers) {
      worker.getProcess().killProcess();
    }
    for (String id : resumptionsById.keySet()) {
      try (StateObserver observer = new StateObserver(client, recordDirectory, id)) {
        observer.captureFinalState();
      }
      client.listFindings(id).forEach(this::awaitCopies);
    }
    logEvent("checking");
    Verdict verdict =
        new RecordChecker(leaseTimeout, Duration.ZERO, true).checkDirectory(recordDirectory);
    ScheduleAudit.auditSchedules(recordDirectory, verdict);
    verdict.printVerdict(System.out);
    return verdict;
  }

  /** Asserts that no correct build has a finding, and that each comparison shows absence on one. */
  void checkBackdatings(Verdict verdict) throws InterruptedException {
    long expectedCount = 0;
    for (Map.Entry<String, String> ids : brokenIdsByCorrectId.entrySet()) {
      assertThat(client.listFindings(ids.getKey())).isEmpty();
      expectedCount +=
          verdict.getEventCount(
              RecordChecker.ABSENCE_FORMAT.formatted(ids.getValue(), ids.getKey()));
    }
    assertThat(verdict.getEventCount(RecordChecker.COMPARISONS))
        .isPositive()
        .isEqualTo(expectedCount);
  }

  /** A finding from a killed worker's spool reopens its campaign. */
  private void awaitDrains() {
    awaitCondition()
        .until(
            () ->
                client.getStatus().workers().stream()
                        .noneMatch(worker -> worker.live() && worker.spooledFindingCount() > 0)
                    && client.listCampaigns().stream()
                        .allMatch(
                            campaign ->
                                campaign.state() == CampaignState.FINISHED
                                    && campaign.unfinishedTaskCount() == 0));
  }

  private void awaitCopies(FindingSummary finding) {
    for (String id : group.listIds()) {
      Path file = group.getFiles().getDisk(id).resolve("blobs").resolve(finding.historyHash());
      awaitCondition()
          .pollDelay(Duration.ZERO)
          .alias(file + " is intact")
          .until(
              () ->
                  Files.exists(file)
                      && DigestUtils.sha256Hex(Files.readAllBytes(file))
                          .equals(finding.historyHash()));
    }
  }

  private static void logEvent(String event) {
    System.out.println(Instant.now() + " " + event);
  }

  @Override
  public void close() throws IOException, InterruptedException {
    threads.shutdownNow();
    for (RecordedWorker worker : workers) {
      worker.getProcess().killProcess();
    }
    group.stopGroup();
  }
}
