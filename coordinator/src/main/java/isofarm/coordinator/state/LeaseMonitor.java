package isofarm.coordinator.state;

import isofarm.api.work.Heartbeat;
import isofarm.base.Durations;
import isofarm.config.TargetSpec;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compares the tasks that heartbeats list with their workers' leases. It works in the leader's
 * memory, and only its revocations are logged. An instance serves one term, at whose start each
 * lease gets full timeouts. The silence of a whole worker is logged, and carries over (P4).
 */
public final class LeaseMonitor {
  private static final long OMISSION_TIMEOUT_MILLIS = 15_000;

  private final Timeouts timeouts;
  private final Map<String, Comparison> comparisonsByWorkerId = new HashMap<>();

  /** The cluster time of the term's first tick, or -1 before it. */
  private long termStartMillis = -1;

  /** The tasks of {@code heartbeat} that had no lease at the given state of {@code worker}. */
  private record Comparison(
      Heartbeat heartbeat,
      @Nullable WorkerRecord worker,
      long revokedLeaseCount,
      List<Long> droppedIds) {}

  public LeaseMonitor(Timeouts timeouts) {
    this.timeouts = timeouts;
  }

  /** Reads the {@code heartbeats} of the latest tick, and returns the revocations that are due. */
  public List<Command> observeHeartbeats(StateView view, List<Heartbeat> heartbeats) {
    FarmState state = view.state;
    if (termStartMillis < 0) {
      termStartMillis = state.getNow();
    }
    List<Command> revocations = new ArrayList<>();
    for (Heartbeat heartbeat : heartbeats) {
      Map<Long, Heartbeat.HeldTask> heldTasks = new HashMap<>();
      heartbeat.tasks().forEach(held -> heldTasks.put(held.taskId(), held));
      for (Lease lease : state.getLeaseIndex().getLeases(heartbeat.worker().id())) {
        observeLease(state, lease, heldTasks.get(lease.getTask().taskId()))
            .ifPresent(revocations::add);
      }
    }
    return revocations;
  }

  /**
   * Returns by worker id the tasks of the workers' latest {@code heartbeats} that have no lease. It
   * reads a worker's tasks only after a new heartbeat or a revocation.
   */
  public Map<String, List<Long>> listDroppedIds(StateView view, Map<String, Heartbeat> heartbeats) {
    comparisonsByWorkerId.keySet().retainAll(heartbeats.keySet());
    Map<String, List<Long>> droppedIds = new HashMap<>();
    heartbeats.forEach(
        (workerId, heartbeat) -> {
          WorkerRecord worker = view.state.workers.get(workerId);
          Comparison comparison = comparisonsByWorkerId.get(workerId);
          if (comparison == null || !isCurrent(comparison, heartbeat, worker)) {
            comparison = compareTasks(heartbeat, worker);
            comparisonsByWorkerId.put(workerId, comparison);
          }
          if (!comparison.droppedIds.isEmpty()) {
            droppedIds.put(workerId, comparison.droppedIds);
          }
        });
    return droppedIds;
  }

  @SuppressWarnings("ReferenceEquality") // Equality would read every task.
  private static boolean isCurrent(
      Comparison comparison, Heartbeat heartbeat, @Nullable WorkerRecord worker) {
    return comparison.heartbeat == heartbeat
        && comparison.worker == worker
        && (worker == null || comparison.revokedLeaseCount == worker.revokedLeaseCount);
  }

  private static Comparison compareTasks(Heartbeat heartbeat, @Nullable WorkerRecord worker) {
    List<Long> droppedIds = new ArrayList<>();
    for (Heartbeat.HeldTask held : heartbeat.tasks()) {
      // After a restore, the id can be unissued, or belong to another worker's lease.
      if (worker == null
          || !(worker.taskIds.contains(held.taskId()) || worker.wasRecorded(held.taskId()))) {
        droppedIds.add(held.taskId());
      }
    }
    return new Comparison(
        heartbeat, worker, worker == null ? 0 : worker.revokedLeaseCount, List.copyOf(droppedIds));
  }

  private Optional<Command> observeLease(
      FarmState state, Lease lease, Heartbeat.@Nullable HeldTask held) {
    long nowMillis = state.getNow();
    long taskId = lease.getTask().taskId();
    if (held == null) {
      // One omission proves nothing: that heartbeat may have been built before the lease.
      boolean isDue =
          ++lease.omissionCount >= 2
              && nowMillis - Math.max(lease.listedMillis, termStartMillis)
                  >= Math.min(OMISSION_TIMEOUT_MILLIS, timeouts.lease().toMillis());
      return isDue ? Optional.of(new Command.RevokeLease(taskId, null)) : Optional.empty();
    }
    lease.omissionCount = 0;
    lease.listedMillis = nowMillis;
    lease.transactionCount = held.transactionCount();
    if (held.progress() != lease.progress) {
      lease.progress = held.progress();
      lease.progressMillis = nowMillis;
      return Optional.empty();
    }
    TargetSpec target = state.getCampaign(lease.getTask().campaignId()).getCampaign().target();
    Duration timeout =
        timeouts.progress().plus(target.startTimeout()).plus(target.statementTimeout());
    return nowMillis - Math.max(lease.progressMillis, termStartMillis) < timeout.toMillis()
        ? Optional.empty()
        : Optional.of(
            new Command.RevokeLease(
                taskId, "the task made no progress for " + Durations.formatDuration(timeout)));
  }
}
