package isofarm.replication.server;

import static isofarm.replication.fixture.LocalGroup.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.DurableFiles;
import isofarm.replication.BlobHash;
import isofarm.replication.ReplicaTuning;
import isofarm.replication.fixture.GroupFiles;
import isofarm.replication.fixture.LocalGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DivergenceTest {
  /** Without snapshots, the leader sends its log from the first entry. */
  private static final ReplicaTuning NO_COMPACTION =
      new ReplicaTuning(
          Duration.ofSeconds(1), 100_000, Duration.ofHours(1), Duration.ofHours(1), 0);

  @TempDir Path root;

  /** A group that is forced to start empty uses the same terms and indexes for other entries. */
  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void conflictingStateIsQuarantinedAndReplaced(int newEntryCount) throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, NO_COMPACTION)) {
      BlobHash hash = group.commitBlob("history".getBytes(UTF_8));
      List<String> oldEntries = group.commitEntries("old", 20);
      awaitCondition().until(() -> group.listEntries("c").containsAll(oldEntries));
      group.getReplica("c").fetchBlob(hash);
      group.stopAll();
      for (String id : List.of("a", "b")) {
        group.getFiles().eraseDisk(id);
        group.startReplica(id).forceColdStart();
      }
      group.awaitOpen("a");
      group.awaitOpen("b");
      List<String> newEntries = group.commitEntries("new", newEntryCount);

      group.startAll();

      assertThat(group.listEntries("c"))
          .containsSubsequence(newEntries)
          .doesNotContainAnyElementsOf(oldEntries);
      Path quarantine =
          DurableFiles.listDirectory(group.getFiles().getDisk("c").resolve("quarantine")).get(0);
      group.stopAll();
      Path saved = Files.move(quarantine, root.resolve("saved"));
      for (String id : GroupFiles.createIds(3)) {
        group.getFiles().eraseDisk(id);
      }
      Files.move(saved, group.getFiles().getDisk("c"));
      for (String id : List.of("c", "b", "a")) {
        group.startReplica(id).forceColdStart();
      }
      assertThat(group.readLedger()).containsSubsequence(oldEntries);
      assertThat(group.awaitLeader().fetchBlob(hash)).hasContent("history");
    }
  }

  /** A copy of a running replica's disk has no final snapshot, as after a crash. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashedMemberQuarantinesTheEntriesThatItHadApplied(boolean hasLostUnsyncedWrites)
      throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, NO_COMPACTION)) {
      List<String> commonEntries = group.commitEntries("common", 2);
      awaitCondition().until(() -> group.listEntries("a").containsAll(commonEntries));
      group.getFiles().backUpDisk("a");
      BlobHash hash = group.commitBlob("history".getBytes(UTF_8));
      List<String> oldEntries = group.commitEntries("old", 3);
      awaitCondition().until(() -> group.listEntries("c").containsAll(oldEntries));
      Path blobName = group.getReplica("c").fetchBlob(hash).getFileName();
      group.getFiles().backUpDisk("c");
      group.stopAll();
      group.getFiles().restoreDisk("a");
      group.getFiles().eraseDisk("b");
      group.getFiles().restoreDisk("c");
      if (hasLostUnsyncedWrites) {
        Path raftRoot = group.getFiles().getDisk("c").resolve("raft");
        Files.delete(DurableFiles.listDirectory(raftRoot).get(0).resolve("applied-entry"));
      }
      forceColdStartWithoutC(group);

      group.startAll();

      assertThat(group.getFiles().getDisk("c"))
          .isDirectoryRecursivelyContaining("glob:**/quarantine/diverged-*/blobs/" + blobName);
    }
  }

  /** Each clean stop compacts the log, so the leader can send only its snapshot. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void snapshotReplacesOnlyAStateThatTheForcedStartInherited(boolean hasLostEntries)
      throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, LocalGroup.TUNING)) {
      BlobHash hash = group.commitBlob("history".getBytes(UTF_8));
      List<String> oldEntries = group.commitEntries("old", 3);
      for (String id : GroupFiles.createIds(3)) {
        awaitCondition().until(() -> group.listEntries(id).containsAll(oldEntries));
      }
      Path blobName = group.getReplica("c").fetchBlob(hash).getFileName();
      group.stopReplica("c");
      group.commitEntries("later", 3);
      long oldTerm = group.awaitLeader().getStatus().term();
      group.stopAll();
      if (hasLostEntries) {
        group.getFiles().eraseDisk("a");
        group.getFiles().eraseDisk("b");
      }
      do {
        group.stopAll();
        forceColdStartWithoutC(group);
      } while (group.awaitLeader().getStatus().term() <= oldTerm);
      List<String> newEntries = group.commitEntries("new", 200);
      group.stopAll();
      forceColdStartWithoutC(group);

      group.startAll();

      assertThat(group.listEntries("c")).containsSubsequence(newEntries);
      group.stopAll();
      try (Stream<Path> files = Files.walk(group.getFiles().getDisk("c"))) {
        assertThat(files.filter(file -> file.endsWith(blobName)))
            .filteredOn(file -> file.toString().contains("/quarantine/diverged-"))
            .hasSize(hasLostEntries ? 1 : 0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberOfAForcedStartRestartsWithoutQuarantine(boolean hasCrashed) throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, NO_COMPACTION)) {
      group.stopReplica("c");
      group.commitEntries("old", 3);
      group.stopAll();
      forceColdStartWithoutC(group);
      List<String> newEntries = group.commitEntries("new", 3);
      group.startAll();
      group.getFiles().backUpDisk("b");
      group.stopReplica("b");
      if (hasCrashed) {
        group.getFiles().restoreDisk("b");
      }

      group.startAll();

      assertThat(group.listEntries("b")).containsSubsequence(newEntries);
      group.stopAll();
      try (Stream<Path> files = Files.walk(root)) {
        assertThat(files).noneMatch(file -> file.toString().contains("/quarantine/diverged-"));
      }
    }
  }

  @Test
  void bypassedMemberWithAHigherTermDoesNotWinTheNextColdStart() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, NO_COMPACTION)) {
      for (int restart = 0; restart < 4; restart++) {
        group.stopAll();
        group.startAll();
      }
      group.stopAll();
      group.getFiles().eraseDisk("a");
      group.getFiles().eraseDisk("b");
      forceColdStartWithoutC(group);
      List<String> newEntries = group.commitEntries("new", 3);
      group.stopAll();

      group.startAll();

      assertThat(group.readLedger()).containsSubsequence(newEntries);
    }
  }

  private static void forceColdStartWithoutC(LocalGroup group) throws IOException {
    group.startReplica("a").forceColdStart();
    group.startReplica("b").forceColdStart();
    group.awaitOpen("a");
    group.awaitOpen("b");
  }
}
