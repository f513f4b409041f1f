package isofarm.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.api.campaign.Identifier;
import isofarm.api.campaign.Submission;
import isofarm.api.finding.ScheduleSize;
import isofarm.api.finding.Shape;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.SeedLedgerReport;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.LeaseReply;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.WorkerIdentity;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.CommandResult;
import isofarm.coordinator.command.LogEntry;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.coordinator.command.Timeouts;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.RunParameters;
import isofarm.replication.BlobHash;
import isofarm.search.SearchGuide;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Drives a state machine through its serialized commands, in virtual time. */
final class FarmDriver {
  static final long BASE_SEED = 1000;
  static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  static final Outcome.Seed SEED_OUTCOME =
      new Outcome.Seed("build-1", Samples.STATISTICS, 0, 0, null);
  static final RunParameters PARAMETERS =
      new SearchGuide(Samples.createCampaign(Duration.ZERO)).chooseParameters(0);

  final StateMachine machine = new StateMachine();
  final List<byte[]> log = new ArrayList<>();
  Instant time = START;
  int slotCount = 8;
  private final Map<String, Set<Long>> heldTaskIds = new TreeMap<>();
  int slotIndex;
  boolean isStandby;
  private long counter;

  <T> T apply(Command command, Class<T> type) {
    try {
      byte[] entry = Json.MAPPER.writeValueAsBytes(new LogEntry(LogEntry.FORMAT, time, command));
      log.add(entry);
      CommandResult<T> result =
          Json.MAPPER.readValue(
              machine.applyCommand(entry),
              Json.MAPPER.getTypeFactory().constructParametricType(CommandResult.class, type));
      return result.getOrThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String submitCampaign(Duration duration) {
    return submitCampaign(Samples.createCampaign(duration), null, false);
  }

  String submitCampaign(Campaign campaign, String bundleHash, boolean queued) {
    if (bundleHash != null) {
      apply(new Command.AddBundle(bundleHash), Boolean.class);
    }
    return submitCampaign(
        new Submission("key" + counter++, campaign, BASE_SEED, bundleHash, queued, false));
  }

  String submitCampaign(Submission submission) {
    return apply(new Command.Submit(submission), Identifier.class).id();
  }

  void cancelCampaign(String campaignId) {
    apply(new Command.Cancel(campaignId), Identifier.class);
  }

  Task leaseTask(String workerId) {
    return leaseTask(workerId, "request" + counter++);
  }

  Task leaseTask(String workerId, String requestId) {
    Map<String, RunParameters> proposals = new TreeMap<>();
    machine
        .readState(StateView::listNextSeeds)
        .keySet()
        .forEach(id -> proposals.put(id, PARAMETERS));
    Task task =
        apply(
                new Command.LeaseTask(
                    createIdentity(workerId), slotIndex, isStandby, requestId, null, proposals),
                LeaseReply.class)
            .task();
    if (task != null) {
      getHeldIds(workerId).add(task.taskId());
    }
    return task;
  }

  List<Task> leaseTasks(String workerId, int count) {
    return Stream.generate(() -> leaseTask(workerId)).limit(count).toList();
  }

  ResultStatus reportOutcome(String workerId, Task task, Outcome outcome) {
    forgetTask(workerId, task);
    return apply(new Command.RecordResult(workerId, task.taskId(), outcome), ResultStatus.class);
  }

  ResultStatus reportResult(String workerId, Task task, TaskResult result) {
    return reportOutcome(workerId, task, new Outcome.Plain(result));
  }

  void forgetTask(String workerId, Task task) {
    getHeldIds(workerId).remove(task.taskId());
  }

  /** Ticks once a second, with heartbeats that show progress from {@code liveWorkerIds}. */
  void advanceSeconds(int seconds, String... liveWorkerIds) {
    for (int second = 0; second < seconds; second++) {
      applyTick(Stream.of(liveWorkerIds).map(id -> createHeartbeat(id, ++counter)).toList());
    }
  }

  void applyTick(List<Heartbeat> heartbeats) {
    time = time.plusSeconds(1);
    apply(new Command.Tick(Timeouts.DEFAULT, heartbeats, List.of(), Map.of()), Boolean.class);
  }

  Heartbeat createHeartbeat(String workerId, long progress) {
    List<Heartbeat.HeldTask> tasks =
        getHeldIds(workerId).stream().map(id -> new Heartbeat.HeldTask(id, progress)).toList();
    return new Heartbeat(createIdentity(workerId), tasks, List.of(), 0, 0);
  }

  String addFinding(String campaignId, String shapeKey) {
    return addFinding(campaignId, new Shape(shapeKey, true), "signature");
  }

  String addFinding(String campaignId, Shape shape, String signature) {
    return apply(
            new Command.AddFinding(
                campaignId,
                shape,
                createSchedule(1000),
                1,
                Samples.createOrigin(1),
                "lost-update",
                signature,
                true,
                time.minusSeconds(2)),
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

  Outcome createCase(int operationCount, Label label, String groupKey) {
    return new Outcome.Shrunk(
        new CaseRef(createSchedule(operationCount), label, new ReplayCounts(20, 20), true),
        "signature",
        groupKey,
        null);
  }

  /** Adds a finding and shrinks it. The campaign must have no other shrink or retest queued. */
  String publishCase(String campaignId, String shapeKey, String groupKey) {
    String findingId = addFinding(campaignId, shapeKey);
    reportOutcome(
        "shrinker", (Task.Shrink) leaseTask("shrinker"), createCase(4, Label.CONFIRMED, groupKey));
    return findingId;
  }

  String createHash() {
    return BlobHash.computeHash(String.valueOf(counter++).getBytes(UTF_8)).hex();
  }

  CampaignReport getReport(String campaignId) {
    return machine.readState(view -> view.getReports().getReport(campaignId));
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

  private ScheduleRef createSchedule(int operationCount) {
    return new ScheduleRef(createHash(), new ScheduleSize(operationCount, 2, 0));
  }

  private WorkerIdentity createIdentity(String workerId) {
    return new WorkerIdentity(workerId, "host-" + workerId, slotCount);
  }

  private Set<Long> getHeldIds(String workerId) {
    return heldTaskIds.computeIfAbsent(workerId, unused -> new TreeSet<>());
  }
}
