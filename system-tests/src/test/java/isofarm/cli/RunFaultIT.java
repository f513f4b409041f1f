package isofarm.cli;

import static isofarm.cli.IsofarmProcess.writeStandinCampaign;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import isofarm.api.CoordinatorClient;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.SeedLedgerReport;
import isofarm.api.status.ReplicaSummary;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import isofarm.history.format.FindingFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults of the processes of {@code isofarm run}, with the default 60 s lease timeout. */
class RunFaultIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  @TempDir Path directory;
  private IsofarmProcess run;
  private CoordinatorClient client;

  private void startCampaign(String standinArguments, String duration) throws Exception {
    Path campaign =
        writeStandinCampaign(
            directory, "--engine snapshot " + standinArguments, "snapshot-isolation");
    run = IsofarmProcess.startCampaign(directory, campaign, duration, 2, 1);
    client = new ClusterDirectory(run.awaitConfigDirectory()).openClient(Role.ADMIN);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () ->
                client.getReport("test").summary().totals().seedCount() > 0
                    || !listFindings().isEmpty());
  }

  @AfterEach
  void stopRun() throws Exception {
    // After SIGKILL, the replicas would still be writing while the directory is deleted.
    try (IsofarmProcess stopped = run) {
      stopped.getHandle().destroy();
      stopped.waitForExit();
    }
  }

  private List<FindingSummary> listFindings() throws InterruptedException {
    return client.listFindings(client.getReport("test").summary().id());
  }

  /** Signals the child whose data directory is {@code name}, if it is running. */
  private void signalChild(String signal, String name) throws Exception {
    for (ProcessHandle child : run.getHandle().children().toList()) {
      if (child.info().commandLine().orElse("").contains("/cluster/" + name + " ")) {
        assertThat(
                new ProcessBuilder("sh", "-c", "kill -" + signal + " " + child.pid())
                    .start()
                    .waitFor())
            .isZero();
      }
    }
  }

  @Test
  void losesNoFindingAndNoSeedWhenLeaderAndWorkerAreKilled() throws Exception {
    startCampaign("--bug lost-update,read-skew", "1h");
    List<FindingSummary> acknowledged =
        await().atMost(TIMEOUT).until(this::listFindings, findings -> !findings.isEmpty());
    String campaignId = acknowledged.get(0).campaignId();
    long issuedCount = client.getSeeds(campaignId).counts().issued();
    signalChild(
        "KILL",
        client.getStatus().replicas().stream()
            .filter(replica -> replica.state() == ReplicaSummary.State.LEADER)
            .findFirst()
            .orElseThrow()
            .id());
    signalChild("KILL", "w1");

    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () -> {
              SeedLedgerReport.SeedRange first = client.getSeeds(campaignId).ranges().get(0);
              assertThat(first.state()).isEqualTo(SeedLedgerReport.SeedState.COMPLETED);
              assertThat(first.count()).isGreaterThan(issuedCount + 2);
            });
    assertThat(listFindings())
        .extracting(FindingSummary::historyHash)
        .containsAll(acknowledged.stream().map(FindingSummary::historyHash).toList());
    for (FindingSummary finding : acknowledged) {
      assertThat(FindingFormat.decodeFinding(client.downloadFinding(finding.id())).origin().seed())
          .isEqualTo(finding.seed());
    }
    CampaignSummary summary = client.getReport(campaignId).summary();
    assertThat(summary.totals().seedCount() - summary.totals().offlineSeedCount())
        .isEqualTo(summary.seeds().completed());
  }

  @Test
  void keepsFuzzingThroughCoordinatorOutage() throws Exception {
    startCampaign("--bug lost-update --start-delay 200ms", "1h");
    await().atMost(TIMEOUT).until(() -> client.getReport("test").summary().elapsedSeconds() > 10);
    for (String replica : List.of("r1", "r2", "r3")) {
      signalChild("STOP", replica);
    }
    Path spool = directory.resolve("out/cluster/w1/spool");
    // Earlier files may only be waiting for another worker's upload.
    List<Path> earlierFiles = listSpoolFiles(spool);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> listSpoolFiles(spool).stream().filter(not(earlierFiles::contains)).count() >= 2);
    Thread.sleep(10_000);
    // The spooled findings can be those of a leased run, which a slot finishes before its own.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(spool.resolveSibling("spool-results")).isNotEmptyDirectory());
    for (String replica : List.of("r1", "r2", "r3")) {
      signalChild("CONT", replica);
    }

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              assertThat(client.getReport("test").summary().totals().offlineSeedCount())
                  .isPositive();
              assertThat(spool).isEmptyDirectory();
            });
    CampaignSummary summary = client.getReport("test").summary();
    assertThat(summary.seeds().failed()).isZero();
    assertThat(summary.totals().seedCount() - summary.totals().offlineSeedCount())
        .isEqualTo(summary.seeds().completed());
  }

  private static List<Path> listSpoolFiles(Path spool) throws IOException {
    try (Stream<Path> paths = Files.list(spool)) {
      return paths.filter(path -> path.toString().endsWith(".finding")).toList();
    }
  }
}
