package isofarm.replication.server;

import isofarm.replication.BlobHash;
import isofarm.replication.Peer;
import isofarm.replication.ReplicaStatus;
import isofarm.replication.ReplicationException;
import isofarm.replication.gate.GateState;
import isofarm.replication.gate.RecoveryGate;
import isofarm.replication.gate.ReportRequest;
import isofarm.replication.gate.StartCounter;
import isofarm.replication.gate.StopRecord;
import isofarm.replication.raft.RaftNode;
import isofarm.replication.state.LogCommand;
import isofarm.replication.state.LogCommand.RecordForcedStart;
import isofarm.replication.state.Outcome;
import isofarm.replication.state.ReplicatedState;
import isofarm.replication.storage.StopRecordFile;
import isofarm.replication.transport.Connection;
import isofarm.replication.transport.PeerMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One start of a replica: a Raft server with its own nonce and its own recovery gate. */
final class Incarnation implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Incarnation.class);

  private final ReplicaResources resources;
  private final String selfId;
  private final long nonce = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final RecoveryGate gate;
  private final ReportPoller poller;
  private final RaftNode node;
  private final NonceRegistration registration;
  private final BlobStore blobs;
  private final BlobMaintenance blobMaintenance;
  private final LogMaintenance logMaintenance;
  private final LeadershipTransfer leadershipTransfer;
  private final MembershipChange membershipChange;
  private final MemberRemoval memberRemoval;
  private boolean campaigned;
  private boolean forced;

  Incarnation(ReplicaResources resources) throws IOException {
    this.resources = resources;
    selfId = resources.config().id();
    gate = new RecoveryGate(selfId, nonce, StopRecordFile.readRecord(resources.directory()));
    // Polling starts first, so that the TLS handshakes overlap with loading the log.
    poller = new ReportPoller(resources.config(), resources.client(), gate);
    try {
      node =
          new RaftNode(
              resources.config(),
              resources.directory(),
              resources.state(),
              gate,
              resources.client());
    } catch (IOException | RuntimeException e) {
      poller.close();
      throw e;
    }
    try {
      gate.recordUnknownPeers(listUnknownPeerIds(), resources.config().peers().size());
    } catch (IOException | RuntimeException e) {
      poller.close();
      node.close();
      throw e;
    }
    poller.recordReport(createReport());
    registration =
        new NonceRegistration(
            selfId, nonce, node, resources.state(), resources.client(), this::requestReport);
    blobs = BlobStore.createStore(resources, node, nonce);
    blobMaintenance = new BlobMaintenance(resources, node, blobs.repair(), registration);
    logMaintenance = new LogMaintenance(resources, node);
    leadershipTransfer = new LeadershipTransfer(resources, node, this::requestReport);
    membershipChange = new MembershipChange(resources, node, blobs, nonce, this::requestReport);
    memberRemoval = new MemberRemoval(selfId, node, this::isOpen, this::requestReport);
  }

  private Set<String> listUnknownPeerIds() throws IOException {
    Set<String> ids = new HashSet<>(resources.config().peers().stream().map(Peer::id).toList());
    node.listMembers().forEach(member -> ids.remove(member.id()));
    ids.removeIf(id -> resources.state().getNonce(id) != ReplicatedState.NO_NONCE);
    if (!ids.isEmpty()) {
      ids.removeAll(node.readLoggedMemberIds());
    }
    return ids;
  }

  /** Returns nothing if {@code peer} is unreachable or has not loaded its log. */
  private Optional<PeerReport> requestReport(Peer peer) {
    try {
      return PeerReport.requestReport(resources.client(), peer, gate.createRequest());
    } catch (IOException e) {
      LOG.debug("no report from {}", peer.id(), e);
      return Optional.empty();
    }
  }

  /** Takes the next step toward opening the gate. One thread calls this until it is open. */
  void advanceRecovery(boolean forceRequested) throws IOException {
    poller.recordReport(createReport());
    if (registration.hasDiverged()) {
      node.recordDivergence("the same entries have given it another start nonce");
      return;
    }
    if (forceRequested) {
      if (!forced) {
        node.skipForgottenTerms();
        poller.recordReport(createReport());
      }
      forced = true;
      gate.forceColdStart();
    }
    if (!campaigned && gate.isPreferredCandidate() && node.getLeaderId().isEmpty()) {
      campaigned = true;
      node.startElection();
    }
    if (blobMaintenance.isCaughtUp(forced)) {
      resources.directory().clearDamage();
      gate.openGate();
      LOG.info("replica {} is open in term {}", selfId, node.getTerm());
    } else if (gate.allowsRegistration()) {
      List<RecordForcedStart> forcedStarts =
          gate
              .findForcedBounds()
              .map(bounds -> new RecordForcedStart(nonce, bounds.term(), bounds.lastEntry()))
              .stream()
              .toList();
      node.getLeaderId()
          .flatMap(this::findPeer)
          .ifPresent(leader -> registration.submitNonce(leader, forcedStarts));
    }
  }

  /** Leaves all quorums, and records the final state so that the next start can rejoin at once. */
  void writeStopRecord() throws IOException, InterruptedException {
    Set<String> memberIds = createReport().toGateReport().memberIds();
    gate.prepareStop();
    waitWhile(() -> gate.awaitsWitnesses(memberIds));
    gate.stopGate();
    Optional<StopRecord> record = gate.createStopRecord(createReport().toGateReport());
    if (record.isPresent() && !node.isChangingMembership()) {
      waitWhile(() -> !node.isFlushed(record.get().lastEntry()));
      StopRecordFile.writeRecord(resources.directory(), record.get());
    }
  }

  /** Gives up after the timeout of one poll, which at worst costs the next start its rejoin. */
  private static void waitWhile(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PeerReport.TIMEOUT.toNanos();
    while (condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(1);
    }
  }

  private Optional<Peer> findPeer(String id) {
    return poller
        .findPeer(id)
        .or(() -> node.listMembers().stream().filter(peer -> peer.id().equals(id)).findAny());
  }

  /** During a membership change, a majority of the reported members is no quorum. */
  PeerReport answerRequest(ReportRequest request) {
    StartCounter startCounter = gate.recordRequest(request);
    return createReport(node.isChangingMembership() ? StartCounter.NONE : startCounter);
  }

  private PeerReport createReport() {
    return createReport(StartCounter.NONE);
  }

  private PeerReport createReport(StartCounter startCounter) {
    return new PeerReport(
        selfId,
        gate.getState(),
        node.getTerm(),
        node.getLastEntry(),
        node.listMembers(),
        resources.directory().isDamaged(),
        startCounter,
        resources.blobFiles().acceptsBlobs(2 * LeadershipTransfer.BLOB_HEADROOM_BYTES));
  }

  /** Serves every peer method except {@code GET_REPORT}. */
  void handleRequest(PeerMethod method, Connection connection) throws IOException {
    switch (method) {
      case REGISTER_NONCE -> registration.handleRequest(connection);
      case STORE_BLOBS -> blobs.protocol().handleStoreBlobs(connection);
      case READ_BLOB -> blobs.protocol().handleReadBlob(connection);
      default -> node.handleRequest(method, connection);
    }
  }

  CompletableFuture<Outcome> commitWithBlobs(byte[] command, List<BlobHash> hashes) {
    return membershipChange.trackCommand(
        memberships ->
            blobs
                .replicator()
                .replicateBlobs(hashes, memberships, nonce)
                .thenCompose(
                    receipts -> node.submitCommand(new LogCommand.Invoke(command, receipts))));
  }

  CompletableFuture<?> changeMembership(List<Peer> members) {
    return membershipChange.startChange(members);
  }

  Path fetchBlob(BlobHash hash) throws ReplicationException {
    return blobs.fetcher().fetchBlob(hash);
  }

  RaftNode getNode() {
    return node;
  }

  boolean isOpen() {
    return gate.getState() == GateState.OPEN;
  }

  ReplicaStatus getStatus(ReplicaStatus.DiskUsage disk) {
    long appliedIndex = node.getAppliedIndex();
    return new ReplicaStatus(
        selfId,
        node.getRole(),
        node.getTerm(),
        node.getLeaderId().orElse(null),
        describeWait(),
        appliedIndex,
        node.listMembers(),
        blobs.repair().getMissingCount(),
        disk);
  }

  /** Returns why the gate is closed, or null if it is open. */
  private @Nullable String describeWait() {
    if (isOpen()) {
      return null;
    }
    return describeRecovery() + (resources.blobFiles().hasSpace(1) ? "" : "; its disk is full");
  }

  private String describeRecovery() {

    if (registration.isApplied()) {
      return "verifying its blobs and copying %d from its peers"
          .formatted(blobs.repair().getMissingCount());
    }
    Optional<String> obstacle = gate.describeObstacle();
    if (obstacle.isPresent()) {
      return obstacle.get() + (poller.getErrors().isEmpty() ? "" : " " + poller.getErrors());
    }
    return node.getLeaderId()
        .map(leaderId -> "catching up with the log of leader " + leaderId)
        .orElse("waiting for a leader to be elected and to include it as a member");
  }

  @Override
  public void close() throws IOException {
    poller.close();
    memberRemoval.close();
    membershipChange.close();
    leadershipTransfer.close();
    logMaintenance.close();
    blobMaintenance.close();
    blobs.close();
    node.close();
  }
}
