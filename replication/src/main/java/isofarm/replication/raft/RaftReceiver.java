package isofarm.replication.raft;

import isofarm.replication.gate.GateState;
import isofarm.replication.gate.RecoveryGate;
import isofarm.replication.state.LogCodec;
import isofarm.replication.state.LogCommand.RecordForcedStart;
import isofarm.replication.transport.Connection;
import isofarm.replication.transport.PeerMethod;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes requests from peers to Ratis, as far as the gate allows them, and replies only once their
 * effects are durable.
 *
 * <p>The monitor admits one log change at a time, so no reply describes an unfinished write.
 */
final class RaftReceiver {
  /** After this time a follower reports a slow disk write, so that the leader sees it is alive. */
  private static final long WRITE_WAIT_MILLIS = 200;

  private final RaftServer server;
  private final RaftServer.Division division;
  private final RatisStateMachine stateMachine;
  private final RecoveryGate gate;
  private final LogDirectorySync directorySync;
  private final ForcedStartCheck forcedStartCheck;
  private CompletableFuture<?> lastAppend = CompletableFuture.completedFuture(null);

  private String acceptedChunkId = "";
  private @Nullable TermIndex lastFlushedEntry;

  RaftReceiver(
      RaftServer.Division division,
      RatisStateMachine stateMachine,
      RecoveryGate gate,
      LogDirectorySync directorySync,
      ForcedStartCheck forcedStartCheck) {
    this.server = division.getRaftServer();
    this.division = division;
    this.stateMachine = stateMachine;
    this.gate = gate;
    this.directorySync = directorySync;
    this.forcedStartCheck = forcedStartCheck;
  }

  void handleRequest(PeerMethod method, Connection connection) throws IOException {
    DataInputStream input = connection.flushAndGetInput();
    DataOutputStream output = connection.getOutput();
    switch (method) {
      case REQUEST_VOTE ->
          decideVote(RaftMessages.readMessage(input, RequestVoteRequestProto.parser()))
              .writeDelimitedTo(output);
      case APPEND_ENTRIES ->
          appendEntries(
                  RaftMessages.readMessage(input, AppendEntriesRequestProto.parser()),
                  LogCodec.readForcedStarts(input))
              .writeResponse(output);
      case INSTALL_SNAPSHOT ->
          installSnapshot(
                  RaftMessages.readMessage(input, InstallSnapshotRequestProto.parser()),
                  LogCodec.readForcedStarts(input))
              .writeDelimitedTo(output);
      case START_ELECTION ->
          startElection(RaftMessages.readMessage(input, StartLeaderElectionRequestProto.parser()))
              .writeDelimitedTo(output);
      default -> throw new IllegalArgumentException(method + " is not a Raft method");
    }
  }

  private RequestVoteReplyProto decideVote(RequestVoteRequestProto request) throws IOException {
    if (!RatisTypes.isVoteAllowed(gate, request)) {
      return RequestVoteReplyProto.newBuilder()
          .setServerReply(
              RaftRpcReplyProto.newBuilder()
                  .setRequestorId(request.getServerRequest().getRequestorId())
                  .setReplyId(request.getServerRequest().getReplyId()))
          .setTerm(division.getInfo().getCurrentTerm())
          .build();
    }
    RequestVoteReplyProto reply = request.getPreVote() ? requestVote(request) : castVote(request);
    if (!request.getPreVote()) {
      directorySync.syncVote();
      gate.checkNotStopped();
    }
    // Ratis ignores a voter that reports an empty log. The gate has already decided that case.
    return reply.toBuilder().clearLastEntry().build();
  }

  /** Ratis compares the logs without the entries that it has accepted but not yet appended. */
  synchronized RequestVoteReplyProto castVote(RequestVoteRequestProto request) throws IOException {
    awaitLastAppend();
    return requestVote(request);
  }

  /**
   * Ratis refuses a candidate outside the local membership, although a newer log can have added it.
   * Such a vote is recorded as one for this replica, and only in a new term, so it is the only one.
   */
  private RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    RaftPeerId candidateId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    if (division.getRaftConf().getCurrentPeers().stream()
        .noneMatch(peer -> peer.getId().equals(candidateId))) {
      synchronized (division) {
        TermIndex lastEntry =
            Objects.requireNonNullElse(
                division.getRaftLog().getLastEntryTermIndex(), TermIndex.valueOf(0, 0));
        if (!division.getInfo().isLeader()
            && TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(lastEntry) > 0
            && (request.getPreVote()
                || request.getCandidateTerm() > division.getInfo().getCurrentTerm())) {
          RequestVoteRequestProto.Builder alias = request.toBuilder();
          alias.getServerRequestBuilder().setRequestorId(server.getId().toByteString());
          return writeToDisk(() -> server.requestVote(alias.build()));
        }
      }
    }
    return writeToDisk(() -> server.requestVote(request));
  }

  private synchronized AppendResponse appendEntries(
      AppendEntriesRequestProto request, List<RecordForcedStart> forcedStarts) throws IOException {
    boolean counted = gate.countsAcknowledgement(request.getLeaderTerm());
    if (!awaitWrite(lastAppend)) {
      return new AppendResponse(counted, null);
    }
    forcedStartCheck.checkLog(request.getServerRequest(), request.getLeaderTerm(), forcedStarts);
    if (request.hasPreviousLog()) {
      checkAppliedState(request.getLeaderTerm(), TermIndex.valueOf(request.getPreviousLog()));
    }
    for (LogEntryProto entry : request.getEntriesList()) {
      checkAppliedState(request.getLeaderTerm(), TermIndex.valueOf(entry));
    }
    CompletableFuture<AppendEntriesReplyProto> append = server.appendEntriesAsync(request);
    lastAppend = append.exceptionally(failure -> null);
    if (!awaitWrite(append)) {
      return new AppendResponse(counted, null);
    }
    AppendEntriesReplyProto reply = append.join();
    directorySync.syncTerm(Math.max(reply.getTerm(), request.getLeaderTerm()));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && !isFlushed(request)) {
      throw new IOException("entries from this replica's own leadership are not yet on disk");
    }
    gate.checkNotStopped();
    return new AppendResponse(counted && isCurrentTerm(request.getLeaderTerm()), reply);
  }

  /**
   * Ratis holds the division's monitor from its comparison of the logs until it raises the term.
   */
  private boolean isCurrentTerm(long term) {
    synchronized (division) {
      return division.getInfo().getCurrentTerm() == term;
    }
  }

  /** Fails the replica if the log that contains {@code leaderEntry} lacks an applied entry. */
  private void checkAppliedState(long leaderTerm, TermIndex leaderEntry) throws IOException {
    TermIndex applied = stateMachine.findHighestAppliedEntry(division.getRaftLog());
    if (leaderTerm < division.getInfo().getCurrentTerm()) {
      return;
    }
    boolean conflicts;
    if (leaderEntry.getIndex() < applied.getIndex()) {
      TermIndex localEntry = division.getRaftLog().getTermIndex(leaderEntry.getIndex());
      conflicts =
          localEntry == null
              ? leaderEntry.getTerm() > applied.getTerm()
              : !localEntry.equals(leaderEntry);
    } else if (leaderEntry.getIndex() == applied.getIndex()) {
      conflicts = leaderEntry.getTerm() != applied.getTerm();
    } else {
      conflicts = leaderEntry.getTerm() < applied.getTerm();
    }
    if (conflicts) {
      DivergenceException failure =
          new DivergenceException(
              "it has applied %s, and the leader has %s".formatted(applied, leaderEntry));
      stateMachine.recordFailure(failure);
      throw failure;
    }
  }

  /** Ratis acknowledges entries that are already in its cache without waiting for their fsync. */
  private boolean isFlushed(AppendEntriesRequestProto request) {
    long previousIndex =
        request.hasPreviousLog() ? request.getPreviousLog().getIndex() : RaftLog.INVALID_LOG_INDEX;
    return division.getRaftLog().getFlushIndex() >= previousIndex + request.getEntriesCount();
  }

  private synchronized InstallSnapshotReplyProto installSnapshot(
      InstallSnapshotRequestProto request, List<RecordForcedStart> forcedStarts)
      throws IOException {
    awaitLastAppend();
    forcedStartCheck.checkLog(request.getServerRequest(), request.getLeaderTerm(), forcedStarts);
    checkNoQueuedWrite();
    admitChunk(request.getSnapshotChunk());
    TermIndex lastEntry = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
    checkAppliedState(request.getLeaderTerm(), lastEntry);
    boolean lastChunk = request.getSnapshotChunk().getDone();
    if (lastChunk) {
      discardConflictingEntries(lastEntry);
    }
    InstallSnapshotReplyProto reply = writeToDisk(() -> server.installSnapshot(request));
    acceptedChunkId = getChunkId(request.getSnapshotChunk(), 0);
    directorySync.syncTerm(Math.max(reply.getTerm(), request.getLeaderTerm()));
    if (lastChunk && reply.getResult() == InstallSnapshotResult.SUCCESS) {
      stateMachine.awaitReload();
    }
    return reply;
  }

  /**
   * The installation of a snapshot discards the queued writes of a former leadership (RATIS-2902).
   * It can also lower the flush index below an entry that was already flushed.
   */
  private void checkNoQueuedWrite() throws IOException {
    RaftLog log = division.getRaftLog();
    TermIndex lastEntry = log.getLastEntryTermIndex();
    if (lastEntry != null
        && !lastEntry.equals(lastFlushedEntry)
        && log.getFlushIndex() < lastEntry.getIndex()) {
      throw new IOException("entry " + lastEntry + " is not yet on disk");
    }
    lastFlushedEntry = lastEntry;
  }

  /**
   * After an out-of-order chunk, Ratis stops this follower's election timer for good. It also keeps
   * the files of abandoned transfers.
   */
  private void admitChunk(SnapshotChunkProto chunk) throws IOException {
    if (chunk.getRequestIndex() == 0) {
      stateMachine.deleteIncomingSnapshots();
    } else if (!acceptedChunkId.equals(getChunkId(chunk, -1))) {
      throw new IOException("snapshot chunk " + getChunkId(chunk, 0) + " is out of order");
    }
    acceptedChunkId = "";
  }

  private static String getChunkId(SnapshotChunkProto chunk, int indexOffset) {
    return chunk.getRequestId() + "/" + (chunk.getRequestIndex() + indexOffset);
  }

  /**
   * Ratis keeps a log that extends past an installed snapshot even if it conflicts with it, and
   * could later send those entries as a leader. Without its suffix, the whole log is purged.
   */
  private void discardConflictingEntries(TermIndex committedEntry) {
    RaftLog log = division.getRaftLog();
    TermIndex localEntry = log.getTermIndex(committedEntry.getIndex());
    if (localEntry != null && !localEntry.equals(committedEntry)) {
      log.truncate(committedEntry.getIndex()).join();
    }
  }

  private StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request)
      throws IOException {
    if (gate.getState() != GateState.OPEN) {
      throw new IOException("a closed replica cannot take over leadership");
    }
    return becomeCandidate(request);
  }

  synchronized StartLeaderElectionReplyProto becomeCandidate(
      StartLeaderElectionRequestProto request) throws IOException {
    awaitLastAppend();
    return server.startLeaderElection(request);
  }

  private void awaitLastAppend() throws IOException {
    if (!awaitWrite(lastAppend)) {
      throw new IOException("a log write is still in progress");
    }
  }

  /**
   * Ratis carries on after it fails to write a vote or a snapshot, with its memory ahead of its
   * disk or as a follower that never catches up. Recording the failure restarts and closes the
   * replica.
   */
  private <T> T writeToDisk(CheckedSupplier<T, IOException> write) throws IOException {
    try {
      return write.get();
    } catch (RaftException refusal) {
      throw refusal;
    } catch (IOException | UncheckedIOException e) {
      stateMachine.recordFailure(e);
      throw e;
    }
  }

  /** Returns whether {@code write} completed in time. */
  private boolean awaitWrite(CompletableFuture<?> write) throws IOException {
    try {
      write.get(WRITE_WAIT_MILLIS, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (ExecutionException e) {
      stateMachine.recordFailure(e);
      throw new IOException("cannot append to the log", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during a log write");
    }
  }
}
