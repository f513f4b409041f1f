package isofarm.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import isofarm.api.campaign.Submission;
import isofarm.api.status.Member;
import isofarm.api.work.Exchange;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.ReplayBatch;
import isofarm.api.work.Task;
import isofarm.api.work.WorkerIdentity;
import isofarm.base.Json;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import isofarm.replication.BlobHash;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that stall, large inputs, and failures in the middle of a reply. */
class HttpRobustnessTest {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path root;
  private final List<Socket> sockets = new ArrayList<>();
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(root, 1, false);
    cluster.admin.listCampaigns();
  }

  @AfterEach
  void stopCluster() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 200_000})
  void unfinishedFormsWithoutATokenHoldNoThread(int contentLength) throws Exception {
    for (int index = 0; index < 300; index++) {
      openSocket(
          "POST /dashboard/ HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\nt"
              .formatted(contentLength));
    }

    for (String path : List.of("/health/live", "/v1/campaigns", "/dashboard/")) {
      assertThat(sendRequest(createRequest(path).header("Authorization", readAuthorization())))
          .isEqualTo(200);
    }
  }

  @Test
  void clientWithoutATokenThatStopsReadingHoldsNoThread() throws Exception {
    openSocket("GET /dashboard/ HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(1000));
    AtomicReference<List<String>> previousCounts = new AtomicReference<>(List.of());

    await()
        .pollInterval(Duration.ofSeconds(1))
        .atMost(TIMEOUT)
        .until(
            () -> {
              List<String> replyCounts =
                  HTTP.send(
                          createRequest("/metrics")
                              .header("Authorization", readAuthorization())
                              .build(),
                          HttpResponse.BodyHandlers.ofString())
                      .body()
                      .lines()
                      .filter(line -> line.contains("status=\"401\""))
                      .toList();
              return replyCounts.equals(previousCounts.getAndSet(replyCounts))
                  && !replyCounts.isEmpty();
            });

    await()
        .atMost(Duration.ofSeconds(30))
        .until(
            () ->
                Thread.getAllStackTraces().values().stream()
                    .flatMap(Arrays::stream)
                    .noneMatch(frame -> frame.getClassName().endsWith(".HttpOutput")));
  }

  @Test
  void workersThatStopReadingLargeRepliesDelayNoOtherExchange() throws Exception {
    String campaignId =
        cluster.admin.submitCampaign(
            new Submission(
                "key", Samples.createCampaign(Duration.ofHours(1)), 1, null, false, false));
    cluster.worker.uploadFinding(
        campaignId, Samples.createUpload("key", 1, Samples.createLostUpdate(3)));
    long ownerId = cluster.reduceFinding().taskId();
    byte[] content = new byte[4 << 20];
    new Random(1).nextBytes(content);
    cluster.worker.exchangeReplays(
        new ReplayBatch(
            TestCluster.WORKER.id(),
            ownerId,
            List.of(new ReplayBatch.Entry(1, content)),
            List.of(),
            List.of(),
            Duration.ZERO));
    Exchange exchange =
        new Exchange(
            TestCluster.WORKER, List.of(), List.of(new Exchange.SlotRequest(1, "r", true)));
    String body = Json.MAPPER.writeValueAsString(exchange);

    for (int index = 0; index < Runtime.getRuntime().availableProcessors() + 2; index++) {
      openSocket(
          "POST /v1/exchanges HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(readAuthorization(), body.length(), body));
      sockets.get(index).setSoTimeout((int) TIMEOUT.toMillis());
      assertThat(sockets.get(index).getInputStream().readNBytes(12)).asString().endsWith("200");
    }

    Task task = cluster.worker.exchangeTasks(exchange).grants().get(0).task();
    assertThat(Arrays.equals(((Task.Replay) task).content(), content)).isTrue();
  }

  @Test
  void headHasTheStatusOfGet() throws Exception {
    for (String path : List.of("/health/ready", "/v1/status", "/dashboard/")) {
      assertThat(
              sendRequest(createRequest(path).method("HEAD", HttpRequest.BodyPublishers.noBody())))
          .as(path)
          .isEqualTo(sendRequest(createRequest(path)));
    }
  }

  @Test
  void stopSendsNoHtmlToLongPolls() throws Exception {
    int pollCount = 40;
    for (int index = 0; index < pollCount; index++) {
      String body =
          Json.MAPPER.writeValueAsString(
              new LeaseRequest(
                  new WorkerIdentity("w" + index, "host", 1), 0, "1", null, Duration.ofSeconds(5)));
      openSocket(
          "POST /v1/leases HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(readAuthorization(), body.length(), body));
    }
    for (int index = 0; index < pollCount; index++) {
      cluster.admin.listCampaigns();
    }

    cluster.stopReplica("r1");

    for (Socket socket : sockets) {
      InputStream input = socket.getInputStream();
      assertThat(new String(input.readNBytes(input.available()), UTF_8)).doesNotContain("<html");
    }
  }

  @Test
  void backupWithALostBlobIsNoCompleteHttpReply() throws Exception {
    List<BlobHash> hashes = new ArrayList<>();
    for (int seed = 0; seed < 2; seed++) {
      byte[] content = new byte[200_000];
      new Random(seed).nextBytes(content);
      hashes.add(BlobHash.computeHash(content));
      sendRequest(
          createRequest("/v1/bundles/" + hashes.get(seed))
              .header("Authorization", readAuthorization())
              .PUT(HttpRequest.BodyPublishers.ofByteArray(content)));
    }

    for (BlobHash hash : hashes) {
      Path blob = root.resolve("r1/blobs/" + hash);
      Path moved = Files.move(blob, root.resolve("moved"));
      int status =
          HTTP.sendAsync(
                  createRequest("/v1/backup").header("Authorization", readAuthorization()).build(),
                  HttpResponse.BodyHandlers.discarding())
              .handle((response, failure) -> failure == null ? response.statusCode() : 0)
              .join();
      assertThat(status).isIn(0, 503);
      Files.move(moved, blob);
    }
  }

  /** A missing {@code muted} must not be read as false, which withdraws the muting. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{\"type\": \"mute\"}|400",
        "{\"type\": \"mute\", \"muted\": null}|400",
        "{\"type\": \"mute\", \"muted\": false}|404"
      })
  void muteEditNeedsItsValue(String body, int expectedStatus) throws Exception {
    HttpRequest.Builder request =
        createRequest("/v1/groups/g1/edits")
            .header("Authorization", readAuthorization())
            .POST(HttpRequest.BodyPublishers.ofString(body));

    assertThat(sendRequest(request)).isEqualTo(expectedStatus);
  }

  private String readAuthorization() throws IOException {
    return "Bearer " + ClusterDirectory.readToken(cluster.directory.getTokenFile(Role.ADMIN));
  }

  private HttpRequest.Builder createRequest(String path) throws IOException {
    return HttpRequest.newBuilder(
            cluster.directory.readConfig().listEndpoints().get(0).resolve(path))
        .timeout(TIMEOUT);
  }

  private static int sendRequest(HttpRequest.Builder request) throws Exception {
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private void openSocket(String request) throws IOException {
    Member member = cluster.directory.readConfig().getMember("r1");
    Socket socket = new Socket(member.host(), member.apiPort());
    sockets.add(socket);
    socket.getOutputStream().write(request.getBytes(UTF_8));
  }
}
