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
import isofarm.replication.ReplicaTuning;
import isofarm.replication.ReplicationException;
import isofarm.replication.concurrent.PeriodicTask;
import isofarm.replication.fixture.GroupFiles;
import isofarm.replication.fixture.LocalGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipChangeTest {
  private static final ReplicaTuning FULL_DISK =
      new ReplicaTuning(
          TUNING.electionTimeout(),
          50,
          Duration.ofHours(1),
          Duration.ofHours(1),
          Long.MAX_VALUE / 2);

  @TempDir Path root;

  @Test
  void remainingMemberReceivesEveryBlobFirst() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      BlobHash hash = group.commitBlob("history".getBytes(UTF_8));
      String id = group.listFollowerIds().get(0);
      GroupFiles.corruptFile(group.getReplica(id).fetchBlob(hash), 0);
      List<Peer> members = group.getPeers().stream().filter(peer -> peer.id().equals(id)).toList();

      retryUntilAcknowledged(() -> group.awaitLeader().changeMembership(members).get());

      assertThat(group.getReplica(id).fetchBlob(hash)).hasContent("history");
      // Its configuration still names the former members.
      group.stopAll();
      group.startReplica(id);
      group.awaitOpen(id);
    }
  }

  @Test
  void replacementWithAHigherTermThanTheLeaderIsAdded() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      group.commitEntry("before the replacement");
      List<Peer> members = new ArrayList<>(group.getPeers().subList(0, 2));
      members.addAll(GroupFiles.allocatePeers(List.of("d")));
      group.startReplica("d", members, TUNING);
      group.awaitClosed("d", "waiting");
      group.getReplica("d").forceColdStart();
      awaitCondition().until(() -> group.getReplica("d").getStatus().term() > 1_000_000);

      retryUntilAcknowledged(
          () -> group.awaitLeader().changeMembership(members).get(20, TimeUnit.SECONDS));

      group.awaitOpen("d");
      assertThat(group.listEntries("d")).contains("before the replacement");
    }
  }

  @Test
  void lostBlobDoesNotPreventTheRemovalOfADeadMember() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      group.stopReplica("c");
      BlobHash hash = group.commitBlob("history".getBytes(UTF_8));
      GroupFiles.corruptFile(group.getFiles().getBlobFile("a", hash), 0);
      GroupFiles.corruptFile(group.getFiles().getBlobFile("b", hash), 0);
      List<Peer> members = group.getPeers().subList(0, 2);

      retryUntilAcknowledged(() -> group.awaitLeader().changeMembership(members).get());

      assertThat(group.awaitLeader().getStatus().members()).isEqualTo(members);
    }
  }

  /** A replica with a full disk cannot copy the blob, so it stops before it has caught up. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeUnderLoadEndsIfTheNewMemberIsNotRunning(boolean stopsDuringChange) throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      group.commitBlob("history".getBytes(UTF_8));
      List<Peer> members = new ArrayList<>(group.getPeers().subList(0, 2));
      members.addAll(GroupFiles.allocatePeers(List.of("d")));
      if (stopsDuringChange) {
        group.startReplica("d", members, FULL_DISK);
      }
      CompletableFuture<Void> change = group.awaitLeader().changeMembership(members);
      if (stopsDuringChange) {
        awaitCondition().until(() -> change.isDone() || !group.listEntries("d").isEmpty());
        group.stopReplica("d");
      }

      awaitCondition()
          .until(
              () -> {
                group.commitEntry("tick");
                return change.isCompletedExceptionally();
              });

      retryUntilAcknowledged(
          () -> group.awaitLeader().changeMembership(members.subList(0, 2)).get());
    }
  }

  /** Ratis closes a leader that has removed itself, and drops the requests in its executor. */
  @Test
  void leaderThatWasRemovedUnderLoadCanBeAddedAgain() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      String id = group.awaitLeaderId();
      Replica removed = group.getReplica(id);
      List<Peer> others = group.getPeers().stream().filter(peer -> !peer.id().equals(id)).toList();
      PeriodicTask load =
          PeriodicTask.startTask(
              "load",
              () -> {
                var unused = removed.submitReadBarrier();
                return Duration.ofMillis(1);
              });
      try (load) {
        retryUntilAcknowledged(() -> group.awaitLeader().changeMembership(others).get());
        awaitCondition().until(() -> !removed.getStatus().isOpen());
      }

      group.awaitClosed(id, "waiting");
      retryUntilAcknowledged(() -> group.awaitLeader().changeMembership(group.getPeers()).get());
      group.awaitOpen(id);
    }
  }

  @Test
  void removedFollowerRestartsOnlyOnce() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      group.getPeers().forEach(peer -> group.awaitOpen(peer.id()));
      String id = group.listFollowerIds().get(0);
      List<Peer> others = group.getPeers().stream().filter(peer -> !peer.id().equals(id)).toList();

      retryUntilAcknowledged(() -> group.awaitLeader().changeMembership(others).get());

      awaitCondition()
          .during(Duration.ofSeconds(2))
          .untilAsserted(
              () ->
                  assertThat(group.getReplica(id).getStatus().waitingFor()).startsWith("waiting"));
    }
  }

  @Test
  void outgoingLeaderTransfersItsLeadershipAndClosesAfterTheChange() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      String id = group.awaitLeaderId();
      group.getPeers().forEach(peer -> group.awaitOpen(peer.id()));
      List<Peer> others = group.getPeers().stream().filter(peer -> !peer.id().equals(id)).toList();

      assertThatThrownBy(() -> group.getReplica(id).changeMembership(others).get())
          .hasCauseInstanceOf(ReplicationException.NotLeader.class);
      assertThat(group.getReplica(id).getStatus().members()).hasSize(3);

      retryUntilAcknowledged(() -> group.awaitLeader().changeMembership(others).get());
      group.awaitClosed(id, "waiting");
    }
  }
}
