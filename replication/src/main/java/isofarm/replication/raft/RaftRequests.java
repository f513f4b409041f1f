package isofarm.replication.raft;

import static isofarm.replication.raft.RatisTypes.GROUP_ID;

import isofarm.replication.Peer;
import isofarm.replication.ReplicationException;
import isofarm.replication.state.LogCodec;
import isofarm.replication.state.LogCommand;
import isofarm.replication.state.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.NotLeaderException;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.function.CheckedSupplier;

/** Requests to the local Ratis server. Their futures fail with a {@link ReplicationException}. */
public final class RaftRequests {
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofHours(1);

  private final RaftServer server;

  /** The server would wait for its executor, for ever if a close has discarded the request. */
  private final RaftClientAsynchronousProtocol division;

  private final ClientId clientId = ClientId.randomId();

  RaftRequests(RaftServer.Division division) {
    this.server = division.getRaftServer();
    this.division = (RaftClientAsynchronousProtocol) division;
  }

  CompletableFuture<List<Outcome>> commitBatch(List<LogCommand> commands) {
    return sendRequest(
            COMMIT_TIMEOUT, () -> division.submitClientRequestAsync(createWriteRequest(commands)))
        .thenApply(reply -> ((BatchOutcomes) reply.getMessage()).outcomes());
  }

  private RaftClientRequest createWriteRequest(List<LogCommand> commands) throws IOException {
    ByteString.Output batch = ByteString.newOutput();
    LogCodec.writeBatch(commands, batch);
    return RaftClientRequest.newBuilder()
        .setClientId(clientId)
        .setServerId(server.getId())
        .setGroupId(GROUP_ID)
        .setCallId(CallId.getAndIncrement())
        .setMessage(Message.valueOf(batch.toByteString()))
        .setType(RaftClientRequest.writeRequestType())
        .build();
  }

  /** Changes the membership by joint consensus, after the new members have caught up. */
  public CompletableFuture<?> changeMembership(List<Peer> members) {
    List<RaftPeer> peers = members.stream().map(RatisTypes::toRaftPeer).toList();
    return sendRequest(
        MEMBERSHIP_TIMEOUT,
        () ->
            server.setConfigurationAsync(
                new SetConfigurationRequest(
                    clientId, server.getId(), GROUP_ID, CallId.getAndIncrement(), peers)));
  }

  public CompletableFuture<?> transferLeadership(String newLeaderId) {
    return sendRequest(
        COMMIT_TIMEOUT,
        () ->
            server.transferLeadershipAsync(
                new TransferLeadershipRequest(
                    clientId,
                    server.getId(),
                    GROUP_ID,
                    CallId.getAndIncrement(),
                    RaftPeerId.valueOf(newLeaderId),
                    TRANSFER_TIMEOUT.toMillis())));
  }

  /** While paused, an election timeout makes the server a candidate that only votes. */
  void setElectionPause(boolean isPaused) {
    long callId = CallId.getAndIncrement();
    LeaderElectionManagementRequest request =
        isPaused
            ? LeaderElectionManagementRequest.newPause(clientId, server.getId(), GROUP_ID, callId)
            : LeaderElectionManagementRequest.newResume(clientId, server.getId(), GROUP_ID, callId);
    // Only a closing server fails the request.
    CompletableFuture<?> unused =
        sendRequest(COMMIT_TIMEOUT, () -> server.leaderElectionManagementAsync(request));
  }

  /** Takes a snapshot and deletes the log segments that it covers. */
  public CompletableFuture<?> compactLog() {
    return sendRequest(
        SNAPSHOT_TIMEOUT,
        () ->
            server.snapshotManagementAsync(
                SnapshotManagementRequest.newCreate(
                    clientId,
                    server.getId(),
                    GROUP_ID,
                    CallId.getAndIncrement(),
                    SNAPSHOT_TIMEOUT.toMillis(),
                    1)));
  }

  private static CompletableFuture<RaftClientReply> sendRequest(
      Duration timeout, CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> request) {
    try {
      return request
          .get()
          .copy()
          .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
          .thenCompose(
              reply ->
                  reply.isSuccess()
                      ? CompletableFuture.completedFuture(reply)
                      : CompletableFuture.<RaftClientReply>failedFuture(reply.getException()))
          .exceptionallyCompose(failure -> CompletableFuture.failedFuture(convertFailure(failure)));
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(convertFailure(e));
    }
  }

  private static ReplicationException convertFailure(Throwable failure) {
    Throwable cause = JavaUtils.unwrapCompletionException(failure);
    if (cause instanceof NotLeaderException notLeader) {
      RaftPeer leader = notLeader.getSuggestedLeader();
      return new ReplicationException.NotLeader(leader == null ? null : leader.getId().toString());
    }
    return new ReplicationException.Unavailable("the request was not committed: " + cause, cause);
  }
}
