package isofarm.coordinator.state;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Identifier;
import isofarm.api.campaign.Submission;
import isofarm.api.finding.ScheduleSize;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.SeedLedgerReport;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.LeaseReply;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.api.work.WorkerIdentity;
import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.coordinator.InMemoryCoordinator;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.queue.Slot;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.replication.BlobHash;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Drives an {@link InMemoryCoordinator} with references to schedules that do not exist. */
final class FarmDriver {
  static final long BASE_SEED = 1000;
  static final Instant START = InMemoryCoordinator.START;
  static final Outcome.Seed SEED_OUTCOME =
      new Outcome.Seed("build-1", Samples.STATISTICS, Map.of(), false, 0);
  static final TaskResult CONFIRMED_REPLAYS =
      new TaskResult.Replayed(Label.CONFIRMED, new ReplayCounts(10, 10));
  static final TaskResult NOT_REPRODUCED = new TaskResult.NotReproduced(new ReplayCounts(3, 0));

  final InMemoryCoordinator coordinator;
  final StateMachine machine;
  private final boolean storesBlobs;
  int slotCount = 8;

  String baselineBundleHash;
  boolean followsBaseline;
  String dataDigests = "";

  /** The host of every worker; null gives each its own. */
  String host;

  String machineName;

  /** By worker id and task id, the slot that holds the task. */
  private final Map<String, Map<Long, Integer>> heldSlots = new TreeMap<>();

  private long counter;

  FarmDriver() {
    this(null);
  }

  /** With a {@code blobDirectory}, each hash has a blob, whose content is a number. */
  FarmDriver(Path blobDirectory) {
    coordinator = new InMemoryCoordinator(blobDirectory);
    machine = coordinator.getMachine();
    storesBlobs = blobDirectory != null;
  }

  <T> T apply(Command command, Class<T> type) {
    try {
      return coordinator.getServices().state().submitCommand(command, type).join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }

  String submitCampaign(Duration duration) {
    return submitCampaign(Samples.createCampaign(duration), null, false);
  }

  String submitCampaign(Campaign campaign, String bundleHash, boolean queued) {
    if (bundleHash != null) {
      apply(new Command.AddBundle(bundleHash), Boolean.class);
    }
    return coordinator.submitCampaign(
        new Submission(
            "key" + counter++,
            campaign,
            BASE_SEED,
            bundleHash,
            queued,
            false,
            baselineBundleHash,
            false,
            List.of(),
            false,
            followsBaseline,
            dataDigests));
  }

  /** Starts the queued campaigns, after recording the verdicts for which they wait. */
  void startCampaigns() {
    List<Command> commands;
    do {
      commands = machine.readState(view -> view.getScheduling(Timeouts.DEFAULT).planStarts());
      commands.forEach(command -> apply(command, Boolean.class));
    } while (!commands.isEmpty());
  }

  String editGroup(String groupId, GroupEdit edit) {
    return apply(machine.readState(view -> view.planEdit(groupId, edit)), Identifier.class).id();
  }

  void deleteFinding(String findingId) {
    try {
      var unused = coordinator.getServices().administration().deleteFinding(findingId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void cancelCampaign(String campaignId) {
    apply(new Command.Cancel(campaignId), Identifier.class);
  }

  /** Leases a task for the worker's lowest free slot. */
  Task leaseTask(String workerId) {
    return leaseTask(workerId, "request" + counter++);
  }

  Task leaseTask(String workerId, String requestId) {
    int slotIndex = 0;
    while (getHeldSlots(workerId).containsValue(slotIndex)) {
      slotIndex++;
    }
    Task task =
        coordinator
            .leaseTask(
                new LeaseRequest(
                    createIdentity(workerId), slotIndex, requestId, null, Duration.ZERO))
            .task();
    if (task != null) {
      getHeldSlots(workerId).putIfAbsent(task.taskId(), slotIndex);
    }
    return task;
  }

  List<Task> leaseTasks(String workerId, int count) {
    return Stream.generate(() -> leaseTask(workerId)).limit(count).toList();
  }

  /** Leases {@code task} regardless of the leader's policy, and records {@code outcome}. */
  void runTask(Task task, Outcome outcome) {
    String workerId = "worker" + counter++;
    Slot slot = new Slot(createIdentity(workerId), 0);
    reportOutcome(
        workerId,
        apply(
                new Command.GrantLease(slot, workerId, task, false, JobClass.FIRST_CASE, 1),
                LeaseReply.class)
            .task(),
        outcome);
    coordinator.deregisterWorker(workerId);
  }

  ResultStatus reportOutcome(String workerId, Task task, Outcome outcome) {
    forgetTask(workerId, task);
    return apply(new Command.RecordResult(workerId, task.taskId(), outcome), ResultStatus.class);
  }

  ResultStatus reportResult(String workerId, Task task, TaskResult result) {
    forgetTask(workerId, task);
    return coordinator.reportResult(new TaskReport(workerId, task.taskId(), result));
  }

  void forgetTask(String workerId, Task task) {
    getHeldSlots(workerId).remove(task.taskId());
  }

  /** Ticks once a second, with heartbeats that show progress from {@code liveWorkerIds}. */
  void advanceSeconds(int seconds, String... liveWorkerIds) {
    for (int second = 0; second < seconds; second++) {
      Stream.of(liveWorkerIds).forEach(this::sendHeartbeat);
      coordinator.advanceTime(Duration.ofSeconds(1));
    }
  }

  HeartbeatReply sendHeartbeat(String workerId) {
    return coordinator.sendHeartbeat(createHeartbeat(workerId, ++counter));
  }

  Heartbeat createHeartbeat(String workerId, long progress) {
    List<Heartbeat.HeldTask> tasks =
        getHeldSlots(workerId).keySet().stream()
            .map(id -> new Heartbeat.HeldTask(id, progress, 0))
            .toList();
    return new Heartbeat(createIdentity(workerId), tasks, 0, 0, Duration.ofSeconds(5));
  }

  /** The anomaly of the findings that are added. */
  String anomaly = "lost-update";

  /** The BUILD reply in the origins of the findings that are added. */
  String findingBuild = "build-1";

  /** Null stands for a schedule of format 4. */
  Boolean scheduleHasFault;

  TargetSpec findingTarget = Samples.createOrigin(1).target();

  String addFinding(String campaignId, String fingerprintKey) {
    return addFinding(campaignId, new Fingerprint(fingerprintKey, List.of()), null, null);
  }

  String addFinding(
      String campaignId, Fingerprint fingerprint, String sampleKey, Outcome.Reduced reduction) {
    RunOrigin origin = Samples.createOrigin(1);
    return apply(
            new Command.AddFinding(
                campaignId,
                fingerprint,
                sampleKey,
                createSchedule(1000),
                1,
                origin.withTarget(findingTarget, findingBuild),
                anomaly,
                "signature",
                !anomaly.equals("aborted-read"),
                "host",
                "",
                coordinator.getWallTime(),
                reduction),
            Identifier.class)
        .id();
  }

  int saveCheckpoint(String findingId, long taskId, int operationCount, ReplayCounts confirmation) {
    return apply(
            new Command.SaveCheckpoint(
                findingId, taskId, createSchedule(operationCount), confirmation),
            ScheduleSize.class)
        .operationCount();
  }

  static Cause createCause(String causeKey, String variant) {
    return new Cause(causeKey, variant, "title of " + causeKey, "Description.");
  }

  Outcome.Reduced createReduction(Cause cause) {
    return new Outcome.Reduced(createSchedule(100), cause);
  }

  Outcome.Shrunk createCase(int operationCount, Label label, Cause cause) {
    return new Outcome.Shrunk(
        new CaseRef(createSchedule(operationCount), label, new ReplayCounts(20, 20), true),
        "signature",
        cause,
        null,
        null,
        null);
  }

  /** Starts the campaign if necessary, adds a finding, and records its reduction. */
  String addReducedFinding(String campaignId, String variant, String causeKey) {
    startCampaigns();
    String findingId = addFinding(campaignId, variant);
    runTask(
        new Task.Reduce(0, campaignId, findingId, false, 0),
        createReduction(createCause(causeKey, variant)));
    return findingId;
  }

  /** Adds a finding whose fingerprint key is {@code variant}, and records its confirmed case. */
  String publishCase(String campaignId, String variant, String causeKey) {
    String findingId = addReducedFinding(campaignId, variant, causeKey);
    Cause cause = createCause(causeKey, variant);
    runTask(
        new Task.Publish(0, campaignId, findingId, cause, false, 0),
        createCase(4, Label.CONFIRMED, cause));
    return findingId;
  }

  /** Records the label of the finding behind a case. */
  void labelFinding(String campaignId, String findingId) {
    runTask(new Task.Confirm(0, campaignId, findingId), new Outcome.Plain(CONFIRMED_REPLAYS));
  }

  String createHash() {
    byte[] content = String.valueOf(counter++).getBytes(StandardCharsets.UTF_8);
    return (storesBlobs ? coordinator.stageBlob(content) : BlobHash.computeHash(content)).hex();
  }

  CampaignReport getReport(String campaignId) {
    return coordinator.getReport(campaignId);
  }

  CampaignSummary getSummary(String campaignId) {
    return getReport(campaignId).summary();
  }

  SeedLedgerReport getSeeds(String campaignId) {
    return machine.readState(view -> view.getReports().getSeeds(campaignId));
  }

  static byte[] writeSnapshot(StateMachine machine) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    machine.writeSnapshot(output);
    return output.toByteArray();
  }

  ScheduleRef createSchedule(int operationCount) {
    return new ScheduleRef(createHash(), new ScheduleSize(operationCount, 2, 0), scheduleHasFault);
  }

  WorkerIdentity createIdentity(String workerId) {
    return new WorkerIdentity(
        workerId, host == null ? "host-" + workerId : host, slotCount, machineName);
  }

  private Map<Long, Integer> getHeldSlots(String workerId) {
    return heldSlots.computeIfAbsent(workerId, unused -> new TreeMap<>());
  }
}
