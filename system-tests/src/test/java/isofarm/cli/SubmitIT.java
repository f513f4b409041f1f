package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import isofarm.api.CoordinatorClient;
import isofarm.api.TrafficLog;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Submission;
import isofarm.api.finding.FindingUpload;
import isofarm.api.status.Member;
import isofarm.base.Json;
import isofarm.cli.campaign.BundleUpload;
import isofarm.cli.campaign.CampaignFollower;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.coordinator.Coordinator;
import isofarm.coordinator.CoordinatorSettings;
import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.ClusterInitializer;
import isofarm.coordinator.setup.Role;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.replication.ReplicaTuning;
import isofarm.report.table.ReplayCommand;
import isofarm.target.bundle.BundlePacker;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.ZipFile;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which campaign {@code submit} joins and follows. The clusters have no workers. */
@Timeout(300)
class SubmitIT {
  @TempDir Path root;
  private final List<Coordinator> coordinators = new ArrayList<>();
  private Path campaignFile;
  private ClusterDirectory cluster;
  private CoordinatorClient client;

  @BeforeEach
  void startCluster() throws IOException {
    campaignFile =
        Files.writeString(
            root.resolve("campaign.yaml"),
            "target: {command: [server, '{port}']}\nisolation: serializable\n");
    cluster =
        ClusterInitializer.initializeDirectory(
            root.resolve("config"),
            ClusterConfig.forMembers(ClusterInitializer.allocateLoopbackMembers(1), false));
    client = cluster.openClient(Role.ADMIN).withRetryTimeout(Duration.ofMinutes(2));
    startEmptyReplica();
  }

  @AfterEach
  void stopReplica() {
    coordinators.remove(0).close();
  }

  @Test
  void submissionWithoutABundleJoinsNoRunningCampaign() throws Exception {
    client.listCampaigns();
    for (String expectedId : List.of("c1", "c2")) {
      assertThat(
              IsofarmProcess.runIsofarm(root, "submit", campaignFile, "--config", cluster.path())
                  .stdout())
          .isEqualToIgnoringWhitespace(expectedId);
    }
  }

  @Test
  void submissionJoinsOnlyAnEqualCampaignOfItsTokenThatCanPass() throws Exception {
    ClusterInitializer.writeHostDirectories(cluster);
    client.listCampaigns();
    writeLargeBuild();
    Path admin = cluster.path();

    assertThat(submitFile(admin.resolve("submit"))).isEqualTo("c1");
    assertThat(submitFile(admin.resolve("submit"))).isEqualTo("c1");
    assertThat(submitFile(admin)).isEqualTo("c2");
    assertThat(submitFile(admin, "--priority=2")).isEqualTo("c3");
    Files.writeString(
        campaignFile, "duration: 10m\ndeadline: 2100-01-01T00:00:00Z\n", StandardOpenOption.APPEND);
    assertThat(submitFile(admin)).isEqualTo("c4");
    assertThat(submitFile(admin)).isEqualTo("c4");

    Path backup = root.resolve("backup.zip");
    client.downloadBackup(backup);
    stopReplica();
    startEmptyReplica();
    client.restoreBackup(backup);
    assertThat(submitFile(admin)).isEqualTo("c5");
  }

  @Test
  void replayAsksBeforeItStartsACommandOfTheSubmitToken() throws Exception {
    ClusterInitializer.writeHostDirectories(cluster);
    client.listCampaigns();
    String findingId = uploadCrash(submitFile(cluster.path().resolve("submit")), 1);

    assertThat(
            IsofarmProcess.runIsofarm(root, "replay", findingId, "--config", cluster.path())
                .stderr())
        .contains("the stored command was not started");
  }

  private String submitFile(Path config, String... options) throws Exception {
    List<Object> arguments = new ArrayList<>(List.of("submit", campaignFile, "--config", config));
    arguments.addAll(List.of(options));
    return IsofarmProcess.runIsofarm(root, arguments.toArray()).stdout().strip();
  }

  @Test
  void nameAndPriorityOverrideTheFile() throws Exception {
    client.listCampaigns();

    IsofarmProcess.runIsofarm(
        root,
        "submit",
        campaignFile,
        "--config",
        cluster.path(),
        "--name",
        "pull-7",
        "--priority",
        "3");

    assertThat(client.getDefinition("pull-7").campaign().priority()).isEqualTo(3);
    assertThat(
            IsofarmProcess.runIsofarm(
                    root, "submit", campaignFile, "--config", cluster.path(), "--priority", "0")
                .stderr())
        .contains("expected a priority from 1 to 1000000, got '0'");
    assertThat(client.listCampaigns()).hasSize(1);
  }

  @Test
  void submitTokenActsOnlyOnItsOwnCampaignsAndNames() throws Exception {
    ClusterInitializer.writeHostDirectories(cluster);
    Path config = cluster.path().resolve("submit");
    String adminId = submitCampaign("night");
    writeLargeBuild();
    assertThat(IsofarmProcess.runIsofarm(root, "submit", campaignFile, "--config", config).stderr())
        .contains("belongs to the admin token");
    Files.writeString(campaignFile, "name: pull-1\n", StandardOpenOption.APPEND);

    String id =
        IsofarmProcess.runIsofarm(root, "submit", campaignFile, "--config", config)
            .stdout()
            .strip();
    IsofarmProcess.runIsofarm(root, "cancel", id, "--config", config);

    assertThat(client.getReport(id).summary().state()).isEqualTo(CampaignState.CANCELLED);
    CoordinatorClient submitter = new ClusterDirectory(config).openClient(Role.SUBMIT);
    submitter.acknowledgeVerdict(id);
    assertThatThrownBy(() -> submitter.cancelCampaign(adminId)).hasMessageContaining("admin token");
    assertThatThrownBy(() -> submitter.awaitVerdict(adminId)).hasMessageContaining("admin token");
    assertThatThrownBy(() -> submitter.acknowledgeVerdict(adminId))
        .hasMessageContaining("admin token");
    cluster.openClient(Role.SUBMIT).cancelCampaign(adminId);
  }

  @Test
  @ExpectedToFail(value = "submit-reads-worker-token", withExceptions = AssertionError.class)
  void targetOfTheSubmitTokenCannotReadTheWorkerToken() throws Exception {
    ClusterInitializer.writeHostDirectories(cluster);
    Path workerConfig = cluster.path().resolve("worker");
    Path copy = root.resolve("copy");
    Files.writeString(
        Files.createDirectories(root.resolve("build")).resolve("start.sh"),
        "cat %s/worker.token > %s".formatted(workerConfig, copy));
    Files.writeString(
        campaignFile,
        "target: {command: [sh, start.sh, '{port}'], bundle: build}\nisolation: serializable\nexecution: native\n");

    IsofarmProcess worker =
        IsofarmProcess.startIsofarm(
            root,
            "worker",
            "--config",
            workerConfig,
            "--data",
            root.resolve("worker"),
            "--slots",
            1);
    try (worker) {
      IsofarmProcess.runIsofarm(
          root,
          "submit",
          campaignFile,
          "--config",
          cluster.path().resolve("submit"),
          "--wait",
          "--out",
          root.resolve("out"));
    }

    assertThat(Files.size(copy)).isZero();
  }

  private Campaign writeLargeBuild() throws IOException {
    byte[] content = new byte[6 << 20];
    new Random(1).nextBytes(content);
    Files.write(Files.createDirectories(root.resolve("build")).resolve("server"), content);
    return CampaignFile.readCampaign(
        Files.writeString(
            campaignFile,
            "target: {command: [./server, '{port}'], bundle: build}\nisolation: serializable\n"));
  }

  @Test
  void archiveOfTheProjectIsUploadedWithoutTheCampaignFile() throws Exception {
    Campaign campaign = writeLargeBuild();
    String expectedHash = BundleUpload.uploadBundle(client, campaign.target()).hash();
    Files.writeString(
        campaignFile, Files.readString(campaignFile).replace("build}", "build.tar.zst}"));
    Files.copy(campaignFile, root.resolve("build/nightly.yaml"));
    BundlePacker.packDirectory(root.resolve("build"), root.resolve("build.tar.zst"), path -> false);

    assertThat(
            BundleUpload.uploadBundle(
                    client, CampaignFile.readCampaign(campaignFile).target(), campaignFile)
                .hash())
        .isEqualTo(expectedHash);
  }

  @Test
  void similarBuildIsUploadedAsADelta() throws Exception {
    Campaign campaign = writeLargeBuild();
    String firstHash = BundleUpload.uploadBundle(client, campaign.target()).hash();
    client.submitCampaign(new Submission("first", campaign, 1, firstHash, false, false));
    Files.writeString(root.resolve("build/added"), "shifts every later byte");

    String hash;
    try (TrafficLog log = TrafficLog.openLog(root.resolve("traffic"))) {
      hash = BundleUpload.uploadBundle(client.withTrafficLog(log), campaign.target()).hash();
    }

    assertThat(Files.readAllLines(root.resolve("traffic")))
        .filteredOn(line -> line.contains("PUT "))
        .singleElement()
        .asString()
        .contains("?base=" + firstHash);
    client.downloadBundle(hash, root.resolve("copy"));
    assertThat(BundlePacker.hashArchive(root.resolve("copy")))
        .isEqualTo(hash)
        .isNotEqualTo(firstHash);
  }

  @Test
  void unchangedBuildKeepsTheHashOfItsSingleFrameArchive() throws Exception {
    Campaign campaign = writeLargeBuild();
    Path archive = root.resolve("format-4.tar.zst");
    BundlePacker.packDirectory(root.resolve("build"), root.resolve("framed"), path -> false);
    try (InputStream tar = new ZstdInputStream(Files.newInputStream(root.resolve("framed")));
        OutputStream frame = new ZstdOutputStream(Files.newOutputStream(archive))) {
      // The earlier packer wrote one tar record at a time.
      IOUtils.copy(tar, frame, 512);
    }
    String hash = BundlePacker.hashArchive(archive);
    client.uploadBundle(hash, archive);
    client.submitCampaign(new Submission("first", campaign, 1, hash, false, false));

    assertThat(BundleUpload.uploadBundle(client, campaign.target()).hash()).isEqualTo(hash);
  }

  @Test
  void waitingClientThatJoinsACampaignMakesItAwaited() throws Exception {
    client.listCampaigns();
    IsofarmProcess.runIsofarm(
        root,
        "submit",
        campaignFile,
        "--config",
        cluster.path(),
        "--key",
        "job",
        "--fail-on",
        "new");
    IsofarmProcess waiting =
        IsofarmProcess.startIsofarm(
            root,
            "submit",
            campaignFile,
            "--config",
            cluster.path(),
            "--key",
            "job",
            "--wait",
            "--out",
            "out");
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> Files.exists(root.resolve("out/report.json")));
    } finally {
      waiting.getHandle().destroyForcibly();
      waiting.waitForExit();
    }

    Path backup = root.resolve("backup.zip");
    client.downloadBackup(backup);
    try (ZipFile archive = new ZipFile(backup.toFile())) {
      JsonNode state = Json.MAPPER.readTree(archive.getInputStream(archive.getEntry("state.json")));
      assertThat(state.at("/state/campaigns/0/has_waiting_client").asBoolean()).isTrue();
    }
    assertThat(client.getReport("c1").summary().failOn()).containsExactly(FailOn.NEW);
  }

  @Test
  void followerDoesNotTakeTheReportOfACampaignThatReusesItsId() throws Exception {
    String id = submitCampaign("lost");
    Path reportFile = root.resolve("out/report.json");
    AtomicBoolean isReplaced = new AtomicBoolean();

    int exitCode =
        followCampaign(
            client,
            id,
            () -> {
              if (Files.exists(reportFile) && !isReplaced.getAndSet(true)) {
                stopReplica();
                startEmptyReplica();
                client.cancelCampaign(submitCampaign("other"));
              }
            });

    assertThat(exitCode).isEqualTo(3);
    assertThat(reportFile).content().contains("incomplete").doesNotContain("cancelled");
  }

  @Test
  void reportIsIncompleteIfARestoreRetractsItsFailure() throws Exception {
    assertIncompleteAfterRestore(false);
  }

  @Test
  void reportIsIncompleteIfAMutedFindingOffsetsTheRetractedOne() throws Exception {
    assertIncompleteAfterRestore(true);
  }

  private void assertIncompleteAfterRestore(boolean addsMutedFinding) throws Exception {
    String id = submitCampaign("key");
    Path backup = root.resolve("backup.zip");
    client.downloadBackup(backup);
    uploadCrash(id, 1);
    Path reportFile = root.resolve("out/report.json");
    Path output = reportFile.getParent();
    AtomicBoolean isRestored = new AtomicBoolean();
    // The follower sends no request during the restore, so it sees no outage.
    CampaignFollower follower =
        new CampaignFollower(
            client,
            () -> {
              if (Files.exists(reportFile) && !isRestored.getAndSet(true)) {
                stopReplica();
                startEmptyReplica();
                client.restoreBackup(backup);
                if (addsMutedFinding) {
                  uploadCrash(id, 2);
                  client.editGroup(
                      client.getReport(id).groups().get(0).id(), new GroupEdit.Mute(true));
                }
                client.cancelCampaign(id);
              }
            });

    int exitCode =
        follower.followCampaign(
            id,
            output,
            new ReplayCommand("isofarm", output, campaignFile, true),
            List.of(FailOn.ANY));

    assertThat(exitCode).isEqualTo(3);
    assertThat(reportFile).content().contains("incomplete").doesNotContain("cancelled");
    assertThat(follower.findDeliveredId()).isEmpty();
  }

  @Test
  void deletionThatLeavesTheFailureDoesNotMakeTheReportIncomplete() throws Exception {
    String id = submitCampaign("key");
    uploadCrash(id, 1);
    String findingId = uploadCrash(id, 2);
    Path output = root.resolve("out");
    AtomicInteger pollCount = new AtomicInteger();
    CampaignFollower.Supervisor operator =
        () -> {
          int pollNumber =
              Files.exists(output.resolve("report.json")) ? pollCount.incrementAndGet() : 0;
          if (pollNumber == 1) {
            client.deleteFinding(findingId);
          } else if (pollNumber == 2) {
            client.editGroup(client.getReport(id).groups().get(0).id(), new GroupEdit.Mute(true));
            client.cancelCampaign(id);
          }
        };

    new CampaignFollower(client, operator)
        .followCampaign(
            id,
            output,
            new ReplayCommand("isofarm", output, campaignFile, true),
            List.of(FailOn.ANY));

    assertThat(output.resolve("report.json"))
        .content()
        .contains("cancelled")
        .doesNotContain("incomplete");
  }

  private String uploadCrash(String id, long seed) throws IOException, InterruptedException {
    RunOrigin origin =
        RunOrigin.forCampaign(
            CampaignFile.readCampaign(campaignFile), seed, Json.MAPPER.createObjectNode(), "build");
    Counterexample crash =
        new Counterexample(
            List.of(new Step(1, new Request(Verb.BEGIN, "serializable", ""), Reply.OK, 0)),
            new TargetFailure.Crash("exit 1"));
    return client.uploadFinding(
        id,
        new FindingUpload(
            new Fingerprint("crash", List.of()),
            FindingFormat.encodeFinding(new Finding(origin, crash)),
            "host",
            "",
            null));
  }

  @Test
  void followerOutlastsTheDeletionOfAListedFinding() throws Exception {
    String id = submitCampaign("key");
    String findingId = uploadCrash(id, 1);
    client.cancelCampaign(id);
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", exchange -> forwardAfterDeletion(exchange, findingId));
    proxy.start();
    try {
      CoordinatorClient proxied =
          new CoordinatorClient(
              List.of(URI.create("http://127.0.0.1:" + proxy.getAddress().getPort())),
              ClusterDirectory.readToken(cluster.getTokenFile(Role.READ)),
              null);

      assertThat(followCampaign(proxied, id, () -> {})).isEqualTo(3);
      assertThat(client.listFindings(id)).isEmpty();
    } finally {
      proxy.stop(0);
    }
  }

  /**
   * Forwards a request to the replica. If it names {@code findingId}, that finding is deleted
   * first.
   */
  private void forwardAfterDeletion(HttpExchange exchange, String findingId) throws IOException {
    try (exchange) {
      if (exchange.getRequestURI().getPath().contains(findingId)) {
        client.deleteFinding(findingId);
      }
      HttpRequest request =
          HttpRequest.newBuilder(
                  cluster.readConfig().listEndpoints().get(0).resolve(exchange.getRequestURI()))
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()))
              .header("Authorization", exchange.getRequestHeaders().getFirst("Authorization"))
              .version(HttpClient.Version.HTTP_1_1)
              .build();
      HttpResponse<byte[]> response =
          HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofByteArray());
      exchange.sendResponseHeaders(response.statusCode(), response.body().length);
      exchange.getResponseBody().write(response.body());
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }

  private int followCampaign(
      CoordinatorClient source, String id, CampaignFollower.Supervisor supervisor)
      throws IOException, InterruptedException {
    Path output = root.resolve("out");
    return new CampaignFollower(source, supervisor)
        .followCampaign(
            id, output, new ReplayCommand("isofarm", output, campaignFile, true), List.of());
  }

  private String submitCampaign(String key) throws IOException, InterruptedException {
    // Only a stored build can be muted.
    Path archive = root.resolve("bundle.tar.zst");
    BundlePacker.packDirectory(
        Files.createDirectories(root.resolve("build")), archive, path -> false);
    String hash = BundlePacker.hashArchive(archive);
    client.uploadBundle(hash, archive);
    return client.submitCampaign(
        new Submission(key, CampaignFile.readCampaign(campaignFile), 1, hash, false, false));
  }

  private void startEmptyReplica() throws IOException {
    Member member = cluster.readConfig().members().get(0);
    coordinators.add(
        Coordinator.startCoordinator(
            new CoordinatorSettings(
                cluster,
                member.id(),
                Files.createTempDirectory(root, "replica"),
                new InetSocketAddress(member.host(), member.apiPort()),
                new InetSocketAddress(member.host(), member.peerPort()),
                Timeouts.DEFAULT,
                ReplicaTuning.DEFAULT)));
  }
}
