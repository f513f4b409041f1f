package isofarm.replication.server;

import static isofarm.replication.fixture.LocalGroup.TUNING;
import static isofarm.replication.fixture.LocalGroup.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.replication.Replica;
import isofarm.replication.ReplicaTuning;
import isofarm.replication.ReplicationException;
import isofarm.replication.fixture.LocalGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandTest {
  @TempDir Path root;

  @Test
  void concurrentCommandsShareEntriesAndGetTheirOwnResults() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 1, TUNING)) {
      Replica leader = group.awaitLeader();
      List<CompletableFuture<byte[]>> results =
          IntStream.range(0, 5000)
              .mapToObj(index -> leader.submitCommand(("entry" + index).getBytes(UTF_8)))
              .toList();

      for (int index = 0; index < results.size(); index++) {
        assertThat(results.get(index).join()).asString(UTF_8).isEqualTo(Integer.toString(index));
      }
      assertThat(leader.getStatus().appliedIndex()).isLessThan(results.size());
    }
  }

  @Test
  void applicationExceptionFailsOnlyItsCommand() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 1, TUNING)) {
      assertThatThrownBy(() -> group.awaitLeader().submitCommand("throw".getBytes(UTF_8)).join())
          .hasRootCauseMessage("requested failure");
      group.commitEntry("next");

      assertThat(group.readLedger()).containsExactly("next");
    }
  }

  @Test
  void largestCommandIsReplicatedAndALargerOneIsRefused() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      group.commitEntry("large\n" + "x".repeat(Replica.MAX_COMMAND_BYTES - 6));

      assertThatThrownBy(
              () -> group.awaitLeader().submitCommand(new byte[Replica.MAX_COMMAND_BYTES + 1]))
          .isInstanceOf(IllegalArgumentException.class);
      group.stopAll();
      group.startAll();
      assertThat(group.readLedger()).contains("large");
    }
  }

  @Test
  void followerNamesTheLeader() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      awaitCondition()
          .untilAsserted(
              () -> {
                Replica follower = group.getReplica(group.listFollowerIds().get(0));
                assertThatThrownBy(() -> follower.submitReadBarrier().join())
                    .cause()
                    .isInstanceOfSatisfying(
                        ReplicationException.NotLeader.class,
                        failure ->
                            assertThat(failure.getLeaderId()).contains(group.awaitLeaderId()));
              });
    }
  }

  @Test
  void leaderWithoutAMajorityAcknowledgesNeitherWritesNorReads() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      List<String> followerIds = group.listFollowerIds();
      Replica leader = group.awaitLeader();
      followerIds.forEach(group::stopReplica);

      CompletableFuture<?> read = leader.submitReadBarrier();
      CompletableFuture<?> write = leader.submitCommand("entry".getBytes(UTF_8));

      assertThatThrownBy(read::join).hasCauseInstanceOf(ReplicationException.class);
      assertThatThrownBy(write::join).hasCauseInstanceOf(ReplicationException.class);
    }
  }

  @Test
  void compactionBoundsTheLog() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 1, ReplicaTuning.DEFAULT)) {
      String padding = "\n" + "x".repeat(1 << 20);
      IntStream.range(0, 100).forEach(index -> group.commitEntry(index + padding));

      awaitCondition().until(() -> group.getFiles().findFiles("a", "log_0-").isEmpty());
      group.stopAll();
      group.startAll();
      assertThat(group.readLedger()).hasSize(100);
    }
  }

  @Test
  void dataDirectoryInUseOrOfAnotherFormatIsRefused() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 1, TUNING)) {
      assertThatThrownBy(() -> group.startReplica("a")).hasMessageContaining("is in use");

      group.stopAll();
      Files.createFile(group.getFiles().getDisk("a").resolve("replica-format-7"));
      assertThatThrownBy(() -> group.startReplica("a"))
          .hasMessageEndingWith("has format 7; this version reads formats 1 to 6");
    }
  }
}
