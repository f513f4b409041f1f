package isofarm.replication.raft;

import static isofarm.replication.fixture.LocalGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.replication.Peer;
import isofarm.replication.ReplicaConfig;
import isofarm.replication.ReplicaTuning;
import isofarm.replication.concurrent.TaskPool;
import isofarm.replication.fixture.GroupFiles;
import isofarm.replication.fixture.LedgerApplication;
import isofarm.replication.fixture.LogBreakpoint;
import isofarm.replication.gate.LogPosition;
import isofarm.replication.gate.RecoveryGate;
import isofarm.replication.state.LogCodec;
import isofarm.replication.state.LogCommand;
import isofarm.replication.state.ReplicatedState;
import isofarm.replication.storage.DataDirectory;
import isofarm.replication.transport.Connection;
import isofarm.replication.transport.PeerClient;
import isofarm.replication.transport.PeerMethod;
import isofarm.replication.transport.PeerServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Forces interleavings inside the real node a. The test plays its peers b and c. */
@Isolated
class RaftRaceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path root;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final CompletableFuture<Void> preVoteGrant = new CompletableFuture<>();
  private final CompletableFuture<Thread> voterThread = new CompletableFuture<>();
  private final TaskPool pool = addResource(new TaskPool("test-peer", 4, 4));
  private List<Peer> peers;
  private PeerClient client;
  private RaftNode node;
  private List<LogCommand.RecordForcedStart> forcedStarts = List.of();

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @BeforeEach
  void startNode() throws IOException {
    GroupFiles files = new GroupFiles(root);
    SSLContext tls = files.getTls().loadContext();
    peers = GroupFiles.allocatePeers(GroupFiles.createIds(3));
    client = addResource(new PeerClient(tls));
    for (Peer peer : peers.subList(1, 3)) {
      addResource(
          new PeerServer(
              peer.id(), getAddress(peer), tls, (method, connection) -> grantPreVote(connection)));
    }
    resources.push(() -> preVoteGrant.complete(null));
    RecoveryGate gate = new RecoveryGate("a", 1, null);
    gate.openGate();
    InetSocketAddress address = getAddress(peers.get(0));
    ReplicaTuning tuning =
        new ReplicaTuning(Duration.ofSeconds(2), 50, Duration.ofHours(1), Duration.ofHours(1), 0);
    node =
        addResource(
            new RaftNode(
                new ReplicaConfig("a", peers, files.getDisk("a"), address, files.getTls(), tuning),
                addResource(DataDirectory.lockDirectory(files.getDisk("a"))),
                new ReplicatedState(new LedgerApplication()),
                gate,
                client));
    addResource(
        new PeerServer(
            "a",
            address,
            tls,
            (method, connection) -> {
              if (method == PeerMethod.REQUEST_VOTE) {
                voterThread.complete(Thread.currentThread());
              }
              node.handleRequest(method, connection);
            }));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  /** Between its term check and the append, Ratis waits for the end of the election thread. */
  @Test
  void followerDoesNotBothAcknowledgeAnEntryAndElectACandidateWithoutIt() throws Exception {
    LogBreakpoint election = addResource(new LogBreakpoint("LeaderElection.askForVotes"));
    election.awaitThread();
    CompletableFuture<AppendResponse> append = pool.submitTask(() -> appendFirstEntry("b", 1));
    awaitCondition().until(() -> node.getLeaderId().isPresent());
    CompletableFuture<Boolean> vote = pool.submitTask(() -> requestVote("c", 2));
    awaitCondition().until(() -> node.getTerm() == 2 || isVoterBlockedIn("RaftReceiver"));
    election.resumeThread();

    AppendResponse response = append.get();
    boolean acknowledged =
        response.counted()
            && response.reply() != null
            && response.reply().getResult() == AppendResult.SUCCESS;
    boolean granted = vote.exceptionally(failure -> false).get();
    assertThat(List.of(acknowledged, granted)).contains(false);
  }

  @Test
  void concurrentWritesOfTheVoteFileDoNotFailTheReplica() throws Exception {
    LogBreakpoint preVote = addResource(new LogBreakpoint("LeaderElection.askForVotes"));
    LogBreakpoint comparison = addResource(new LogBreakpoint("VoteContext.decideVote"));
    LogBreakpoint ownVote =
        addResource(new LogBreakpoint("ServerState.initElection", "FileUtils.newFileChannel"));
    LogBreakpoint grantedVote =
        addResource(new LogBreakpoint("RaftServerImpl.requestVote", "FileUtils.newFileChannel"));
    preVote.awaitThread();
    CompletableFuture<Boolean> vote = pool.submitTask(() -> requestVote("b", 1));
    comparison.awaitThread();
    preVoteGrant.complete(null);
    preVote.resumeThread();
    ownVote.awaitThread();
    comparison.resumeThread();
    awaitCondition().until(() -> grantedVote.isHit() || isVoterBlockedIn("VoteFile"));
    ownVote.resumeThread();
    Path voteFile = root.resolve("a/raft/" + DataDirectory.GROUP_UUID + "/current/raft-meta");
    awaitCondition().until(() -> Files.readString(voteFile).contains("term=1"));
    grantedVote.resumeThread();

    assertThat(vote).succeedsWithin(TIMEOUT);
    assertThat(node.findFailure()).isEmpty();
  }

  /** The replica has missed the membership change that added d and e. */
  @Test
  void unknownCandidateWithANewerLogGetsTheOnlyVoteOfItsTerm() throws IOException {
    TermIndexProto lastEntry = TermIndexProto.newBuilder().setTerm(1).setIndex(9).build();

    assertThat(requestVote("d", 2)).isFalse();
    assertThat(requestVote("d", 2, lastEntry)).isTrue();
    assertThat(requestVote("e", 2, lastEntry)).isFalse();
    assertThat(requestVote("b", 2, lastEntry)).isFalse();
    assertThat(requestVote("b", 3, lastEntry)).isTrue();
    assertThat(requestVote("d", 3, lastEntry)).isFalse();
  }

  /** A forced replica that was paused commits its record after the group has moved on. */
  @Test
  void lateRecordOfAForcedStartDoesNotFailAReplicaWithLaterEntries() throws IOException {
    awaitCondition().until(() -> appendFirstEntry("b", 8).reply() != null);
    forcedStarts = List.of(new LogCommand.RecordForcedStart(1, 7, LogPosition.EMPTY));

    appendFirstEntry("c", 9);

    assertThat(node.hasDiverged()).isFalse();
  }

  /** Until the change ends, the old membership's majority can need the vote of a. */
  @Test
  void outgoingMemberSurvivesAnElectionTimeoutDuringTheChange() throws Exception {
    RaftConfigurationProto.Builder membership = RaftConfigurationProto.newBuilder();
    for (Peer peer : peers) {
      membership.addOldPeers(RatisTypes.toRaftPeer(peer).getRaftPeerProto());
      if (!peer.id().equals("a")) {
        membership.addPeers(RatisTypes.toRaftPeer(peer).getRaftPeerProto());
      }
    }
    appendFirstEntry(
        "b", 1, LogEntryProto.newBuilder().setTerm(1).setConfigurationEntry(membership));

    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      assertThat(node.findFailure()).isEmpty();
      Thread.sleep(100);
    }
  }

  /** A later forced start on empty disks has only the clock to exceed these terms. */
  @Test
  void repeatedJumpsOfTheTermStayWithinASecondOfTheClock() throws IOException {
    long startMillis = System.currentTimeMillis();

    node.skipForgottenTerms();
    node.skipForgottenTerms();

    assertThat(node.getTerm() / 1000).isBetween(startMillis, System.currentTimeMillis() + 1000);
  }

  private boolean isVoterBlockedIn(String className) {
    Thread thread = voterThread.getNow(null);
    return thread != null
        && thread.getState() == Thread.State.BLOCKED
        && Arrays.stream(thread.getStackTrace())
            .limit(1)
            .anyMatch(frame -> frame.getClassName().endsWith(className));
  }

  private void grantPreVote(Connection connection) throws IOException {
    RequestVoteRequestProto request =
        RaftMessages.readMessage(connection.flushAndGetInput(), RequestVoteRequestProto.parser());
    preVoteGrant.join();
    RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(request.getServerRequest().getRequestorId())
                .setReplyId(request.getServerRequest().getReplyId())
                .setSuccess(request.getPreVote()))
        .setTerm(request.getCandidateTerm())
        .build()
        .writeDelimitedTo(connection.getOutput());
  }

  /** Returns whether a grants its vote to a candidate with an empty log. */
  private boolean requestVote(String candidateId, long term) throws IOException {
    return requestVote(candidateId, term, TermIndexProto.getDefaultInstance());
  }

  private boolean requestVote(String candidateId, long term, TermIndexProto lastEntry)
      throws IOException {
    return client.callPeer(
        peers.get(0),
        PeerMethod.REQUEST_VOTE,
        TIMEOUT,
        connection -> {
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(createHeader(candidateId))
              .setCandidateTerm(term)
              .setCandidateLastEntry(lastEntry)
              .build()
              .writeDelimitedTo(connection.getOutput());
          return RaftMessages.readMessage(
                  connection.flushAndGetInput(), RequestVoteReplyProto.parser())
              .getServerReply()
              .getSuccess();
        });
  }

  private AppendResponse appendFirstEntry(String leaderId, long term) throws IOException {
    ByteString.Output batch = ByteString.newOutput();
    LogCodec.writeBatch(List.of(new LogCommand.Barrier()), batch);
    return appendFirstEntry(
        leaderId,
        term,
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder()
                    .setClientId(ClientId.randomId().toByteString())
                    .setLogData(batch.toByteString())));
  }

  private AppendResponse appendFirstEntry(String leaderId, long term, LogEntryProto.Builder entry)
      throws IOException {
    return client.callPeer(
        peers.get(0),
        PeerMethod.APPEND_ENTRIES,
        TIMEOUT,
        connection -> {
          AppendEntriesRequestProto.newBuilder()
              .setServerRequest(createHeader(leaderId))
              .setLeaderTerm(term)
              .setLeaderCommit(-1)
              .addEntries(entry)
              .build()
              .writeDelimitedTo(connection.getOutput());
          LogCodec.writeBatch(forcedStarts, connection.getOutput());
          return AppendResponse.readResponse(connection.flushAndGetInput());
        });
  }

  private static RaftRpcRequestProto.Builder createHeader(String senderId) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8(senderId))
        .setReplyId(ByteString.copyFromUtf8("a"))
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisTypes.GROUP_ID));
  }

  private static InetSocketAddress getAddress(Peer peer) {
    return new InetSocketAddress(peer.host(), peer.port());
  }
}
