package isofarm.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.replication.Peer;
import isofarm.replication.ReplicaConfig;
import isofarm.replication.ReplicaTuning;
import isofarm.replication.fixture.GroupFiles;
import isofarm.replication.fixture.LedgerApplication;
import isofarm.replication.gate.RecoveryGate;
import isofarm.replication.state.ReplicatedState;
import isofarm.replication.storage.DataDirectory;
import isofarm.replication.transport.PeerClient;
import isofarm.replication.transport.PeerServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The form in which failures reach Ratis, which mishandles the other forms. */
class RatisWorkaroundTest {
  @TempDir Path root;

  /** RATIS-2645. */
  @Test
  void failedVoteWriteIsReportedAlthoughTheCallerIgnoresIt() {
    IOException failure = new IOException("No space left on device");
    List<Throwable> failures = new ArrayList<>();
    RaftStorageMetadataFile fullDisk =
        new RaftStorageMetadataFile() {
          @Override
          public RaftStorageMetadata getMetadata() {
            return RaftStorageMetadata.getDefault();
          }

          @Override
          public void persist(RaftStorageMetadata metadata) throws IOException {
            throw failure;
          }
        };
    VoteFile file = new VoteFile(fullDisk, failures::add);
    RaftStorageMetadata vote = RaftStorageMetadata.valueOf(1, null);

    assertThatThrownBy(() -> file.persist(vote)).isSameAs(failure);

    assertThat(failures).containsExactly(failure);
  }

  /** RATIS-2731. */
  @Test
  void unreadableEntryFailsItsFutureWithoutAnException() throws IOException {
    try (DataDirectory directory = DataDirectory.lockDirectory(root)) {
      RatisStateMachine machine =
          new RatisStateMachine(
              new ReplicatedState(new LedgerApplication()),
              directory,
              new LogDirectorySync(directory.getLogDirectory()));
      LogEntryProto entry =
          LogEntryProto.newBuilder()
              .setTerm(1)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("x")))
              .build();

      assertThat(
              machine.applyTransaction(
                  TransactionContext.newBuilder()
                      .setServerRole(RaftPeerRole.FOLLOWER)
                      .setStateMachine(machine)
                      .setLogEntry(entry)
                      .build()))
          .isCompletedExceptionally();
      assertThat(machine.getFailure()).isPresent();
    }
  }

  /** RATIS-2834. */
  @Test
  void failedRequestToStartAnElectionIsARefusal() throws IOException {
    GroupFiles files = new GroupFiles(root);
    SSLContext tls = files.getTls().loadContext();
    List<Peer> peers = GroupFiles.allocatePeers(List.of("a", "b"));
    List<InetSocketAddress> addresses =
        peers.stream().map(peer -> new InetSocketAddress(peer.host(), peer.port())).toList();
    PeerServer server =
        new PeerServer(
            "b",
            addresses.get(1),
            tls,
            (method, connection) -> {
              throw new IOException("a closed replica cannot take over leadership");
            });
    try (server;
        PeerClient client = new PeerClient(tls)) {
      RaftSender sender =
          new RaftSender(
              new ReplicaConfig(
                  "a",
                  peers,
                  files.getDisk("a"),
                  addresses.get(0),
                  files.getTls(),
                  ReplicaTuning.DEFAULT),
              client,
              new RecoveryGate("a", 1, null),
              new LogDirectorySync(root),
              new ReplicatedState(new LedgerApplication()));
      sender.addRaftPeers(peers.stream().map(RatisTypes::toRaftPeer).toList());
      StartLeaderElectionRequestProto request =
          StartLeaderElectionRequestProto.newBuilder()
              .setServerRequest(
                  RaftRpcRequestProto.newBuilder().setReplyId(ByteString.copyFromUtf8("b")))
              .build();

      assertThat(sender.startLeaderElection(request).getServerReply().getSuccess()).isFalse();
    }
  }
}
