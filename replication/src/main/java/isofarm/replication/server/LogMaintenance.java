package isofarm.replication.server;

import isofarm.replication.Peer;
import isofarm.replication.ReplicaStatus.Role;
import isofarm.replication.concurrent.PeriodicTask;
import isofarm.replication.gate.GateState;
import isofarm.replication.gate.RecoveryGate;
import isofarm.replication.raft.RaftNode;
import isofarm.replication.state.LogCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compacts the log by size and, on the leader, advances epochs and reacts to a full disk. */
final class LogMaintenance implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogMaintenance.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final long SNAPSHOT_INTERVAL_BYTES = 64L << 20;

  /** A leader with less space than this above the reserve is about to refuse uploads. */
  static final long BLOB_HEADROOM_BYTES = 16L << 20;

  private final ReplicaResources resources;
  private final RaftNode node;
  private final RecoveryGate gate;
  private final PeriodicTask task;
  private long observedEpoch;
  private long epochStartNanos = System.nanoTime();

  LogMaintenance(ReplicaResources resources, RaftNode node, RecoveryGate gate) {
    this.gate = gate;
    this.resources = resources;
    this.node = node;
    this.task = PeriodicTask.startTask("log-maintenance", this::maintainLog);
  }

  private Duration maintainLog() throws InterruptedException {
    if (node.getBytesSinceSnapshot() > SNAPSHOT_INTERVAL_BYTES) {
      awaitRequest(node.getRequests().compactLog());
    }
    boolean epochDue = isEpochDue();
    if (node.getRole() == Role.LEADER) {
      if (epochDue) {
        awaitRequest(node.submitCommand(new LogCommand.AdvanceEpoch()));
      }
      if (!resources.blobFiles().hasSpace(BLOB_HEADROOM_BYTES)) {
        transferToMemberWithSpace();
      }
    }
    return INTERVAL;
  }

  private boolean isEpochDue() {
    long epoch = resources.state().getEpoch();
    if (epoch != observedEpoch) {
      observedEpoch = epoch;
      epochStartNanos = System.nanoTime();
    }
    Duration interval = resources.config().tuning().collectionInterval();
    return System.nanoTime() - epochStartNanos >= interval.toNanos();
  }

  /** Uploads go to the leader, so its full disk would otherwise stop them for the whole group. */
  private void transferToMemberWithSpace() throws InterruptedException {
    for (Peer member : node.listMembers()) {
      if (!member.id().equals(resources.config().id()) && acceptsBlobs(member)) {
        LOG.warn("the disk is almost full; transferring leadership to {}", member.id());
        awaitRequest(node.getRequests().transferLeadership(member.id()));
        return;
      }
    }
  }

  private boolean acceptsBlobs(Peer member) {
    try {
      return PeerReport.requestReport(resources.client(), member, gate.createRequest())
          .filter(report -> report.state() == GateState.OPEN && report.hasSpace())
          .isPresent();
    } catch (IOException e) {
      return false;
    }
  }

  private static void awaitRequest(CompletableFuture<?> request) throws InterruptedException {
    try {
      request.get();
    } catch (ExecutionException e) {
      LOG.debug("a maintenance request failed and will be retried", e);
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
