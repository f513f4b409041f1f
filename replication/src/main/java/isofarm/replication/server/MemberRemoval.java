package isofarm.replication.server;

import isofarm.replication.Peer;
import isofarm.replication.concurrent.PeriodicTask;
import isofarm.replication.raft.RaftNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Stops the server of an outgoing member once the change no longer needs its vote. No leader sends
 * that member the final membership, so it asks the new members. The restarted server has the same
 * log and is closed. It keeps running, so that it can be added again.
 */
final class MemberRemoval implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final String selfId;
  private final RaftNode node;
  private final BooleanSupplier isOpen;
  private final Function<Peer, Optional<PeerReport>> reports;
  private final PeriodicTask task;

  MemberRemoval(
      String selfId,
      RaftNode node,
      BooleanSupplier isOpen,
      Function<Peer, Optional<PeerReport>> reports) {
    this.selfId = selfId;
    this.node = node;
    this.isOpen = isOpen;
    this.reports = reports;
    this.task = PeriodicTask.startTask("member-removal", this::checkMembers);
  }

  private Duration checkMembers() {
    if (isOpen.getAsBoolean() && node.isOutgoingMember()) {
      List<Peer> newMembers = node.listMemberships().get(0);
      if (2 * newMembers.stream().filter(this::hasRemovedSelf).count() > newMembers.size()) {
        node.recordRemoval();
      }
    }
    return INTERVAL;
  }

  private boolean hasRemovedSelf(Peer member) {
    return reports
        .apply(member)
        .filter(report -> report.lastEntry().compareTo(node.getLastEntry()) > 0)
        .filter(report -> report.members().stream().noneMatch(peer -> peer.id().equals(selfId)))
        .isPresent();
  }

  @Override
  public void close() {
    task.close();
  }
}
