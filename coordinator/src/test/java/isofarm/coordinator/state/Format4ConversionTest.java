package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.LogEntry;
import isofarm.verdict.Waiver;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Converts the backup of testdata/format-4, whose campaigns testdata/README.md describes. */
class Format4ConversionTest {
  private byte[] snapshot;

  Format4ConversionTest() throws IOException {
    try (ZipFile backup = new ZipFile("../testdata/format-4/snapshot/backup.zip")) {
      snapshot = backup.getInputStream(backup.getEntry("state.json")).readAllBytes();
    }
  }

  @Test
  void eachMutingWaivesTheBuildOnWhichItWasSet() throws IOException {
    // The muting of g2 had ended with its return in c4. That of g10 is inherited.
    assertThat(listWaivers(Waiver.Kind.MUTED))
        .containsExactlyInAnyOrder("g1@c3", "g8@c8", "g10@c10");
  }

  /** g1 was muted in c3. An entry of format 5 keeps the effect that it had in its release. */
  @ParameterizedTest
  @CsvSource({"5,false", "6,true"})
  void mutingOutlastsTheDeletionOfItsFindings(int entryFormat, boolean isMuted) throws IOException {
    StateMachine machine = readMachine(snapshot);
    for (String id : StateMachine.parseSnapshot(snapshot).findings.keySet()) {
      if (id.matches("c[123]-.*")) {
        machine.applyEntry(
            new LogEntry(4, Instant.EPOCH, 0, new Command.DeleteFinding(id, true, List.of())));
      }
    }
    machine.applyEntry(
        new LogEntry(entryFormat, Instant.EPOCH, 0, new Command.SetEndpoints(Map.of())));
    snapshot = writeSnapshot(machine);

    assertThat(listWaivers(Waiver.Kind.MUTED).contains("g1@c4")).isEqualTo(isMuted);
  }

  @Test
  void mutingWithoutABundleBecomesANote() throws IOException {
    assertThat(StateMachine.parseSnapshot(snapshot).getGroup("g5").note)
        .isEqualTo("ticket 43\n" + Format4Waivers.UNSTORED_MUTING_NOTE);
  }

  @Test
  void baselineOfEachNamesLastCampaignIsAccepted() throws IOException {
    assertThat(listWaivers(Waiver.Kind.ACCEPTED)).containsExactlyInAnyOrder("c5", "c8", "c10");
  }

  /** c4 has added a bug. Only the builds of c1 and c4 are still stored. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectedBuildDoesNotReplaceAnExpiredBaseline(boolean wasCompared) throws IOException {
    JsonNode root = Json.MAPPER.readTree(snapshot);
    JsonNode campaigns = root.at("/state/campaigns");
    ((ObjectNode) root.at("/state/bundles"))
        .retain(
            campaigns.at("/0/header/submission/bundle_hash").asText(),
            campaigns.at("/3/header/submission/bundle_hash").asText());
    if (!wasCompared) {
      ((ObjectNode) campaigns.get(3)).putNull("baseline_id");
    }
    snapshot = Json.MAPPER.writeValueAsBytes(root);

    assertThat(listWaivers(Waiver.Kind.ACCEPTED)).containsExactly("c1");
  }

  @Test
  void lastVerdictOfEachNameIsReported() throws IOException {
    assertThat(listWaivers(Waiver.Kind.REPORTED))
        .containsExactlyInAnyOrder("c5", "c6", "c7", "c9", "c11");
  }

  @Test
  void replicasConvertAlikeWhateverTheyReadOrStoreBefore() throws IOException {
    StateMachine direct = readMachine(snapshot);
    StateMachine reader = readMachine(snapshot);
    reader.readState(view -> view.getReports().getReport("c5"));
    StateMachine restarted = readMachine(writeSnapshot(reader));
    for (StateMachine machine : List.of(direct, reader, restarted)) {
      machine.applyEntry(
          new LogEntry(LogEntry.FORMAT, Instant.EPOCH, 0, new Command.SetEndpoints(Map.of())));
    }

    byte[] converted = writeSnapshot(direct);
    assertThat(writeSnapshot(reader)).isEqualTo(converted);
    assertThat(writeSnapshot(restarted)).isEqualTo(converted);
    assertThat(StateMachine.encodeSnapshot(StateMachine.parseSnapshot(converted)))
        .isEqualTo(converted);
  }

  private List<String> listWaivers(Waiver.Kind kind) throws IOException {
    return StateMachine.parseSnapshot(snapshot).waivers.stream()
        .filter(waiver -> waiver.kind() == kind)
        .map(
            waiver ->
                (waiver.groupId() == null ? "" : waiver.groupId() + "@") + waiver.campaignId())
        .toList();
  }

  private static StateMachine readMachine(byte[] content) throws IOException {
    StateMachine machine = new StateMachine();
    machine.readSnapshot(new ByteArrayInputStream(content));
    return machine;
  }

  private static byte[] writeSnapshot(StateMachine machine) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    machine.writeSnapshot(output);
    return output.toByteArray();
  }
}
