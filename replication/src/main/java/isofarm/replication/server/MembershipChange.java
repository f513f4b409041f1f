package isofarm.replication.server;

import isofarm.base.InvalidInputException;
import isofarm.replication.BlobHash;
import isofarm.replication.Peer;
import isofarm.replication.ReplicationException;
import isofarm.replication.blob.Memberships;
import isofarm.replication.concurrent.TaskPool;
import isofarm.replication.gate.GateState;
import isofarm.replication.gate.ReportRequest;
import isofarm.replication.raft.RaftNode;
import isofarm.replication.state.LogCommand;
import isofarm.replication.state.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the leader, changes the membership once a majority of the new members stores every referenced
 * blob. Raft itself waits only for their logs.
 */
final class MembershipChange implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipChange.class);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(25);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int BLOBS_PER_REQUEST = 64;

  private final ReplicaResources resources;
  private final RaftNode node;
  private final BlobStore blobs;
  private final long nonce;
  private final Function<Peer, Optional<PeerReport>> reports;
  private final TaskPool pool = new TaskPool("membership-change", 1, 1);
  private final Set<CompletableFuture<?>> pendingCommands = ConcurrentHashMap.newKeySet();
  private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
  private List<Peer> requestedMembers = List.of();

  /** The new members from the start of the copy to the end of the change, and otherwise empty. */
  private List<Peer> futureMembers = List.of();

  MembershipChange(
      ReplicaResources resources,
      RaftNode node,
      BlobStore blobs,
      long nonce,
      Function<Peer, Optional<PeerReport>> reports) {
    this.resources = resources;
    this.node = node;
    this.blobs = blobs;
    this.nonce = nonce;
    this.reports = reports;
  }

  /** Starts a command with blobs, which {@code submitter} must store in the given memberships. */
  @SuppressWarnings("CollectionUndefinedEquality") // The futures are compared by identity.
  synchronized CompletableFuture<Outcome> trackCommand(
      Function<Memberships, CompletableFuture<Outcome>> submitter) {
    CompletableFuture<Outcome> command =
        submitter.apply(new Memberships(node.listMemberships(), futureMembers));
    pendingCommands.add(command);
    return command.whenComplete((outcome, failure) -> pendingCommands.remove(command));
  }

  /** A repeated request joins the change in progress. */
  synchronized CompletableFuture<?> startChange(List<Peer> members) {
    if (change.isDone()) {
      requestedMembers = members;
      change = pool.submitTask(() -> runChange(members));
    } else if (!requestedMembers.equals(members)) {
      return CompletableFuture.failedFuture(
          new ReplicationException.Unavailable(
              "the change to the members %s is in progress; stopping its new replica ends it"
                  .formatted(listIds(requestedMembers))));
    }
    return change;
  }

  private Object runChange(List<Peer> members) throws Exception {
    long term = node.getTerm();
    try {
      if (!Set.copyOf(members).equals(Set.copyOf(node.listMembers()))) {
        transferOutgoingLeadership(members);
        awaitRunningMembers(members);
        setFutureMembers(members);
        CompletableFuture.allOf(pendingCommands.toArray(CompletableFuture<?>[]::new))
            .exceptionally(failure -> null)
            .get();
        node.submitCommand(new LogCommand.Barrier()).get();
        copyReferencedBlobs(members);
      }
      if (node.getTerm() != term) {
        throw new ReplicationException.Unavailable(
            "the leader of term " + term + " was replaced during the change");
      }
      return node.getRequests().changeMembership(members).get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof ReplicationException cause ? cause : e;
    } catch (InterruptedException e) {
      throw new ReplicationException.Unavailable("the replica has stopped", e);
    } finally {
      setFutureMembers(List.of());
    }
  }

  /**
   * An outgoing leader that is partitioned during the change has the newest log, so it grants no
   * vote, and Ratis does not let it campaign. It therefore leads the change only if no remaining
   * member takes over.
   */
  private void transferOutgoingLeadership(List<Peer> members)
      throws ReplicationException.NotLeader, InterruptedException {
    if (listIds(members).contains(resources.config().id())) {
      return;
    }
    for (Peer member : node.listMembers()) {
      if (listIds(members).contains(member.id())
          && reports.apply(member).filter(report -> report.state() == GateState.OPEN).isPresent()) {
        try {
          node.getRequests().transferLeadership(member.id()).get();
          throw new ReplicationException.NotLeader(member.id());
        } catch (ExecutionException e) {
          LOG.debug("the transfer of leadership to {} failed", member.id(), e);
        }
      }
    }
  }

  private synchronized void setFutureMembers(List<Peer> members) {
    futureMembers = members;
  }

  /** Waits for every added member, and for a majority of {@code members}. */
  private void awaitRunningMembers(List<Peer> members) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      List<Peer> silentMembers = members.stream().filter(member -> !isRunning(member)).toList();
      if (node.listMembers().containsAll(silentMembers)
          && 2 * silentMembers.size() < members.size()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new InvalidInputException(
            "the members are unchanged, because the leader got no reply in %d s from %s"
                .formatted(
                    START_TIMEOUT.toSeconds(),
                    silentMembers.stream()
                        .map(peer -> peer.id() + " at " + peer.host() + ":" + peer.port())
                        .collect(Collectors.joining(", "))));
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  private boolean isRunning(Peer peer) {
    return peer.id().equals(resources.config().id()) || reports.apply(peer).isPresent();
  }

  private void copyReferencedBlobs(List<Peer> members)
      throws ReplicationException, ExecutionException, InterruptedException {
    List<BlobHash> hashes = new ArrayList<>(resources.state().listBlobReferences().hashes());
    List<Peer> sources = node.listMembers().stream().filter(this::isReachablePeer).toList();
    if (2 * (sources.size() + 1) <= node.listMembers().size()) {
      throw new ReplicationException.Unavailable("no majority of the members replies");
    }
    for (int start = 0; start < hashes.size(); start += BLOBS_PER_REQUEST) {
      List<BlobHash> batch = new ArrayList<>();
      for (BlobHash hash :
          hashes.subList(start, Math.min(hashes.size(), start + BLOBS_PER_REQUEST))) {
        try {
          blobs.fetcher().fetchBlob(hash, sources);
          batch.add(hash);
        } catch (ReplicationException.BlobNotFound e) {
          if (!e.isLost()) {
            throw e;
          }
          LOG.warn("no running member has blob {}; the membership changes without it", hash);
        }
      }
      blobs.replicator().replicateBlobs(batch, new Memberships(List.of(), members), nonce).get();
    }
  }

  /**
   * A member that still loads its log is reachable, because it can hold the only copy of a blob.
   */
  private boolean isReachablePeer(Peer peer) {
    if (peer.id().equals(resources.config().id())) {
      return false;
    }
    try {
      PeerReport.requestReport(
          resources.client(), peer, new ReportRequest(resources.config().id(), nonce));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static List<String> listIds(List<Peer> peers) {
    return peers.stream().map(Peer::id).toList();
  }

  @Override
  public void close() {
    pool.close();
  }
}
