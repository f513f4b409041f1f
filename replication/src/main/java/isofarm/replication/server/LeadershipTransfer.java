package isofarm.replication.server;

import isofarm.replication.Peer;
import isofarm.replication.ReplicaStatus.Role;
import isofarm.replication.concurrent.PeriodicTask;
import isofarm.replication.gate.GateState;
import isofarm.replication.raft.RaftNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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

  /** Only the task uses it. */
  private String lastSuccessorId = "";

  LeadershipTransfer(
      ReplicaResources resources, RaftNode node, Function<Peer, Optional<PeerReport>> reports) {
    this.resources = resources;
    this.node = node;
    this.reports = reports;
    this.task = PeriodicTask.startTask("leadership-transfer", this::checkDisk);
  }

  private Duration checkDisk() throws InterruptedException {
    if (node.getRole() == Role.LEADER && !resources.blobFiles().acceptsBlobs(BLOB_HEADROOM_BYTES)) {
      // A follower whose log has stalled reports no problem, so each attempt starts further on.
      List<Peer> members = new ArrayList<>(node.listMembers());
      int lastIndex = members.stream().map(Peer::id).toList().indexOf(lastSuccessorId);
      Collections.rotate(members, -(lastIndex + 1));
      Optional<Peer> successor = members.stream().filter(this::acceptsBlobs).findFirst();
      if (successor.isPresent()) {
        lastSuccessorId = successor.get().id();
        transferLeadership(lastSuccessorId);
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
