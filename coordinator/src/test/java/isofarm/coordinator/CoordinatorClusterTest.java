package isofarm.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import isofarm.api.ApiException;
import isofarm.api.CoordinatorClient;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.campaign.CampaignState;
import isofarm.api.finding.FindingUpload;
import isofarm.api.status.Member;
import isofarm.api.status.ReplicaSummary;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.config.Campaign;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.ClusterInitializer;
import isofarm.coordinator.setup.GrowthRecord;
import isofarm.coordinator.setup.Role;
import isofarm.coordinator.state.SessionIds;
import isofarm.history.finding.Case;
import isofarm.history.finding.Label;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Several real replicas. */
class CoordinatorClusterTest {
  private static final Campaign CAMPAIGN = Samples.createCampaign(Duration.ofHours(1));

  @TempDir Path root;

  @Test
  void findingAndLeaseSurviveTheLeaderWhichIsThenReplaced() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, true)) {
      cluster.awaitOpenReplicas();
      String campaignId = cluster.submitCampaign(CAMPAIGN);
      Task task = cluster.leaseTask();
      FindingUpload upload = Samples.createUpload("shape", 1, Samples.createLostUpdate(100));
      String findingId = cluster.worker.uploadFinding(campaignId, upload);
      String deadId = cluster.findLeaderId();
      cluster.stopReplica(deadId);

      assertThat(cluster.worker.downloadFinding(findingId)).isEqualTo(upload.finding());
      assertThat(cluster.reportResult(task, Samples.createSeedResult()))
          .isEqualTo(ResultStatus.RECORDED);
      assertThat(cluster.admin.getStatus().replicas())
          .filteredOn(replica -> replica.id().equals(deadId))
          .extracting(ReplicaSummary::state)
          .containsExactly(ReplicaSummary.State.UNREACHABLE);

      replaceReplica(cluster, deadId, "r4");
      assertThat(cluster.admin.getStatus().replicas())
          .extracting(ReplicaSummary::id)
          .hasSize(3)
          .contains("r4")
          .doesNotContain(deadId);
      cluster.stopReplica(cluster.findLeaderId());
      assertThat(cluster.worker.downloadFinding(findingId)).isEqualTo(upload.finding());
    }
  }

  @Test
  void refusalOfAnUploadKeepsTheConnectionOpen() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, false)) {
      cluster.awaitOpenReplicas();
      Member follower =
          cluster
              .directory
              .readConfig()
              .getMember(cluster.findLeaderId().equals("r1") ? "r2" : "r1");
      String token = ClusterDirectory.readToken(cluster.directory.getTokenFile(Role.WORKER));
      int bodyLength = 900_000;
      String requests =
          "POST /v1/campaigns/c1/findings HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(token, bodyLength, " ".repeat(bodyLength))
              + "GET /health/live HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";

      try (Socket socket = new Socket(follower.host(), follower.apiPort())) {
        socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
        assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .containsSubsequence("not-leader", "HTTP/1.1 200");
      }
    }
  }

  @Test
  void coldStartWithoutOneReplicaNeedsTheOverride() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, false)) {
      cluster.awaitOpenReplicas();
      String caseId = cluster.publishCase(cluster.submitCampaign(CAMPAIGN));
      List.of("r1", "r2", "r3").forEach(cluster::stopReplica);
      cluster.startReplica("r1");
      cluster.startReplica("r2");

      assertThatThrownBy(
              () -> cluster.admin.withRetryTimeout(Duration.ofSeconds(3)).getCase(caseId))
          .isInstanceOf(CoordinatorUnavailableException.class)
          .hasMessageContaining("r1 is closed");
      cluster.admin.forceColdStart();
      assertThat(cluster.admin.getCase(caseId).label()).isEqualTo(Label.CONFIRMED);
    }
  }

  @Test
  void onlyOpenSurvivorServesIncompleteReportWithoutQuorum() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, false)) {
      cluster.awaitOpenReplicas();
      String campaignId = cluster.submitCampaign(CAMPAIGN);
      String caseId = cluster.publishCase(campaignId);
      String survivorId = cluster.findLeaderId();
      Stream.of("r1", "r2", "r3")
          .filter(id -> !id.equals(survivorId))
          .forEach(cluster::stopReplica);
      CoordinatorClient client = cluster.admin.withRetryTimeout(Duration.ofSeconds(1));

      CoordinatorClient reader = client.findStaleReader().orElseThrow();
      assertThat(reader.getReport(campaignId).summary().state())
          .isEqualTo(CampaignState.INCOMPLETE);
      assertThat(reader.getCase(caseId).label()).isEqualTo(Label.CONFIRMED);

      cluster.stopReplica(survivorId);
      cluster.startReplica(survivorId);
      assertThat(client.findStaleReader()).isEmpty();
      assertThatThrownBy(() -> reader.getReport(campaignId)).hasMessageContaining("is closed");
    }
  }

  @Test
  void backupRestoresIntoNewClusterOnly() throws Exception {
    Path backup = root.resolve("backup.zip");
    Case expected;
    try (TestCluster source = new TestCluster(root.resolve("source"), 1, false)) {
      expected = source.admin.getCase(source.publishCase(source.submitCampaign(CAMPAIGN)));
      source.admin.downloadBackup(backup);
    }
    try (TestCluster target = new TestCluster(root.resolve("target"), 1, false)) {
      Path truncated =
          Files.write(
              root.resolve("truncated.zip"),
              Arrays.copyOf(Files.readAllBytes(backup), (int) Files.size(backup) / 2));
      assertThatThrownBy(() -> target.admin.restoreBackup(truncated))
          .isInstanceOf(ApiException.class);
      target.admin.restoreBackup(backup);

      assertThat(target.admin.getCase(expected.id())).isEqualTo(expected);
      assertThat(target.leaseTask()).isNotNull();
      assertThatThrownBy(() -> target.admin.restoreBackup(backup))
          .hasMessageContaining("no campaign");
    }
  }

  private static void replaceReplica(TestCluster cluster, String deadId, String newId)
      throws Exception {
    List<Member> members = new ArrayList<>(cluster.directory.readConfig().members());
    members.removeIf(member -> member.id().equals(deadId));
    Member free = ClusterInitializer.allocateLoopbackMembers(1).get(0);
    members.add(new Member(newId, free.host(), free.apiPort(), free.peerPort()));
    ClusterInitializer.initializeDirectory(
        cluster.directory.path(), ClusterConfig.forMembers(members, true));
    cluster.startReplica(newId);
    cluster.admin.changeMembers(members);
    cluster.awaitOpenReplicas();
  }

  @Test
  void restoreEndsTheDashboardSessionsThatBeganBeforeIt() throws Exception {
    Path backup = root.resolve("backup.zip");
    String sessionId = SessionIds.createId(Instant.now());
    try (TestCluster source = new TestCluster(root.resolve("source"), 1, false)) {
      source.admin.downloadBackup(backup);
      assertThat(source.admin.hasSessionEnded(sessionId)).isFalse();
      source.admin.endSession(sessionId);
    }
    try (TestCluster target = new TestCluster(root.resolve("target"), 1, false)) {
      target.admin.restoreBackup(backup);

      assertThat(target.admin.hasSessionEnded(sessionId)).isTrue();
      assertThat(target.admin.hasSessionEnded(UUID.randomUUID().toString())).isTrue();
      assertThat(target.admin.hasSessionEnded(SessionIds.createId(Instant.now()))).isFalse();
    }
  }

  @Test
  void grownReplicaWithAnEmptyDiskAndItsFirstConfigurationStaysClosed() throws Exception {
    assertGrownReplicaStaysClosed(/* keepsGrowthRecord= */ true);
  }

  /** The replica reads the same files as at its first start, when it must open. */
  @Test
  @ExpectedToFail(value = "record-14", withExceptions = AssertionError.class)
  void grownReplicaWhoseWholeConfigurationIsRolledBackStaysClosed() throws Exception {
    assertGrownReplicaStaysClosed(/* keepsGrowthRecord= */ false);
  }

  private void assertGrownReplicaStaysClosed(boolean keepsGrowthRecord) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, true)) {
      ClusterConfig firstConfig = cluster.directory.readConfig();
      replaceReplica(cluster, "none", "r2");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> new GrowthRecord(cluster.directory, firstConfig).getPeers().size() == 2);
      cluster.stopReplica("r1");
      cluster.stopReplica("r2");
      ClusterInitializer.initializeDirectory(cluster.directory.path(), firstConfig);
      Files.move(root.resolve("r1"), root.resolve("lost-disk"));
      if (!keepsGrowthRecord) {
        Files.delete(cluster.directory.path().resolve("members.json"));
      }

      cluster.startReplica("r1");

      ReplicaSummary replica =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(
                  () -> cluster.admin.probeReplicas().get(0),
                  each ->
                      each.state() == ReplicaSummary.State.LEADER
                          || String.valueOf(each.waitingFor()).contains("no reply from r2"));
      assertThat(replica.waitingFor()).contains("no reply from r2");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workerRevealsTheOldDiskOfASingleReplica(boolean isRolledBack, @TempDir Path directory)
      throws Exception {
    try (TestCluster single = new TestCluster(directory, 1, false)) {
      String id = single.submitCampaign(Samples.createCampaign(Duration.ofHours(1), null, null));
      single.stopReplica("r1");
      FileUtils.copyDirectory(directory.resolve("r1").toFile(), directory.resolve("old").toFile());
      single.startReplica("r1");
      for (int count = 0; count < 20; count++) {
        single.reportResult(single.leaseTask(), Samples.createSeedResult());
      }
      single.stopReplica("r1");
      if (isRolledBack) {
        Files.move(directory.resolve("r1"), directory.resolve("lost"));
        Files.move(directory.resolve("old"), directory.resolve("r1"));
      }
      single.startReplica("r1");

      single.leaseTask();

      assertThat(single.admin.getReport(id).summary().restoreCount())
          .isEqualTo(isRolledBack ? 1 : 0);
    }
  }
}
