package isofarm.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Identifier;
import isofarm.api.campaign.Submission;
import isofarm.api.finding.Checkpoint;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.finding.ScheduleSize;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.ReportSource;
import isofarm.api.report.SeedLedgerReport;
import isofarm.api.status.ClusterStatus;
import isofarm.api.status.Member;
import isofarm.api.status.ReplicaSummary;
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
import isofarm.base.Json;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of a coordinator cluster. Concurrent calls use separate connections, so a
 * heartbeat never queues behind an upload.
 *
 * <p>A method blocks until the leader answers. It throws {@link CoordinatorUnavailableException}
 * after the retry timeout, and {@link ApiException} if the leader refuses the request.
 */
public final class CoordinatorClient implements WorkerApi, ReportSource {
  /** The caller's clock in epoch milliseconds, by which a leader corrects its own for deadlines. */
  public static final String TIME_HEADER = "Isofarm-Time";

  /** The members' endpoints in a leader's reply, separated by commas. */
  public static final String MEMBERS_HEADER = "Isofarm-Members";

  private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** Each blob of a backup takes about five consecutive fsyncs, however small it is. */
  private static final Duration RESTORE_TIMEOUT_PER_ENTRY = Duration.ofSeconds(5);

  private final LeaderTransport transport;
  private final Duration retryTimeout;
  private final TrafficLog trafficLog;

  /**
   * Creates a client without contacting the cluster.
   *
   * @param endpoints the base URLs of one or more replicas
   * @param tls trusts the cluster's certificate authority; null for loopback HTTP
   */
  public CoordinatorClient(List<URI> endpoints, String token, @Nullable SSLContext tls) {
    this(new LeaderTransport(endpoints, token, tls), DEFAULT_RETRY_TIMEOUT, TrafficLog.DISABLED);
  }

  private CoordinatorClient(
      LeaderTransport transport, Duration retryTimeout, TrafficLog trafficLog) {
    this.transport = transport;
    this.retryTimeout = retryTimeout;
    this.trafficLog = trafficLog;
  }

  /** Returns a client that shares this one's connections and its knowledge of the leader. */
  public CoordinatorClient withRetryTimeout(Duration newRetryTimeout) {
    return new CoordinatorClient(transport, newRetryTimeout, trafficLog);
  }

  /** Returns a client that shares this one's connections and records its calls to the leader. */
  public CoordinatorClient withTrafficLog(TrafficLog newTrafficLog) {
    return new CoordinatorClient(transport, retryTimeout, newTrafficLog);
  }

  public ReplicaAccess getReplicaAccess() {
    return transport.getReplicaAccess();
  }

  public TrafficLog getTrafficLog() {
    return trafficLog;
  }

  // Worker token.

  @Override
  public HeartbeatReply sendHeartbeat(Heartbeat heartbeat) throws InterruptedException {
    return send(
        Call.postJson("/v1/heartbeats", heartbeat, heartbeat.maxWait()), HeartbeatReply.class);
  }

  @Override
  public ExchangeReply exchangeTasks(Exchange exchange) throws InterruptedException {
    return post("/v1/exchanges", exchange, ExchangeReply.class);
  }

  public LeaseReply leaseTask(LeaseRequest request) throws InterruptedException {
    // A request with a result is held only briefly, so a late reply means a silent leader.
    Duration maxWait = request.previous() == null ? request.maxWait() : Duration.ZERO;
    return send(Call.postJson("/v1/leases", request, maxWait), LeaseReply.class);
  }

  public ResultStatus reportResult(TaskReport report) throws InterruptedException {
    return post("/v1/results", report, ResultStatus.class);
  }

  @Override
  public void reportOfflineResult(String campaignId, OfflineResult result)
      throws InterruptedException {
    post(formatPath("campaigns", campaignId, "/offline-results"), result, ResultStatus.class);
  }

  @Override
  public void deregisterWorker(String workerId) throws InterruptedException {
    send(Call.withoutBody("DELETE", formatPath("workers", workerId, "")), Identifier.class);
  }

  @Override
  public CampaignDefinition getDefinition(String campaignId) throws InterruptedException {
    return get(formatPath("campaigns", campaignId, "/definition"), CampaignDefinition.class);
  }

  /** Writes a bundle to {@code file}, in one request. The caller verifies the hash. */
  public void downloadBundle(String hash, Path file) throws InterruptedException {
    Call call = Call.withoutBody("GET", formatPath("bundles", hash, "/content"));
    transport.sendToLeader(call, BodyReader.forFile(file), retryTimeout, trafficLog);
  }

  @Override
  public OfferReply offerFingerprints(String campaignId, Offer offer) throws InterruptedException {
    return post(formatPath("campaigns", campaignId, "/offers"), offer, OfferReply.class);
  }

  @Override
  public String uploadFinding(String campaignId, FindingUpload upload) throws InterruptedException {
    return post(formatPath("campaigns", campaignId, "/findings"), upload, Identifier.class).id();
  }

  @Override
  public ScheduleSize saveCheckpoint(String findingId, Checkpoint checkpoint)
      throws InterruptedException {
    return post(formatPath("findings", findingId, "/checkpoints"), checkpoint, ScheduleSize.class);
  }

  @Override
  public ReplayBatchReply exchangeReplays(ReplayBatch batch) throws InterruptedException {
    return send(Call.postJson("/v1/replays", batch, batch.maxWait()), ReplayBatchReply.class);
  }

  // Worker or read token.

  @Override
  public byte[] downloadFinding(String findingId) throws InterruptedException {
    return download(formatPath("findings", findingId, "/history"));
  }

  @Override
  public Case getRetestCase(String findingId, boolean retained) throws InterruptedException {
    return get(formatPath("findings", findingId, retained ? "/retained" : "/retest"), Case.class);
  }

  @Override
  public Counterexample getReducedSchedule(String findingId) throws InterruptedException {
    return get(formatPath("findings", findingId, "/reduced"), Counterexample.class);
  }

  @Override
  public Counterexample getBestSchedule(String findingId) throws InterruptedException {
    return get(formatPath("findings", findingId, "/best"), Counterexample.class);
  }

  @Override
  public Case getCase(String caseId) throws InterruptedException {
    return get(formatPath("cases", caseId, ""), Case.class);
  }

  @Override
  public Case getConfirmedCase(String caseId) throws InterruptedException {
    return get(formatPath("cases", caseId, "/confirmed"), Case.class);
  }

  // Read token.

  /** Records the logout of a dashboard session. */
  public void endSession(String sessionId) throws InterruptedException {
    send(Call.withoutBody("PUT", formatPath("sessions", sessionId, "/logout")), Boolean.class);
  }

  public boolean hasSessionEnded(String sessionId) throws InterruptedException {
    return get(formatPath("sessions", sessionId, "/logout"), Boolean.class);
  }

  @Override
  public ClusterStatus getStatus() throws InterruptedException {
    return get("/v1/status", ClusterStatus.class);
  }

  /** Asks each known replica for its own status. This needs no leader. */
  public List<ReplicaSummary> probeReplicas() {
    return askReplicas(Call.GET_REPLICA);
  }

  /** Returns a client for stale reads from the most advanced open replica. This needs no leader. */
  public Optional<CoordinatorClient> findStaleReader() {
    return transport.listEndpoints().stream()
        .flatMap(
            endpoint ->
                probeReplica(endpoint)
                    .thenApply(replica -> Stream.of(Map.entry(endpoint, replica)))
                    .exceptionally(failure -> Stream.empty())
                    .join())
        .filter(entry -> entry.getValue().state() != ReplicaSummary.State.CLOSED)
        .max(Comparator.comparingLong(entry -> entry.getValue().appliedIndex()))
        .map(
            entry ->
                new CoordinatorClient(
                    new LeaderTransport(transport, entry.getKey()),
                    retryTimeout,
                    TrafficLog.DISABLED));
  }

  /** Asks one replica for its own status. The future fails if the replica does not answer. */
  public CompletableFuture<ReplicaSummary> probeReplica(URI endpoint) {
    return transport.sendToReplica(endpoint, Call.GET_REPLICA, ReplicaSummary.class);
  }

  /** Returns every campaign, newest first. */
  public List<CampaignSummary> listCampaigns() throws InterruptedException {
    return List.of(get("/v1/campaigns", CampaignSummary[].class));
  }

  /**
   * Returns the campaigns that were submitted with {@code token}, which is {@code admin}, {@code
   * submit}, or {@code own} for this client's.
   */
  public List<CampaignSummary> listCampaigns(String token) throws InterruptedException {
    return List.of(get("/v1/campaigns?token=" + token, CampaignSummary[].class));
  }

  /** Returns the report of the campaign with this id, or of the newest one with this name. */
  @Override
  public CampaignReport getReport(String campaignId) throws InterruptedException {
    return get(formatPath("campaigns", campaignId, "/report"), CampaignReport.class);
  }

  public SeedLedgerReport getSeeds(String campaignId) throws InterruptedException {
    return get(formatPath("campaigns", campaignId, "/seeds"), SeedLedgerReport.class);
  }

  /** Returns every acknowledged finding of a campaign. */
  public List<FindingSummary> listFindings(String campaignId) throws InterruptedException {
    return List.of(get(formatPath("campaigns", campaignId, "/findings"), FindingSummary[].class));
  }

  /** Returns the schedule of a {@link TargetFailureSummary}, in {@code StepCodec} form. */
  @Override
  public byte[] downloadTargetFailure(String campaignId, int index) throws InterruptedException {
    return download(formatPath("campaigns", campaignId, "/target-failures/" + index));
  }

  // Admin token.

  /**
   * Returns whether a replica has an intact copy of the bundle, whose size is about {@code
   * byteCount}.
   */
  public boolean hasBundle(String hash, long byteCount) throws InterruptedException {
    try {
      send(Call.verifyFile(formatPath("bundles", hash, ""), byteCount), Identifier.class);
      return true;
    } catch (ApiException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  /** Uploads {@code file}, whose SHA-256 is {@code hash}, unless the cluster already has it. */
  public void uploadBundle(String hash, Path file) throws IOException, InterruptedException {
    // The size only sets a timeout, so a stored bundle needs no file.
    if (!hasBundle(hash, file.toFile().length())) {
      ApiLimits.requireWithinLimit(Files.size(file), ApiLimits.MAX_BUNDLE_BYTES);
      send(Call.putFile(formatPath("bundles", hash, ""), file, Duration.ZERO), Identifier.class);
    }
  }

  /** Returns the sizes and the hashes of a bundle's chunks. */
  public byte[] downloadBundleIndex(String hash) throws InterruptedException {
    return download(formatPath("bundles", hash, "/index"));
  }

  /** Uploads the bundle {@code hash} as its difference from the stored bundle {@code baseHash}. */
  public void uploadBundleDelta(String hash, String baseHash, Path delta)
      throws IOException, InterruptedException {
    // The reply follows the replication of the whole bundle.
    send(
        Call.putFile(
            formatPath("bundles", hash, "?base=" + baseHash), delta, Duration.ofMinutes(30)),
        Identifier.class);
  }

  /** Returns the campaign's id. */
  public String submitCampaign(Submission submission) throws InterruptedException {
    return post("/v1/campaigns", submission, Identifier.class).id();
  }

  public void cancelCampaign(String campaignId) throws InterruptedException {
    send(
        Call.withoutBody("POST", formatPath("campaigns", campaignId, "/cancel")), Identifier.class);
  }

  /**
   * Accepts the build and the failures of a campaign as the baseline of its name.
   *
   * @param reference a campaign's id, or a name for its latest campaign
   * @return the campaign's id
   */
  public String acceptBuild(String reference) throws InterruptedException {
    return send(
            Call.withoutBody("POST", formatPath("campaigns", reference, "/accept")),
            Identifier.class)
        .id();
  }

  /** Makes a running campaign {@link Submission#awaited}. */
  public void awaitVerdict(String campaignId) throws InterruptedException {
    send(Call.withoutBody("POST", formatPath("campaigns", campaignId, "/await")), Identifier.class);
  }

  /** Records that the verdict of an ended campaign has reached its user. */
  public void acknowledgeVerdict(String campaignId) throws InterruptedException {
    send(
        Call.withoutBody("POST", formatPath("campaigns", campaignId, "/acknowledge")),
        Identifier.class);
  }

  /** Cancels a campaign whose verdict no client has received, even if it has finished. */
  public void cancelUnreportedCampaign(String campaignId) throws InterruptedException {
    send(
        Call.withoutBody("POST", formatPath("campaigns", campaignId, "/cancel?unreported=true")),
        Identifier.class);
  }

  /** Returns the id of the resulting group. */
  public String editGroup(String groupId, GroupEdit edit) throws InterruptedException {
    return post(formatPath("groups", groupId, "/edits"), edit, Identifier.class).id();
  }

  /** Deletes a finding with its history and its case. */
  public void deleteFinding(String findingId) throws InterruptedException {
    send(Call.withoutBody("DELETE", formatPath("findings", findingId, "")), Identifier.class);
  }

  /** Changes the replica group to {@code members}. New members must be running. */
  public void changeMembers(List<Member> members) throws InterruptedException {
    send(Call.postJson("/v1/members", members, Duration.ofMinutes(10)), Member[].class);
  }

  /** Lets the reachable closed replicas start without the others, at the risk of losing data. */
  public List<ReplicaSummary> forceColdStart() {
    return askReplicas(Call.withoutBody("POST", "/v1/replica/cold-start"));
  }

  /** Writes a consistent archive of the state and of every history and bundle to {@code file}. */
  public void downloadBackup(Path file) throws InterruptedException {
    Call call = Call.withoutBody("GET", "/v1/backup?allow_missing_blobs=true");
    transport.sendToLeader(call, BodyReader.forFile(file), retryTimeout, trafficLog);
  }

  /** Loads a backup into a cluster that has no campaign. */
  public void restoreBackup(Path file) throws IOException, InterruptedException {
    // The first request finds the leader, so that the archive is sent only once.
    listCampaigns();
    Call call = createRestoreCall(file);
    try {
      send(call, Boolean.class);
    } catch (CoordinatorUnavailableException e) {
      // One attempt can outlast the retry timeout, and only this call has the restore's id.
      send(call, Boolean.class);
    }
  }

  static Call createRestoreCall(Path file) throws IOException {
    try (ZipFile archive = new ZipFile(file.toFile())) {
      return Call.putFile("/v1/backup?restore_id=" + UUID.randomUUID(), file, Duration.ZERO)
          .withWorkTimeout(RESTORE_TIMEOUT_PER_ENTRY.multipliedBy(archive.size()));
    } catch (ZipException e) {
      // The leader says what is wrong with the file.
      return Call.putFile("/v1/backup", file, Duration.ZERO);
    }
  }

  private List<ReplicaSummary> askReplicas(Call call) {
    List<CompletableFuture<ReplicaSummary>> replies = new ArrayList<>();
    for (URI endpoint : transport.listEndpoints()) {
      replies.add(
          transport
              .sendToReplica(endpoint, call, ReplicaSummary.class)
              .exceptionally(
                  failure ->
                      ReplicaSummary.describeUnreachable(
                          endpoint.getAuthority(),
                          endpoint,
                          LeaderTransport.describeFailure(failure))));
    }
    return replies.stream().map(CompletableFuture::join).toList();
  }

  private byte[] download(String path) throws InterruptedException {
    return transport.sendToLeader(
        Call.withoutBody("GET", path), body -> body, retryTimeout, trafficLog);
  }

  private <T> T get(String path, Class<T> replyType) throws InterruptedException {
    return send(Call.withoutBody("GET", path), replyType);
  }

  private <T> T post(String path, Object body, Class<T> replyType) throws InterruptedException {
    return send(Call.postJson(path, body), replyType);
  }

  private <T> T send(Call call, Class<T> replyType) throws InterruptedException {
    return transport.sendToLeader(
        call, body -> Json.MAPPER.readValue(body, replyType), retryTimeout, trafficLog);
  }

  private static String formatPath(String collection, String id, String suffix) {
    return "/v1/" + collection + "/" + URLEncoder.encode(id, UTF_8).replace("+", "%20") + suffix;
  }
}
