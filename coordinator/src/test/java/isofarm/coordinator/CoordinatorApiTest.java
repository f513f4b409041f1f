package isofarm.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import isofarm.api.ApiError;
import isofarm.api.ApiException;
import isofarm.api.ApiLimits;
import isofarm.api.ErrorCode;
import isofarm.api.finding.Checkpoint;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply.Decision;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.FindingState;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.FindingTimes;
import isofarm.api.report.TargetFailureSummary;
import isofarm.api.work.ReplayBatch;
import isofarm.api.work.ReplayBatchReply;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.format.StepCodec;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Step;
import isofarm.replication.BlobHash;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP API of one real replica. */
class CoordinatorApiTest {
  private static final Campaign CAMPAIGN = Samples.createCampaign(Duration.ofHours(1));
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir static Path root;
  private static TestCluster cluster;
  private String campaignId;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(root, 1, false);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void submitCampaign() throws InterruptedException {
    campaignId = cluster.submitCampaign(CAMPAIGN);
  }

  @AfterEach
  void removeCampaignsAndFindings() throws InterruptedException {
    for (CampaignSummary campaign : cluster.admin.listCampaigns()) {
      cluster.admin.cancelCampaign(campaign.id());
      for (FindingSummary finding : cluster.admin.listFindings(campaign.id())) {
        cluster.admin.deleteFinding(finding.id());
      }
    }
  }

  @Test
  void findingIsOfferedUploadedShrunkAndPublished() throws Exception {
    FindingUpload upload = Samples.createUpload("shape", 7, Samples.createLostUpdate(20));
    Offer offer = new Offer(List.of(upload.fingerprint()), null);
    assertThat(cluster.worker.offerFingerprints(campaignId, offer).decisions())
        .containsExactly(Decision.UPLOAD);
    String id = cluster.worker.uploadFinding(campaignId, upload);
    assertThat(cluster.worker.uploadFinding(campaignId, upload)).isEqualTo(id);

    assertThat(cluster.worker.downloadFinding(id)).isEqualTo(upload.finding());

    Task task = cluster.reduceFinding();
    assertThat(cluster.worker.getReducedSchedule(id)).isEqualTo(Samples.createLostUpdate(2));

    cluster.worker.saveCheckpoint(
        id, new Checkpoint(task.taskId(), Samples.createLostUpdate(5), null));
    assertThat(cluster.worker.getBestSchedule(id)).isEqualTo(Samples.createLostUpdate(5));
    cluster.reportResult(task, Samples.createShrunk(Samples.createLostUpdate(0), 20));

    Case published = cluster.admin.getCase(id);
    assertThat(published.counterexample()).isEqualTo(Samples.createLostUpdate(0));
    assertThat(published.origin().seed()).isEqualTo(7);
    assertThat(cluster.admin.getReport("nightly").groups().get(0).caseIds()).containsExactly(id);
  }

  @Test
  void proofThatTheHistoryDoesNotSupportIsRefused() throws Exception {
    Counterexample valid = Samples.createLostUpdate(0);
    Counterexample uncommitted =
        new Counterexample(valid.steps().subList(0, valid.steps().size() - 1), valid.failure());
    assertThatThrownBy(
            () ->
                cluster.worker.uploadFinding(
                    campaignId, Samples.createUpload("shape", 1, uncommitted)))
        .hasMessageContaining("the proof is rejected");
    assertThatThrownBy(
            () ->
                cluster.worker.uploadFinding(
                    campaignId,
                    new FindingUpload(
                        new Fingerprint("s", List.of()), new byte[] {1, 2}, "host", "", null)))
        .isInstanceOf(ApiException.class);
    assertThat(cluster.admin.listFindings(campaignId)).isEmpty();

    String id =
        cluster.worker.uploadFinding(
            campaignId, Samples.createUpload("shape", 1, Samples.createLostUpdate(3)));
    assertThatThrownBy(
            () -> cluster.worker.saveCheckpoint(id, new Checkpoint(0, uncommitted, null)))
        .hasMessageContaining("the proof is rejected");
    assertThatThrownBy(
            () -> cluster.reportResult(cluster.reduceFinding(), Samples.createShrunk(valid, 17)))
        .hasMessageContaining("9 hits in 10");
    assertThat(cluster.admin.listFindings(campaignId).get(0).state())
        .isEqualTo(FindingState.QUEUED);
  }

  @Test
  void targetFailureKeepsItsFirstLogAndSchedule() throws Exception {
    List<Step> steps = Samples.createLostUpdate(0).steps();
    for (int seed = 1; seed <= 2; seed++) {
      cluster.worker.uploadFinding(
          campaignId,
          Samples.createUpload(
              "hang",
              seed,
              new Counterexample(steps.subList(0, seed), new TargetFailure.Hang("no reply"))));
    }

    assertThat(cluster.admin.getReport(campaignId).targetFailures())
        .containsExactly(new TargetFailureSummary(0, "no reply", 2, 1, "host-1", "log"));
    assertThat(StepCodec.decodeSteps(cluster.admin.downloadTargetFailure(campaignId, 0)))
        .isEqualTo(steps.subList(0, 1));
    assertThat(cluster.leaseTask()).isInstanceOf(Task.Reduce.class);
  }

  @Test
  void historyThatNoReplicaHasIsRefusedWithoutRetries() throws Exception {
    FindingUpload upload = Samples.createUpload("shape", 99, Samples.createLostUpdate(7));
    String id = cluster.worker.uploadFinding(campaignId, upload);
    Files.writeString(
        root.resolve("r1/blobs/" + BlobHash.computeHash(upload.finding()).hex()), "corrupt");

    assertThatThrownBy(() -> cluster.worker.downloadFinding(id))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining("no replica has blob");
  }

  @Test
  void bundleIsStoredByHash(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("bundle"), "content");
    String hash = BlobHash.computeHash(Files.readAllBytes(file)).hex();
    assertThatThrownBy(() -> cluster.admin.uploadBundle("0".repeat(64), file))
        .hasMessageContaining("SHA-256");
    cluster.admin.uploadBundle(hash, file);
    cluster.admin.uploadBundle(hash, directory.resolve("is-not-read-again"));

    cluster.worker.downloadBundle(hash, directory.resolve("copy"));
    assertThat(directory.resolve("copy")).hasContent("content");
  }

  @Test
  void replayGoesToAnotherSlotAheadOfFuzzing() throws Exception {
    cluster.worker.uploadFinding(
        campaignId, Samples.createUpload("key", 1, Samples.createLostUpdate(3)));
    long ownerId = cluster.reduceFinding().taskId();
    String workerId = TestCluster.WORKER.id();
    List<ReplayBatch.Entry> added = List.of(new ReplayBatch.Entry(7, new byte[] {1}));

    ReplayBatchReply posted =
        cluster.worker.exchangeReplays(
            new ReplayBatch(workerId, ownerId, added, List.of(), List.of(), Duration.ZERO));
    Task.Replay replay = (Task.Replay) cluster.leaseTask();
    cluster.reportResult(replay, new TaskResult.ReplayOutput(new byte[] {2}));
    ReplayBatchReply polled =
        cluster.worker.exchangeReplays(
            new ReplayBatch(
                workerId, ownerId, List.of(), List.of(), List.of(7L), Duration.ofSeconds(30)));

    assertThat(posted.helperCount()).isEqualTo(3);
    assertThat(replay.content()).containsExactly(1);
    assertThat(polled.results().get(0).content()).containsExactly(2);
  }

  @Test
  void webhookWaitsForRetryAfter() throws Exception {
    List<Long> requestNanos = new CopyOnWriteArrayList<>();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          requestNanos.add(System.nanoTime());
          exchange.getResponseHeaders().add("Retry-After", "4");
          exchange.sendResponseHeaders(requestNanos.size() == 1 ? 429 : 204, -1);
          exchange.close();
        });
    receiver.start();
    try {
      cluster.admin.cancelCampaign(campaignId);
      String url = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/limited";
      cluster.publishCase(
          cluster.submitCampaign(Samples.createCampaign(Duration.ofHours(1), null, url)));

      await().atMost(Duration.ofMinutes(1)).until(() -> requestNanos.size() == 2);
      assertThat(Duration.ofNanos(requestNanos.get(1) - requestNanos.get(0)))
          .isGreaterThan(Duration.ofSeconds(4));
    } finally {
      receiver.stop(0);
    }
  }

  @Test
  void webhookIsRetriedUntilDelivered() throws Exception {
    List<String> bodies = new CopyOnWriteArrayList<>();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          exchange.sendResponseHeaders(bodies.size() == 1 ? 500 : 204, -1);
          exchange.close();
        });
    receiver.start();
    try {
      cluster.admin.cancelCampaign(campaignId);
      String url = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/hook";
      String id = cluster.submitCampaign(Samples.createCampaign(Duration.ofHours(1), null, url));
      assertThat(cluster.worker.getDefinition(id).campaign().webhook()).isNull();
      String caseId = cluster.publishCase(id);

      await().atMost(Duration.ofMinutes(1)).until(() -> bodies.size() == 2);
      assertThat(Json.MAPPER.readTree(bodies.get(1)).get("case_id").asText()).isEqualTo(caseId);
    } finally {
      receiver.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /v1/status, , 401",
    "GET, /metrics, , 401",
    "GET, /health/live, , 200",
    "GET, /health/ready, , 200",
    "GET, /v1/replica, , 401",
    "GET, /v1/status, READ, 200",
    "GET, /v1/status, WORKER, 403",
    "GET, /v1/campaigns/c1/definition, READ, 200",
    "GET, /v1/bundles/x/content, READ, 403",
    "GET, /v1/bundles/x/content, TRIAGE, 404",
    "GET, /v1/bundles/x/content, WORKER, 404",
    "GET, /v1/status, TRIAGE, 200",
    "GET, /v1/backup, TRIAGE, 403",
    "POST, /v1/campaigns, TRIAGE, 403",
    "POST, /v1/leases, TRIAGE, 403",
    "POST, /v1/groups/g1/edits, TRIAGE, 400",
    "POST, /v1/groups/g1/edits, READ, 403",
    "GET, /v1/status, SUBMIT, 200",
    "GET, /v1/bundles/x, SUBMIT, 404",
    "GET, /v1/bundles/x/index, SUBMIT, 404",
    "GET, /v1/bundles/x/index, READ, 403",
    "GET, /v1/bundles/x/content, SUBMIT, 403",
    "GET, /v1/bundles/x/chunks/0-1, SUBMIT, 403",
    "POST, /v1/bundles/x/peers, TRIAGE, 403",
    "GET, /v1/backup, SUBMIT, 403",
    "POST, /v1/members, SUBMIT, 403",
    "POST, /v1/groups/g1/edits, SUBMIT, 403",
    "POST, /v1/campaigns/c1/accept, SUBMIT, 403",
    "GET, /v1/backup, READ, 403",
    "POST, /v1/leases, READ, 403",
    "POST, /v1/campaigns, WORKER, 403",
    "POST, /v1/campaigns/c1/cancel, WORKER, 403",
    "POST, /v1/campaigns/c1/acknowledge, READ, 403",
    "POST, /v1/replica/cold-start, WORKER, 403",
    "DELETE, /v1/findings/x, WORKER, 403",
    "GET, /v1/campaigns/unknown/report, READ, 404",
    "GET, /v1/unknown, ADMIN, 404"
  })
  void tokenPermitsOnlyItsRole(String method, String path, Role role, int expectedStatus)
      throws Exception {
    assertThat(sendRequest(method, path, role, "").statusCode()).isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{",
        "{}",
        "{\"worker\": {\"id\": \"a\\ud83d\", \"host\": \"h\", \"slot_count\": 1}, \"tasks\": [], \"max_wait\": \"PT0S\"}",
        "{\"worker\": {\"id\": \"a\", \"host\": \"h\", \"slot_count\": 1}, \"tasks\": [null], \"max_wait\": \"PT0S\"}",
        "{\"worker\": {\"id\": \"a\", \"host\": \"h\", \"slot_count\": -1}, \"tasks\": [], \"max_wait\": \"PT0S\"}"
      })
  void malformedBodyIsRefused(String body) throws Exception {
    HttpResponse<String> response = sendRequest("POST", "/v1/heartbeats", Role.WORKER, body);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(Json.MAPPER.readValue(response.body(), ApiError.class).code())
        .isEqualTo(ErrorCode.INVALID);
  }

  @Test
  void oversizedBodyIsRefusedBeforeItIsRead() throws Exception {
    URI endpoint = getEndpoint();
    try (java.net.Socket socket = new java.net.Socket(endpoint.getHost(), endpoint.getPort())) {
      String head =
          "POST /v1/results HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n{";
      socket
          .getOutputStream()
          .write(
              head.formatted(readToken(Role.WORKER), ApiLimits.MAX_JSON_BYTES + 1).getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 413");
    }
  }

  @Test
  void metricsCountTheCampaignsResults() throws Exception {
    cluster.reportResult(cluster.leaseTask(), Samples.createSeedResult());

    assertThat(sendRequest("GET", "/metrics", Role.READ, "").body())
        .contains("isofarm_replica_leader 1.0")
        .contains("isofarm_worker_transactions_total{host=\"host-1\",worker=\"worker-1\"}")
        .contains("isofarm_http_requests_seconds_count{route=\"POST /v1/leases\",status=\"200\"}")
        .contains(
            "isofarm_campaign_transactions_total{campaign=\""
                + campaignId
                + "\",name=\"nightly\"} 10.0");
  }

  @Test
  void metricsShowTheQueueAndThenTheVerdict() throws Exception {
    String labels = "{campaign=\"" + campaignId + "\",name=\"nightly\"} ";
    assertThat(sendRequest("GET", "/metrics", Role.READ, "").body())
        .contains("isofarm_campaigns{state=\"queued\"} 1.0")
        .contains("isofarm_campaign_missing_slot_seconds" + labels)
        .contains("isofarm_campaign_failing_groups" + labels + "0.0")
        .doesNotContain("isofarm_campaign_exit_code" + labels);

    cluster.publishCase(campaignId);

    assertThat(sendRequest("GET", "/metrics", Role.READ, "").body())
        .contains("isofarm_campaign_failing_groups" + labels + "1.0")
        .contains("isofarm_campaign_exit_code" + labels + "1.0");
  }

  @Test
  void findingTimesRunFromSightingToPublication() throws Exception {
    Instant sightedAt = Instant.now().minus(Duration.ofHours(1));
    FindingUpload upload = Samples.createUpload("shape", 1, Samples.createLostUpdate(3));
    cluster.worker.uploadFinding(
        campaignId,
        new FindingUpload(upload.fingerprint(), upload.finding(), "host", "", sightedAt));
    assertThat(cluster.admin.listFindings(campaignId).get(0).times().publishedAt()).isNull();
    cluster.reportResult(
        cluster.reduceFinding(), Samples.createShrunk(Samples.createLostUpdate(0), 20));

    FindingTimes times = cluster.admin.listFindings(campaignId).get(0).times();
    assertThat(times.sightedAt()).isEqualTo(sightedAt);
    assertThat(times.acknowledgedAt())
        .isBetween(sightedAt.plus(Duration.ofHours(1)), times.publishedAt());
    assertThat(sendRequest("GET", "/metrics", Role.READ, "").body())
        .containsPattern(
            "isofarm_finding_acknowledgement_seconds\\{.*quantile=\"0.99\"} 3[67]\\d\\d\\.")
        .containsPattern(
            "isofarm_finding_publication_seconds\\{.*quantile=\"1.0\"} 3[67]\\d\\d\\.");
  }

  @Test
  void dashboardNeedsLoginWhoseCookieOpensNothingElse() throws Exception {
    String caseId = cluster.publishCase(campaignId);
    String page = "/dashboard/campaigns/" + campaignId + "/index.html";
    assertThat(sendRequest("GET", page, null, "").body())
        .contains("name=\"token\"")
        .doesNotContain(caseId);
    assertThat(sendRequest("POST", page, null, "token=" + readToken(Role.WORKER)).statusCode())
        .isEqualTo(401);

    HttpResponse<String> login = sendRequest("POST", page, null, "token=" + readToken(Role.READ));
    assertThat(login.headers().firstValue("Location")).contains(page);
    String cookie = login.headers().firstValue("Set-Cookie").orElseThrow().split(";", -1)[0];
    assertThat(cookie).doesNotContain(readToken(Role.READ));
    assertThat(sendWithCookie(page, cookie).body()).contains(caseId);
    assertThat(sendWithCookie(page.replace("index.html", ""), cookie).body()).contains(caseId);
    assertThat(sendWithCookie("/dashboard/", cookie).body()).contains("nightly");
    assertThat(sendWithCookie("/v1/status", cookie).statusCode()).isEqualTo(401);
  }

  @Test
  void readTokenGetsNoPasswordOfClientCommand() throws Exception {
    ObjectNode tree = Json.MAPPER.valueToTree(CAMPAIGN);
    tree.withObjectProperty("search")
        .putArray("client_command")
        .add("./client")
        .add("--password=hidden-1");
    String path =
        "/v1/campaigns/"
            + cluster.submitCampaign(Json.MAPPER.convertValue(tree, Campaign.class))
            + "/definition";

    assertThat(sendRequest("GET", path, Role.READ, "").body())
        .contains("./client")
        .doesNotContain("hidden-1");
    assertThat(sendRequest("GET", path, Role.WORKER, "").body()).contains("hidden-1");
  }

  @Test
  void readTokenGetsNoSecretThatAnEarlierVersionStoredInFinding() throws Exception {
    ObjectNode origin = Json.MAPPER.valueToTree(Samples.createOrigin(1));
    origin.withObjectProperty("target").putObject("env").put("LICENSE", "hidden-1");
    Finding finding =
        new Finding(Json.MAPPER.convertValue(origin, RunOrigin.class), Samples.createLostUpdate(2));
    FindingUpload upload =
        new FindingUpload(
            Samples.createUpload("shape", 1, finding.counterexample()).fingerprint(),
            FindingFormat.encodeFinding(finding),
            "host-1",
            "license hidden-1",
            null);
    String id = cluster.worker.uploadFinding(campaignId, upload);
    HttpRequest download =
        HttpRequest.newBuilder(getEndpoint().resolve("/v1/findings/" + id + "/history"))
            .header("Authorization", "Bearer " + readToken(Role.READ))
            .build();

    Finding downloaded =
        FindingFormat.decodeFinding(
            HTTP.send(download, HttpResponse.BodyHandlers.ofByteArray()).body());

    assertThat(downloaded.origin().target().env()).containsEntry("LICENSE", "{secret:LICENSE}");
    assertThat(downloaded.counterexample()).isEqualTo(finding.counterexample());
    assertThat(sendRequest("GET", "/v1/findings/" + id + "/retest", Role.READ, "").body())
        .contains("{secret:LICENSE}")
        .doesNotContain("hidden-1");
    assertThat(cluster.worker.downloadFinding(id)).isEqualTo(upload.finding());
  }

  private static HttpResponse<String> sendWithCookie(String path, String cookie) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(getEndpoint().resolve(path)).header("Cookie", cookie).build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString());
  }

  private static HttpResponse<String> sendRequest(
      String method, String path, Role role, String body) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(getEndpoint().resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (role != null) {
      request.header("Authorization", "Bearer " + readToken(role));
    }
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static URI getEndpoint() throws IOException {
    return cluster.directory.readConfig().listEndpoints().get(0);
  }

  private static String readToken(Role role) throws IOException {
    return ClusterDirectory.readToken(cluster.directory.getTokenFile(role));
  }

  @Test
  void lostBundleIsUploadedAgain(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("bundle"), "lost content");
    String hash = BlobHash.computeHash(Files.readAllBytes(file)).hex();
    cluster.admin.uploadBundle(hash, file);
    Files.delete(root.resolve("r1/blobs/" + hash));

    cluster.admin.uploadBundle(hash, file);

    cluster.worker.downloadBundle(hash, directory.resolve("copy"));
    assertThat(directory.resolve("copy")).hasContent("lost content");
  }

  @Test
  void bundleThatNoReachableReplicaHasIsUploadedAgain(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("bundle"), "lost content");
    String hash = BlobHash.computeHash(Files.readAllBytes(file)).hex();
    try (TestCluster group = new TestCluster(directory.resolve("group"), 3, false)) {
      group.awaitOpenReplicas();
      group.stopReplica("r3");
      group.admin.uploadBundle(hash, file);
      Files.delete(directory.resolve("group/r1/blobs/" + hash));
      Files.delete(directory.resolve("group/r2/blobs/" + hash));

      assertTimeoutPreemptively(Duration.ofSeconds(60), () -> group.admin.uploadBundle(hash, file));

      group.worker.downloadBundle(hash, directory.resolve("copy"));
      assertThat(directory.resolve("copy")).hasContent("lost content");
    }
  }

  /** A body that ends with its connection looks complete after an abort. */
  @Test
  void backupIsChunkedOnAConnectionThatCloses() throws Exception {
    int port = cluster.directory.readConfig().members().get(0).apiPort();
    String token = ClusterDirectory.readToken(cluster.directory.getTokenFile(Role.ADMIN));
    String request =
        "GET /v1/backup?allow_missing_blobs=true HTTP/1.1\r\nHost: 127.0.0.1:%d\r\nAuthorization: Bearer %s\r\nConnection: close\r\n\r\n";
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket
          .getOutputStream()
          .write(request.formatted(port, token).getBytes(StandardCharsets.UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
          .contains("Transfer-Encoding: chunked")
          .endsWith("\r\n0\r\n\r\n");
    }
  }
}
