package isofarm.replication.server;

import isofarm.replication.ReplicaStatus.Role;
import isofarm.replication.concurrent.PeriodicTask;
import isofarm.replication.raft.RaftNode;
import isofarm.replication.state.LogCommand;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compacts the log by size and, on the leader, advances epochs. */
final class LogMaintenance implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogMaintenance.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final long SNAPSHOT_INTERVAL_BYTES = 64L << 20;

  private final ReplicaResources resources;
  private final RaftNode node;

  private final PeriodicTask task;
  private long observedEpoch;
  private long epochStartNanos = System.nanoTime();

  LogMaintenance(ReplicaResources resources, RaftNode node) {
    this.resources = resources;
    this.node = node;
    this.task = PeriodicTask.startTask("log-maintenance", this::maintainLog);
  }

  private Duration maintainLog() throws InterruptedException {
    if (node.getBytesSinceSnapshot() > SNAPSHOT_INTERVAL_BYTES) {
      awaitRequest(node.getRequests().compactLog());
    }
    boolean epochDue = isEpochDue();
    if (epochDue && node.getRole() == Role.LEADER) {
      awaitRequest(node.submitCommand(new LogCommand.AdvanceEpoch()));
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
