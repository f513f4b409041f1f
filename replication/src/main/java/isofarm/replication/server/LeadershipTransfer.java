package isofarm.replication.server;

import isofarm.replication.Peer;
import isofarm.replication.ReplicaStatus.Role;
import isofarm.replication.concurrent.PeriodicTask;
import isofarm.replication.gate.GateState;
import isofarm.replication.raft.RaftNode;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leadership away from a replica whose disk is full, refuses blobs or has stalled. Uploads go
 * to the leader, so its disk would otherwise stop them for the whole group.
 */
final class LeadershipTransfer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeadershipTransfer.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** A leader with less space than this above the reserve is about to refuse uploads. */
  static final long BLOB_HEADROOM_BYTES = 16L << 20;

  private final ReplicaResources resources;
  private final RaftNode node;
  private final Function<Peer, Optional<PeerReport>> reports;
  private final PeriodicTask task;

  LeadershipTransfer(
      ReplicaResources resources, RaftNode node, Function<Peer, Optional<PeerReport>> reports) {
    this.resources = resources;
    this.node = node;
    this.reports = reports;
    this.task = PeriodicTask.startTask("leadership-transfer", this::checkDisk);
  }

  private Duration checkDisk() throws InterruptedException {
    if (node.getRole() == Role.LEADER && !resources.blobFiles().acceptsBlobs(BLOB_HEADROOM_BYTES)) {
      Optional<Peer> successor = node.listMembers().stream().filter(this::acceptsBlobs).findFirst();
      if (successor.isPresent()) {
        transferLeadership(successor.get().id());
      }
    }
    return INTERVAL;
  }

  private boolean acceptsBlobs(Peer member) {
    return !member.id().equals(resources.config().id())
        && reports
            .apply(member)
            .filter(report -> report.state() == GateState.OPEN && report.hasSpace())
            .isPresent();
  }

  private void transferLeadership(String id) throws InterruptedException {
    LOG.warn(
        "the disk is almost full, refuses writes or has stalled; transferring leadership to {}",
        id);
    try {
      node.getRequests().transferLeadership(id).get();
    } catch (ExecutionException e) {
      LOG.debug("the transfer to {} failed and will be retried", id, e);
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
