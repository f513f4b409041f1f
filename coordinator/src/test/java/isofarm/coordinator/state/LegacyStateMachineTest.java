package isofarm.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdInputStream;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.GroupSummary;
import isofarm.base.DurableFiles;
import isofarm.base.Json;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.LogEntry;
import isofarm.replication.BlobHash;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays random logs of the release. The last line of each file is its final snapshot. */
class LegacyStateMachineTest {
  private static final Path LOGS =
      Path.of(System.getProperty("isofarm.releasedLogs", "../testdata/format-1/random-logs"));
  private static final int SNAPSHOT_INTERVAL = 500;

  static List<Path> listLogs() throws IOException {
    return DurableFiles.listDirectory(LOGS);
  }

  @ParameterizedTest
  @MethodSource("listLogs")
  void logGivesTheStateOfTheReleaseAndMigratesWhole(Path file) throws IOException {
    List<byte[]> lines = readLines(file);
    byte[] snapshot = lines.get(lines.size() - 1);
    StateMachine restored = new StateMachine();
    restored.readSnapshot(new ByteArrayInputStream(snapshot));

    StateMachine replayed = new StateMachine();
    for (int index = 0; index < lines.size() - 1; index++) {
      replayed.applyCommand(lines.get(index));
      if (index % SNAPSHOT_INTERVAL == 0) {
        replayed.readSnapshot(new ByteArrayInputStream(writeSnapshot(replayed)));
      }
    }
    Set<BlobHash> blobs = replayed.listReferencedBlobs();

    assertThat(migrateState(replayed)).isEqualTo(migrateState(restored));
    assertThat(replayed.listReferencedBlobs()).isEqualTo(blobs);
    for (JsonNode campaign : Json.MAPPER.readTree(snapshot).at("/state/campaigns")) {
      String id = "c" + (campaign.at("/header/index").asInt() + 1);
      assertReport(replayed.readState(view -> view.getReports().getReport(id)), campaign);
    }
  }

  private static void assertReport(CampaignReport report, JsonNode expected) {
    assertThat(report.summary().findingCount()).isEqualTo(expected.get("finding_ids").size());
    assertThat(report.summary().seeds().issued())
        .isEqualTo(expected.at("/seeds/issued_count").asLong());
    assertThat(report.summary().seeds().leased()).isZero();
    assertThat(report.groups())
        .flatExtracting(GroupSummary::caseIds)
        .containsExactlyInAnyOrderElementsOf(
            expected.get("case_ids").valueStream().map(JsonNode::asText).toList());
    // The report also lists the cases that are known to fail on the build without a retest.
    assertThat(report.groups())
        .flatExtracting(GroupSummary::retests)
        .extracting(retest -> retest.retestedCase().id())
        .containsAll(
            expected
                .get("retests")
                .propertyStream()
                .filter(
                    retest ->
                        report.summary().state().hasEnded()
                            || retest.getValue().hasNonNull("result"))
                .map(Map.Entry::getKey)
                .toList());
  }

  private static JsonNode migrateState(StateMachine machine) throws IOException {
    machine.applyEntry(
        new LogEntry(LogEntry.FORMAT, Instant.EPOCH, 0, new Command.SetEndpoints(Map.of())));
    return Json.MAPPER.readTree(writeSnapshot(machine));
  }

  private static byte[] writeSnapshot(StateMachine machine) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    machine.writeSnapshot(output);
    return output.toByteArray();
  }

  private static List<byte[]> readLines(Path file) throws IOException {
    try (InputStream input = new ZstdInputStream(Files.newInputStream(file))) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .map(line -> line.getBytes(UTF_8))
          .toList();
    }
  }
}
