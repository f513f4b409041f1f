package isofarm.replication.server;

import static isofarm.replication.fixture.LocalGroup.TUNING;
import static isofarm.replication.fixture.LocalGroup.awaitCondition;
import static isofarm.replication.fixture.LocalGroup.retryUntilAcknowledged;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.replication.BlobHash;
import isofarm.replication.Peer;
import isofarm.replication.Replica;
import isofarm.replication.ReplicationException;
import isofarm.replication.fixture.GroupFiles;
import isofarm.replication.fixture.LocalGroup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  @TempDir Path root;

  enum DiskFault {
    OLD_DISK,
    EMPTY_DISK,
    CORRUPT_LOG,
    CORRUPT_SNAPSHOT,
    CORRUPT_VOTE_FILE,
    CORRUPT_BLOB
  }

  @ParameterizedTest
  @EnumSource(DiskFault.class)
  void replicaHasAllEntriesAndBlobsWhenItOpens(DiskFault fault) throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      GroupFiles files = group.getFiles();
      String id = group.listFollowerIds().get(0);
      group.stopReplica(id);
      files.backUpDisk(id);
      byte[] content = "history".getBytes(UTF_8);
      BlobHash hash = group.commitBlob(content);
      group.startAll();
      List<String> entries = group.commitEntries("entry", 70);
      awaitCondition().until(() -> group.listEntries(id).containsAll(entries));
      group.stopReplica(id);

      switch (fault) {
        case OLD_DISK -> files.restoreDisk(id);
        case EMPTY_DISK -> files.eraseDisk(id);
        case CORRUPT_LOG ->
            GroupFiles.corruptFile(files.findFiles(id, "log_inprogress").get(0), 20);
        case CORRUPT_SNAPSHOT -> GroupFiles.corruptFile(files.findFiles(id, "snapshot").get(0), 20);
        case CORRUPT_VOTE_FILE -> Files.write(files.findFiles(id, "raft-meta").get(0), new byte[9]);
        case CORRUPT_BLOB -> GroupFiles.corruptFile(files.getBlobFile(id, hash), 3);
      }
      group.startAll();

      assertThat(group.listEntries(id)).containsSubsequence(entries);
      assertThat(files.getBlobFile(id, hash)).hasBinaryContent(content);
    }
  }

  @Test
  void leaderReplacesItsCorruptSnapshotAndSendsItInSeveralChunks() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      List<String> entries = group.commitEntries("x".repeat(60_000), 220);
      group.stopReplica("c");
      group.getFiles().eraseDisk("c");
      for (String id : List.of("a", "b")) {
        awaitCondition().until(() -> group.listEntries(id).containsAll(entries));
        awaitCondition().until(() -> group.getFiles().findFiles(id, "log_0-").isEmpty());
        for (Path snapshot : group.getFiles().findFiles(id, "snapshot")) {
          GroupFiles.corruptFile(snapshot, 1000);
        }
      }

      group.startAll();

      assertThat(group.listEntries("c").containsAll(entries)).isTrue();
    }
  }

  @Test
  void candidateThatCannotWriteItsVoteRestarts() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      group.commitEntry("entry");
      List<String> followerIds = group.listFollowerIds();
      List<Path> obstacles = new ArrayList<>();
      for (String id : followerIds) {
        Path voteFile = group.getFiles().findFiles(id, "raft-meta").get(0);
        obstacles.add(Files.createDirectory(voteFile.resolveSibling("raft-meta.tmp")));
      }
      group.stopReplica(
          GroupFiles.createIds(3).stream()
              .filter(id -> !followerIds.contains(id))
              .findAny()
              .orElseThrow());

      awaitCondition()
          .until(
              () ->
                  followerIds.stream().anyMatch(id -> !group.getReplica(id).getStatus().isOpen()));
      for (Path obstacle : obstacles) {
        Files.deleteIfExists(obstacle);
      }
      group.startAll();

      assertThat(group.readLedger()).contains("entry");
    }
  }

  /** Without the gate, the two replicas that lack the entry would elect a leader and erase it. */
  @Test
  void rolledBackReplicaDoesNotFormAMajorityWithALaggingOne() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      group.stopReplica("b");
      group.getFiles().backUpDisk("b");
      group.startAll();
      group.stopReplica("c");
      group.commitEntry("only on a and b");
      group.stopAll();
      group.getFiles().restoreDisk("b");

      Replica rolledBack = group.startReplica("b");
      Replica lagging = group.startReplica("c");
      group.awaitClosed("b", "no reply from a");
      awaitCondition()
          .during(TUNING.electionTimeout().multipliedBy(5))
          .until(() -> rolledBack.getStatus().leaderId() == null && !lagging.getStatus().isOpen());
      assertThatThrownBy(() -> rolledBack.submitReadBarrier().join())
          .hasCauseInstanceOf(ReplicationException.Unavailable.class);

      group.startAll();
      assertThat(group.readLedger()).contains("only on a and b");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void wholeGroupRestartWithAnErasedMinorityLosesNothing(int size) throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, size, TUNING)) {
      List<String> entries = group.commitEntries("entry", 60);
      BlobHash hash = group.commitBlob("history".getBytes(UTF_8));
      group.stopAll();
      for (String id : GroupFiles.createIds(size / 2)) {
        group.getFiles().eraseDisk(id);
      }
      group.startAll();

      assertThat(group.readLedger()).containsSubsequence(entries);
      assertThat(group.getFiles().getBlobFile("a", hash)).hasContent("history");
    }
  }

  @Test
  void restartedReplicaRejoinsWhileAnotherIsLost() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      group.stopReplica("c");

      for (String id : List.of("a", "b", "a")) {
        group.commitEntry("before the restart of " + id);
        group.stopReplica(id);
        group.startReplica(id);
        group.awaitOpen(id);

        assertThat(group.readLedger()).contains("before the restart of " + id);
      }
    }
  }

  enum LostProof {
    OLD_DISK,
    /** As after a crash. */
    NO_STOP_RECORD,
    OLD_LOG_WITH_CURRENT_RECORD
  }

  @ParameterizedTest
  @EnumSource(LostProof.class)
  void replicaThatCannotProveItsDiskCurrentStaysClosed(LostProof fault) throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      Path recordFile = group.getFiles().getDisk("b").resolve("stop-record.json");
      group.stopReplica("b");
      group.getFiles().backUpDisk("b");
      group.startAll();
      group.stopReplica("c");
      group.commitEntries("only on a and b", 3);
      group.stopReplica("b");

      switch (fault) {
        case OLD_DISK -> group.getFiles().restoreDisk("b");
        case NO_STOP_RECORD -> Files.delete(recordFile);
        case OLD_LOG_WITH_CURRENT_RECORD -> {
          byte[] record = Files.readAllBytes(recordFile);
          group.getFiles().restoreDisk("b");
          Files.write(recordFile, record);
        }
      }

      assertStaysClosed(group, "b");
    }
  }

  /** The start on the other machine polls a, but a never applies its nonce. */
  @Test
  void startOnAnotherMachineRevokesTheOldMachinesRecord() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      Path recordFile = group.getFiles().getDisk("b").resolve("stop-record.json");
      group.stopReplica("c");
      group.stopReplica("b");
      group.getFiles().backUpDisk("b");
      Files.delete(recordFile);
      assertStaysClosed(group, "b");
      group.stopReplica("b");

      group.getFiles().restoreDisk("b");

      assertStaysClosed(group, "b");
    }
  }

  /** Starts replica {@code id} while c is stopped. */
  private static void assertStaysClosed(LocalGroup group, String id) throws IOException {
    Replica replica = group.startReplica(id);
    group.awaitClosed(id, "no reply from c");
    awaitCondition()
        .during(TUNING.electionTimeout().multipliedBy(5))
        .until(() -> !replica.getStatus().isOpen());
  }

  @Test
  void stoppedReplicaLeavesSnapshotOfItsState() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 1, TUNING)) {
      group.commitEntry("entry");
      long appliedIndex = group.getReplica("a").getStatus().appliedIndex();

      group.stopAll();

      assertThat(group.getFiles().findFiles("a", "snapshot"))
          .singleElement()
          .asString()
          .endsWith("_" + appliedIndex);
    }
  }

  @Test
  void forcedColdStartProceedsWithAMajority() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      group.stopReplica("c");
      List<String> entries = group.commitEntries("entry", 60);
      group.stopAll();
      group.getFiles().eraseDisk("b");

      group.startReplica("a").forceColdStart();
      group.startReplica("b").forceColdStart();
      group.awaitOpen("a");
      group.awaitOpen("b");

      assertThat(group.readLedger()).containsSubsequence(entries);
    }
  }

  @Test
  void corruptMajorityStaysClosedUntilForced() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 1, TUNING)) {
      group.commitEntries("entry", 10);
      group.stopAll();
      GroupFiles.corruptFile(group.getFiles().findFiles("a", "log_").get(0), 200);

      Replica replica = group.startReplica("a");
      group.awaitClosed("a", "acknowledged commands may be lost");
      assertThat(group.getFiles().getDisk("a").resolve("quarantine")).isNotEmptyDirectory();

      replica.forceColdStart();
      group.awaitOpen("a");
    }
  }

  @Test
  void groupRestartsWithEveryAddressChanged() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      List<String> entries = group.commitEntries("entry", 60);
      List<Peer> movedPeers = GroupFiles.allocatePeers(GroupFiles.createIds(3));
      group.stopAll();

      for (Peer peer : movedPeers) {
        group.startReplica(peer.id(), movedPeers, TUNING);
      }
      movedPeers.forEach(peer -> group.awaitOpen(peer.id()));

      group.commitBlob("history".getBytes(UTF_8));
      assertThat(group.readLedger()).containsSubsequence(entries);
      assertThat(group.awaitLeader().getStatus().members()).isEqualTo(movedPeers);
    }
  }

  @Test
  void deadReplicaIsReplacedByOneWithANewAddress() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      List<String> entries = group.commitEntries("entry", 60);
      BlobHash hash = group.commitBlob("history".getBytes(UTF_8));
      List<Peer> members = new ArrayList<>(group.getPeers().subList(0, 2));
      members.addAll(GroupFiles.allocatePeers(List.of("d")));
      group.stopReplica("c");

      group.startReplica("d", members, TUNING);
      retryUntilAcknowledged(() -> group.awaitLeader().changeMembership(members).get());
      assertThat(group.getFiles().getBlobFile("d", hash)).hasContent("history");
      group.stopReplica("a");
      group.commitEntry("on b and d");

      // Replica a has an empty disk and a configuration that still names c.
      group.stopAll();
      group.getFiles().eraseDisk("a");
      group.startReplica("a");
      group.startReplica("b");
      group.startReplica("d", members, TUNING);
      group.awaitOpen("a");
      assertThat(group.listEntries("a")).containsSubsequence(entries).contains("on b and d");
      assertThat(group.getReplica("a").getStatus().members()).isEqualTo(members);

      group.startReplica("c");
      group.awaitClosed("c", "member");
    }
  }

  @Test
  void newAddressUnderAnOldIdIsRefused() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 1, TUNING)) {
      List<Peer> moved = GroupFiles.allocatePeers(List.of("a"));

      assertThatThrownBy(() -> group.awaitLeader().changeMembership(moved))
          .hasMessageContaining("needs a new id");
    }
  }

  @Test
  void replicaWithARelativeDataDirectoryReceivesASnapshot() throws IOException {
    try (LocalGroup group =
        LocalGroup.startGroup(Path.of("").toAbsolutePath().relativize(root), 3, TUNING)) {
      List<String> entries = group.commitEntries("x".repeat(60_000), 220);
      group.stopAll();
      group.getFiles().eraseDisk("c");

      group.startAll();

      assertThat(group.listEntries("c").containsAll(entries)).isTrue();
    }
  }

  @Test
  void singleReplicaDetectsACorruptLastEntry() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 1, TUNING)) {
      group.commitEntry("last entry");
      group.getFiles().backUpDisk("a");
      group.stopAll();
      group.getFiles().restoreDisk("a");
      Path segment = group.getFiles().findFiles("a", "log_").get(0);
      GroupFiles.corruptFile(
          segment,
          Files.readString(segment, StandardCharsets.ISO_8859_1).lastIndexOf("last entry"));

      Replica replica = group.startReplica("a");

      group.awaitClosed("a", "acknowledged commands may be lost");
      assertThat(group.getFiles().getDisk("a").resolve("quarantine")).isNotEmptyDirectory();
      replica.forceColdStart();
      group.awaitOpen("a");
      group.stopAll();
      group.startAll();
    }
  }

  @Test
  void diskFromBeforeTheGroupGrewDoesNotOpenAlone() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3, TUNING)) {
      List<Peer> peers = group.getPeers();
      group.startReplica("a", peers.subList(0, 1), TUNING);
      group.awaitOpen("a");
      group.stopReplica("a");
      group.getFiles().backUpDisk("a");
      for (int size = 1; size <= 3; size++) {
        List<Peer> members = peers.subList(0, size);
        group.startReplica(peers.get(size - 1).id(), members, TUNING);
        retryUntilAcknowledged(() -> group.awaitLeader().changeMembership(members).get());
      }
      group.commitEntry("on three members");
      group.stopAll();
      group.getFiles().restoreDisk("a");

      group.startReplica("a");

      group.awaitClosed("a", "no reply from b, c");
      group.startAll();
      assertThat(group.listEntries("a")).contains("on three members");
    }
  }
}
