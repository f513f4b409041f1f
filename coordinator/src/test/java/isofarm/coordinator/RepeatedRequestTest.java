package isofarm.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.CoordinatorClient;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Submission;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.WorkerIdentity;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that repeat an earlier one, or only seem to. */
class RepeatedRequestTest {
  private static final Campaign CAMPAIGN = Samples.createCampaign(Duration.ofHours(1));

  @TempDir Path root;

  @Test
  void usedIdempotencyKeyRefusesAnotherNameOrDuration() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, false)) {
      String id = cluster.admin.submitCampaign(createSubmission(CAMPAIGN));
      Campaign renamed =
          Campaign.forTarget("other", Samples.TARGET, CAMPAIGN.isolation(), Samples.MODEL)
              .withDuration(CAMPAIGN.duration());

      for (Campaign other : List.of(renamed, CAMPAIGN.withDuration(Duration.ofHours(8)))) {
        assertThatThrownBy(() -> cluster.admin.submitCampaign(createSubmission(other)))
            .hasMessageContaining("belongs to campaign " + id);
      }
      assertThat(cluster.admin.submitCampaign(createSubmission(CAMPAIGN))).isEqualTo(id);
    }
  }

  @Test
  void usedIdempotencyKeyAcceptsADurationThatFollowsFromTheDeadline() throws Exception {
    Path file = root.resolve("nightly.yaml");
    try (TestCluster cluster = new TestCluster(root, 1, false)) {
      Files.writeString(
          file,
          "target: {command: [server, '{port}']}\nisolation: serializable\ndeadline: "
              + Instant.now().plus(Duration.ofHours(8)).truncatedTo(ChronoUnit.SECONDS));
      String id = cluster.admin.submitCampaign(createSubmission(CampaignFile.readCampaign(file)));
      Campaign repeated = CampaignFile.readCampaign(file);

      assertThat(cluster.admin.submitCampaign(createSubmission(repeated))).isEqualTo(id);
      assertThatThrownBy(
              () ->
                  cluster.admin.submitCampaign(
                      createSubmission(repeated.withDuration(Duration.ofHours(1)))))
          .hasMessageContaining("belongs to campaign " + id);
    }
  }

  @Test
  void repeatedDeletionSucceeds() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, false)) {
      String campaignId = cluster.submitCampaign(CAMPAIGN);
      String id =
          cluster.admin.uploadFinding(
              campaignId, Samples.createUpload("key", 1, Samples.createLostUpdate(0)));

      cluster.admin.deleteFinding(id);
      cluster.admin.deleteFinding(id);

      assertThat(cluster.admin.listFindings(campaignId)).isEmpty();
      assertThatThrownBy(() -> cluster.admin.deleteFinding("c1-0"))
          .hasMessageContaining("unknown finding");
    }
  }

  @Test
  void restartedWorkerWithAWrongClockHasOneVote() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, false)) {
      String id =
          cluster.submitCampaign(
              Samples.createCampaign(Duration.ofHours(1), Instant.now().plusSeconds(7200), null));
      URI endpoint = cluster.admin.probeReplicas().get(0).endpoint();
      String token = ClusterDirectory.readToken(cluster.directory.getTokenFile(Role.ADMIN));
      HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
      cluster.leaseTask();

      // A leader collects clocks for 3 s before it checks deadlines.
      for (int start = 0;
          start < 10 || cluster.admin.getReport(id).summary().elapsedSeconds() < 5;
          start++) {
        Heartbeat heartbeat =
            new Heartbeat(
                new WorkerIdentity("start-" + start, "skewed", 1), List.of(), 0, 0, Duration.ZERO);
        HttpRequest request =
            HttpRequest.newBuilder(endpoint.resolve("/v1/heartbeats"))
                .header("Authorization", "Bearer " + token)
                .header(
                    CoordinatorClient.TIME_HEADER,
                    Long.toString(Instant.now().plus(Duration.ofHours(9)).toEpochMilli()))
                .POST(
                    HttpRequest.BodyPublishers.ofByteArray(
                        Json.MAPPER.writeValueAsBytes(heartbeat)))
                .build();
        assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .isEqualTo(200);
        assertThat(cluster.admin.getReport(id).summary().state()).isEqualTo(CampaignState.FUZZING);
        Thread.sleep(100);
      }
    }
  }

  private static Submission createSubmission(Campaign campaign) {
    return new Submission("job", campaign, 1, null, false, false);
  }
}
