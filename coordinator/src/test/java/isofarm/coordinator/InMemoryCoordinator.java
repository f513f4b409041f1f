package isofarm.coordinator;

import isofarm.api.ApiException;
import isofarm.api.CoordinatorClient;
import isofarm.api.WorkerApi;
import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.campaign.Submission;
import isofarm.api.finding.Checkpoint;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.finding.ScheduleSize;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.FindingSummary;
import isofarm.api.work.Exchange;
import isofarm.api.work.ExchangeReply;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.LeaseReply;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.OfflineResult;
import isofarm.api.work.ReplayBatch;
import isofarm.api.work.ReplayBatchReply;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.TaskReport;
import isofarm.base.TimeSource;
import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.leader.LeaderLoop;
import isofarm.coordinator.leader.ReplicatedState;
import isofarm.coordinator.leader.Services;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.state.StateMachine;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.replication.BlobHash;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionException;

/**
 * The leader's services and the state machine in virtual time, without Raft, HTTP or threads. No
 * call waits: each {@code maxWait} is replaced by zero. {@link #getServices} has the long polls as
 * futures.
 */
public final class InMemoryCoordinator implements WorkerApi, TimeSource {
  public static final Instant START = Instant.parse("2027-01-01T00:00:00Z");

  private final StateMachine machine = new StateMachine();
  final InMemoryReplica replica;
  private volatile Services services;
  private volatile long nanos;
  private volatile Duration wallClockSkew = Duration.ZERO;
  private final Queue<Runnable> schedulerTasks = new ArrayDeque<>();
  private LeaderLoop loop;

  /** Only an HTTP server needs one. */
  CoordinatorClient peerClient;

  public InMemoryCoordinator(Path blobDirectory) {
    replica = new InMemoryReplica(machine, blobDirectory);
    changeLeader();
  }

  /** Starts a new term, which loses everything but the log and the blobs. */
  public synchronized void changeLeader() {
    replica.term++;
    ClusterConfig config = ClusterConfig.forMembers(List.of(InMemoryReplica.MEMBER), false);
    // A single replica asks no peer, so it needs no client.
    services =
        Services.createServices(
            new ReplicatedState(
                replica, machine, config, this, Timeouts.DEFAULT, this::runOnScheduler),
            config,
            peerClient);
    loop = new LeaderLoop(services);
    runOnScheduler(loop::runIteration);
  }

  /** Advances the clocks, and runs the leader's loop at the end and at least once a second. */
  public synchronized void advanceTime(Duration duration) {
    long endNanos = nanos + duration.toNanos();
    do {
      nanos = Math.min(endNanos, getNanos() + 1_000_000_000);
      runOnScheduler(loop::runIteration);
    } while (nanos < endNanos);
  }

  /** The calling thread acts as the scheduler. A task that another submits runs after that one. */
  private synchronized void runOnScheduler(Runnable task) {
    schedulerTasks.add(task);
    if (schedulerTasks.size() > 1) {
      return;
    }
    while (!schedulerTasks.isEmpty()) {
      try {
        schedulerTasks.element().run();
      } finally {
        schedulerTasks.remove();
      }
    }
  }

  /** Lets {@code duration} pass without a leader. */
  public synchronized void simulateOutage(Duration duration) {
    nanos = getNanos() + duration.toNanos();
    changeLeader();
  }

  /** Moves the leader's wall clock by {@code offset}, without the passage of time. */
  public synchronized void shiftWallClock(Duration offset) {
    wallClockSkew = wallClockSkew.plus(offset);
  }

  void setBlobsLost(boolean areBlobsLost) {
    replica.areBlobsLost = areBlobsLost;
  }

  /** Lets the next read barrier reveal a later term, as it does to a deposed leader. */
  void changeLeaderAtReadBarrier() {
    replica.onReadBarrier = this::changeLeader;
  }

  public Services getServices() {
    return services;
  }

  public StateMachine getMachine() {
    return machine;
  }

  public List<byte[]> getLog() {
    return replica.log;
  }

  public String submitCampaign(Submission submission) {
    return callService(() -> services.administration().submitCampaign(submission)).id();
  }

  public CampaignReport getReport(String campaignId) {
    return callService(
        () ->
            services
                .archives()
                .readCampaign(campaignId, view -> view.getReports().getReport(campaignId)));
  }

  public List<FindingSummary> listFindings(String campaignId) {
    return callService(
        () ->
            services
                .archives()
                .readCampaign(campaignId, view -> view.getReports().listFindings(campaignId)));
  }

  public BlobHash stageBlob(byte[] content) {
    return callService(() -> replica.stageBlob(new ByteArrayInputStream(content)));
  }

  public void archiveDueCampaigns() {
    while (callService(services.archives()::archiveDueCampaign)) {}
  }

  @Override
  public long getNanos() {
    return nanos;
  }

  @Override
  public Instant getWallTime() {
    return START.plusNanos(nanos).plus(wallClockSkew);
  }

  @Override
  public HeartbeatReply sendHeartbeat(Heartbeat heartbeat) {
    services.clocks().recordReading(heartbeat.worker().id(), START.plusNanos(nanos));
    Heartbeat immediate =
        new Heartbeat(
            heartbeat.worker(),
            heartbeat.tasks(),
            heartbeat.spooledFindingCount(),
            heartbeat.diskBytes(),
            Duration.ZERO,
            heartbeat.unsentCampaignIds(),
            heartbeat.openSlotIndexes(),
            heartbeat.sightingCampaignIds(),
            heartbeat.predecessorId());
    return callService(() -> services.heartbeats().acceptHeartbeat(immediate).join());
  }

  @Override
  public ExchangeReply exchangeTasks(Exchange exchange) {
    return callService(() -> services.dispatcher().exchangeTasks(exchange).join());
  }

  public LeaseReply leaseTask(LeaseRequest request) {
    LeaseRequest immediate =
        new LeaseRequest(
            request.worker(),
            request.slotIndex(),
            request.requestId(),
            request.previous(),
            Duration.ZERO);
    return callService(() -> services.dispatcher().leaseTask(immediate).join());
  }

  public ResultStatus reportResult(TaskReport report) {
    return callService(() -> services.dispatcher().reportResult(report).join());
  }

  @Override
  public void reportOfflineResult(String campaignId, OfflineResult result) {
    callService(() -> services.results().recordOffline(campaignId, result).join());
  }

  @Override
  public void deregisterWorker(String workerId) {
    callService(() -> services.dispatcher().removeWorker(workerId).join());
  }

  @Override
  public CampaignDefinition getDefinition(String campaignId) {
    return machine.readState(view -> view.getDefinition(campaignId));
  }

  @Override
  public OfferReply offerFingerprints(String campaignId, Offer offer) {
    return services.offers().answerOffer(campaignId, offer);
  }

  @Override
  public String uploadFinding(String campaignId, FindingUpload upload) {
    return callService(() -> services.findings().saveFinding(campaignId, upload)).id();
  }

  @Override
  public ScheduleSize saveCheckpoint(String findingId, Checkpoint checkpoint) {
    return callService(() -> services.findings().saveCheckpoint(findingId, checkpoint));
  }

  @Override
  public ReplayBatchReply exchangeReplays(ReplayBatch batch) {
    ReplayBatch immediate =
        new ReplayBatch(
            batch.workerId(),
            batch.taskId(),
            batch.added(),
            batch.cancelledIds(),
            batch.awaitedIds(),
            Duration.ZERO);
    return callService(() -> services.dispatcher().exchangeReplays(immediate).join());
  }

  @Override
  public byte[] downloadFinding(String findingId) {
    return callService(
        () -> {
          try (InputStream history = services.schedules().openHistory(findingId)) {
            return history.readAllBytes();
          }
        });
  }

  @Override
  public Counterexample getBestSchedule(String findingId) {
    return callService(() -> services.schedules().readBestSchedule(findingId));
  }

  @Override
  public Case getConfirmedCase(String caseId) {
    return callService(() -> services.schedules().readConfirmedCase(caseId));
  }

  @Override
  public Case getRetestCase(String findingId, boolean retained) {
    return callService(() -> services.schedules().readRetestCase(findingId, retained));
  }

  @Override
  public Counterexample getReducedSchedule(String findingId) {
    return callService(() -> services.schedules().readReducedSchedule(findingId));
  }

  private interface ServiceCall<T> {
    T runCall() throws IOException;
  }

  private static <T> T callService(ServiceCall<T> call) {
    try {
      return call.runCall();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (CompletionException e) {
      throw e.getCause() instanceof ApiException refusal ? refusal : e;
    }
  }
}
