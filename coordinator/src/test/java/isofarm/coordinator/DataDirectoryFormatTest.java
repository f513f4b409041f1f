package isofarm.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Submission;
import isofarm.api.finding.Checkpoint;
import isofarm.api.report.CampaignReport;
import isofarm.api.work.Task;
import isofarm.base.InvalidInputException;
import isofarm.history.format.FindingFormat;
import isofarm.replication.BlobHash;
import isofarm.replication.ReplicaTuning;
import isofarm.replication.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a checked-in data directory with a snapshot, later log entries and blobs. Until format 1 is
 * released, {@code -Disofarm.regenerate=true} rewrites it; afterwards a failure needs a new format.
 */
class DataDirectoryFormatTest {
  private static final Path FIXTURE = Path.of("src/test/data/format-1");
  private static final long SNAPSHOT_INTERVAL = 16;
  private static final int SEED_COUNT = 6;

  @TempDir Path root;

  @BeforeAll
  static void regenerateIfRequested(@TempDir Path scratch) throws Exception {
    if (!Boolean.getBoolean("isofarm.regenerate")) {
      return;
    }
    ReplicaTuning tuning =
        new ReplicaTuning(
            Duration.ofMillis(800), SNAPSHOT_INTERVAL, Duration.ofHours(1), Duration.ofHours(1), 0);
    try (TestCluster cluster = new TestCluster(scratch, 1, false, tuning)) {
      writeHistory(cluster, Files.writeString(scratch.resolve("bundle"), "build"));
    }
    if (Files.exists(FIXTURE)) {
      try (Stream<Path> paths = Files.walk(FIXTURE)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
    copyTree(scratch.resolve("r1"), FIXTURE);
    // The lock file of Ratis names the process and its host.
    Files.delete(FIXTURE.resolve("raft/" + DataDirectory.GROUP_UUID + "/in_use.lock"));
  }

  @Test
  void checkedInDirectoryOpensWithAllItsContent() throws Exception {
    copyTree(FIXTURE, root.resolve("r1"));
    try (TestCluster cluster = new TestCluster(root, 1, false)) {
      CampaignReport report = cluster.admin.getReport("nightly");
      assertThat(report.summary().seeds().completed()).isEqualTo(SEED_COUNT);
      assertThat(report.groups().get(0).note()).isEqualTo("ticket 42");

      String caseId = report.cases().get(0).id();
      assertThat(cluster.admin.getCase(caseId).counterexample().steps())
          .isEqualTo(Samples.createLostUpdate(0).steps());
      assertThat(
              FindingFormat.decodeFinding(cluster.admin.downloadFinding(caseId))
                  .counterexample()
                  .steps())
          .isEqualTo(Samples.createLostUpdate(20).steps());
      assertThat(cluster.admin.getBestSchedule(report.pending().get(0).id()).steps())
          .isEqualTo(Samples.createLostUpdate(2).steps());
      cluster.admin.downloadBundle(report.summary().bundleHash(), root.resolve("bundle"));
      assertThat(root.resolve("bundle")).hasContent("build");

      cluster.submitCampaign(Samples.createCampaign(Duration.ofHours(1)));
      assertThat(((Task.Retest) cluster.leaseTask()).caseId()).isEqualTo(caseId);
    }
  }

  @Test
  void unknownFormatIsRefused() throws Exception {
    Path data = root.resolve("r1");
    copyTree(FIXTURE, data);
    Files.move(data.resolve("replica-format-1"), data.resolve("replica-format-2"));

    assertThatThrownBy(() -> new TestCluster(root, 1, false))
        .isInstanceOf(InvalidInputException.class)
        .hasMessage("data directory " + data + " has format 2; this version reads format 1");
  }

  private static void writeHistory(TestCluster cluster, Path bundle) throws Exception {
    String hash = BlobHash.computeHash(Files.readAllBytes(bundle)).hex();
    cluster.admin.uploadBundle(hash, bundle);
    String campaignId =
        cluster.admin.submitCampaign(
            new Submission(
                "key", Samples.createCampaign(Duration.ofHours(1)), 1, hash, false, false));
    cluster.publishCase(campaignId);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      cluster.reportResult(cluster.leaseTask(), Samples.createSeedResult(null));
    }
    String pendingId =
        cluster.worker.uploadFinding(
            campaignId, Samples.createUpload("other", 2, Samples.createLostUpdate(9)));
    cluster.worker.saveCheckpoint(pendingId, new Checkpoint(0, Samples.createLostUpdate(2), null));
    cluster.admin.editGroup("g1", new GroupEdit.Annotate("ticket 42"));
    cluster.admin.cancelCampaign(campaignId);
  }

  private static void copyTree(Path source, Path target) throws IOException {
    Files.createDirectories(target.getParent());
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
