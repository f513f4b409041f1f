package isofarm.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.CoordinatorClient;
import isofarm.api.campaign.Submission;
import isofarm.api.status.Member;
import isofarm.coordinator.http.ApiServer;
import isofarm.coordinator.http.Authenticator;
import isofarm.coordinator.leader.RollbackDetector;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.ClusterInitializer;
import isofarm.coordinator.setup.Role;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeposedLeaderTest {
  @Test
  void replyAfterTheEndOfATermDoesNotIndicateARollback(@TempDir Path root) {
    InMemoryCoordinator coordinator = new InMemoryCoordinator(root);
    String campaignId =
        coordinator.submitCampaign(
            new Submission(
                "key", Samples.createCampaign(Duration.ofHours(1)), 1, null, false, false));
    RollbackDetector deposed = coordinator.getServices().state().getRollbacks();
    coordinator.changeLeader();
    coordinator.advanceTime(Duration.ofSeconds(10));

    coordinator.getServices().state().getRollbacks().checkMark(deposed.createMark());

    assertThat(coordinator.getReport(campaignId).summary().restoreCount()).isZero();
  }

  @Test
  void unknownCampaignIsNotReportedFromAnEndedTerm(@TempDir Path root) throws Exception {
    List<Member> members = ClusterInitializer.allocateLoopbackMembers(1);
    ClusterDirectory directory =
        ClusterInitializer.initializeDirectory(
            root.resolve("config"), ClusterConfig.forMembers(members, false));
    InMemoryCoordinator coordinator = new InMemoryCoordinator(root);
    CoordinatorClient client = directory.openClient(Role.WORKER).withRetryTimeout(Duration.ZERO);
    coordinator.peerClient = client;
    coordinator.changeLeader();
    ApiServer server =
        ApiServer.startServer(
            coordinator.getServices(),
            Authenticator.loadTokens(directory),
            new InetSocketAddress(members.get(0).host(), members.get(0).apiPort()),
            null);
    try (server) {
      assertThatThrownBy(() -> client.getDefinition("c1")).hasMessageContaining("unknown campaign");

      coordinator.changeLeaderAtReadBarrier();

      // The Java client would follow the reply's leader hint.
      HttpRequest request =
          HttpRequest.newBuilder(
                  directory
                      .readConfig()
                      .listEndpoints()
                      .get(0)
                      .resolve("/v1/campaigns/c1/definition"))
              .header(
                  "Authorization",
                  "Bearer " + ClusterDirectory.readToken(directory.getTokenFile(Role.WORKER)))
              .version(HttpClient.Version.HTTP_1_1)
              .build();
      assertThat(
              HttpClient.newHttpClient()
                  .send(request, HttpResponse.BodyHandlers.discarding())
                  .statusCode())
          .isEqualTo(503);
    }
  }
}
