package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import isofarm.api.CoordinatorClient;
import isofarm.api.report.CaseSummary;
import isofarm.api.status.Member;
import isofarm.coordinator.Coordinator;
import isofarm.coordinator.CoordinatorSettings;
import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.ClusterInitializer;
import isofarm.coordinator.setup.Role;
import isofarm.replication.ReplicaTuning;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Without {@code bundle}, the verdict is about the submitted files, whatever a worker finds. */
class SubmittedBuildIT {
  private static final String BUG = "--bug lost-update";

  @TempDir Path root;
  private ClusterDirectory cluster;
  private Coordinator coordinator;
  private CoordinatorClient client;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        ClusterInitializer.initializeDirectory(
            root.resolve("config"),
            ClusterConfig.forMembers(ClusterInitializer.allocateLoopbackMembers(1), false));
    Member member = cluster.readConfig().members().get(0);
    coordinator =
        Coordinator.startCoordinator(
            new CoordinatorSettings(
                cluster,
                member.id(),
                Files.createDirectory(root.resolve("replica")),
                new InetSocketAddress(member.host(), member.apiPort()),
                new InetSocketAddress(member.host(), member.peerPort()),
                Timeouts.DEFAULT,
                ReplicaTuning.DEFAULT));
    client = cluster.openClient(Role.ADMIN).withRetryTimeout(Duration.ofMinutes(2));
    client.listCampaigns();
  }

  @AfterEach
  void stopCluster() {
    coordinator.close();
  }

  @ParameterizedTest
  @CsvSource({BUG + ", '', 1", "'', " + BUG + ", 0"})
  void workerWithOtherFilesTestsTheStoredBuild(
      String submittedOptions, String workerOptions, int expectedExitCode) throws Exception {
    submitBuild(submittedOptions, 3);
    writeOptions(workerOptions);

    try (IsofarmProcess unused = startWorker()) {
      assertExitCode(expectedExitCode);
    }
    for (CaseSummary stored : client.getReport("c1").cases().stream().limit(1).toList()) {
      assertThat(
              IsofarmProcess.runIsofarm(root, "replay", stored.id(), "--config", cluster.path())
                  .exitCode())
          .isOne();
    }
  }

  @Test
  void bugOfFilesThatArriveDuringTheCampaignIsNotReported() throws Exception {
    submitBuild("", 8);

    try (IsofarmProcess unused = startWorker()) {
      await()
          .atMost(Duration.ofMinutes(5))
          .until(() -> client.getReport("c1").summary().seeds().completed() > 0);
      writeOptions(BUG);

      assertExitCode(0);
    }
  }

  private void submitBuild(String options, int seedCount) throws Exception {
    Path project = Files.createDirectory(root.resolve("project"));
    Files.writeString(
        project.resolve("start.sh"),
        "exec '%s' standin --engine snapshot --port $1 $(cat options)\n"
            .formatted(IsofarmProcess.LAUNCHER));
    writeOptions(options);
    Files.writeString(
        project.resolve("night.yaml"),
        """
        target: {command: [sh, start.sh, "{port}"]}
        isolation: snapshot-isolation
        execution: native
        race_share: 0
        operations: 2000
        seeds: %d
        """
            .formatted(seedCount));
    IsofarmProcess.Result result =
        IsofarmProcess.runIsofarm(project, "submit", "night.yaml", "--config", cluster.path());
    assertThat(client.getDefinition("c1").bundleHash()).as(result.stderr()).isNotNull();
  }

  private void writeOptions(String options) throws IOException {
    Files.writeString(root.resolve("project/options"), options);
  }

  private IsofarmProcess startWorker() throws IOException {
    return IsofarmProcess.startIsofarm(
        root, "worker", "--config", cluster.path(), "--data", root.resolve("worker"), "--slots", 1);
  }

  private void assertExitCode(int expected) throws Exception {
    IsofarmProcess.Result result =
        IsofarmProcess.runIsofarm(root, "submit", "--attach", "c1", "--config", cluster.path());
    assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isEqualTo(expected);
  }
}
