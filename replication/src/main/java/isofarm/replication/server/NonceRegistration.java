package isofarm.replication.server;

import isofarm.replication.Peer;
import isofarm.replication.gate.GateState;
import isofarm.replication.gate.LogPosition;
import isofarm.replication.raft.RaftNode;
import isofarm.replication.state.LogCodec;
import isofarm.replication.state.LogCommand.RecordForcedStart;
import isofarm.replication.state.LogCommand.RegisterNonce;
import isofarm.replication.state.Outcome;
import isofarm.replication.state.ReplicatedState;
import isofarm.replication.transport.Connection;
import isofarm.replication.transport.PeerClient;
import isofarm.replication.transport.PeerMethod;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits this start's nonce through the leader, and as the leader commits those of peers. */
final class NonceRegistration {
  private static final Logger LOG = LoggerFactory.getLogger(NonceRegistration.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final String selfId;
  private final long nonce;
  private final RaftNode node;
  private final ReplicatedState state;
  private final PeerClient client;
  private final Function<Peer, Optional<PeerReport>> reports;
  private final LogPosition initialLastEntry;
  private boolean hasConflictingLog;

  /** This replica's nonce in the leader's state, as far as it is known. */
  private long leaderNonce = ReplicatedState.NO_NONCE;

  private long lastAttemptNanos;

  /** The leader that has committed the nonce. */
  private String committerId = "";

  NonceRegistration(
      String selfId,
      long nonce,
      RaftNode node,
      ReplicatedState state,
      PeerClient client,
      Function<Peer, Optional<PeerReport>> reports) {
    this.selfId = selfId;
    this.nonce = nonce;
    this.node = node;
    this.state = state;
    this.client = client;
    this.reports = reports;
    this.initialLastEntry = node.getLastEntry();
  }

  /** Returns whether the local state includes this start's nonce. */
  boolean isApplied() {
    return state.getNonce(selfId) == nonce;
  }

  /**
   * Returns whether the log has set the nonce on the leader but not here. Raft misses that
   * difference if a forced cold start has reused terms.
   */
  boolean hasDiverged() {
    return hasConflictingLog || state.hasFailedConfirmation(selfId, nonce);
  }

  /**
   * Makes one attempt. A failed one reveals the nonce to replace. A committed nonce is only
   * confirmed periodically, for {@link #hasDiverged}. {@code forcedStarts} are committed first.
   */
  void submitNonce(Peer leader, List<RecordForcedStart> forcedStarts) {
    if (leaderNonce == nonce
        && (isApplied() || System.nanoTime() - lastAttemptNanos < TIMEOUT.toNanos())) {
      return;
    }
    if (leaderNonce == nonce) {
      hasConflictingLog = reports.apply(leader).filter(this::endsWithinInitialLog).isPresent();
    }
    RegisterNonce command = new RegisterNonce(selfId, leaderNonce, nonce);
    try {
      leaderNonce =
          leader.id().equals(selfId)
              ? commitLocally(command, forcedStarts)
              : sendToLeader(leader, command, forcedStarts);
      if (leaderNonce == nonce && committerId.isEmpty()) {
        committerId = leader.id();
      }
    } catch (IOException e) {
      LOG.debug("cannot register the nonce at {}", leader.id(), e);
    }
    lastAttemptNanos = System.nanoTime();
  }

  /** A log that contains this start's nonce cannot be a prefix of the log before this start. */
  private boolean endsWithinInitialLog(PeerReport report) {
    return report.id().equals(committerId)
        && report.state() == GateState.OPEN
        && report.lastEntry().term() == initialLastEntry.term()
        && report.lastEntry().index() <= initialLastEntry.index();
  }

  private long sendToLeader(
      Peer leader, RegisterNonce command, List<RecordForcedStart> forcedStarts) throws IOException {
    return client.callPeer(
        leader,
        PeerMethod.REGISTER_NONCE,
        TIMEOUT,
        connection -> {
          DataOutput output = connection.getOutput();
          output.writeUTF(command.replicaId());
          output.writeLong(command.expectedNonce());
          output.writeLong(command.nonce());
          LogCodec.writeBatch(forcedStarts, connection.getOutput());
          return connection.flushAndGetInput().readLong();
        });
  }

  void handleRequest(Connection connection) throws IOException {
    DataInputStream input = connection.flushAndGetInput();
    RegisterNonce command = new RegisterNonce(input.readUTF(), input.readLong(), input.readLong());
    connection.getOutput().writeLong(commitLocally(command, LogCodec.readForcedStarts(input)));
  }

  /** Returns the replica's nonce after the command; if it was not committed, the expected one. */
  private long commitLocally(RegisterNonce command, List<RecordForcedStart> forcedStarts) {
    try {
      for (RecordForcedStart start : forcedStarts) {
        node.submitCommand(start).get();
      }
      return ((Outcome.CurrentNonce) node.submitCommand(command).get()).nonce();
    } catch (ExecutionException e) {
      LOG.debug("cannot commit the nonce of {}", command.replicaId(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return command.expectedNonce();
  }
}
