package isofarm.coordinator.leader;

import isofarm.api.LogMark;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.state.StateView;
import isofarm.replication.ReplicaStatus;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects from a client's {@link LogMark} that acknowledged commands are gone, which the recovery
 * gate cannot see on a single replica or after a forced cold start. The campaigns that were running
 * may have lost findings, and can then no longer pass. Thread-safe.
 */
public final class RollbackDetector {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

  private final ReplicatedState state;
  private volatile Leadership leadership = new Leadership(-1, 0, 0, List.of());
  private volatile long recordedLeadershipId;

  /**
   * One term of this replica as the leader.
   *
   * @param startIndex at least the index of every reply of an earlier leader, unless that is lost
   * @param campaignIds the campaigns that had not ended then
   */
  private record Leadership(long term, long id, long startIndex, List<String> campaignIds) {}

  RollbackDetector(ReplicatedState state) {
    this.state = state;
  }

  /** The caller has committed a command in {@code term}, and has made no decision in it. */
  void recordLeadership(long term) {
    if (leadership.term() != term) {
      leadership =
          new Leadership(
              term,
              new SecureRandom().nextLong(1, 1L << 59),
              getAppliedIndex(),
              List.copyOf(state.readLocal(StateView::listActiveCampaignIds)));
    }
  }

  /**
   * Returns the mark for a reply that is about to be sent, or null once the term has ended. The log
   * can then have entries after the successor's {@code startIndex}.
   */
  public @Nullable LogMark createMark() {
    Leadership current = leadership;
    ReplicaStatus status = state.getReplica().getStatus();
    return status.term() == current.term()
        ? new LogMark(current.id(), status.appliedIndex())
        : null;
  }

  /** Blocks only to record a rollback. This replica must be the confirmed leader. */
  public void checkMark(@Nullable LogMark mark) {
    Leadership current = leadership;
    if (mark == null || current.id() == recordedLeadershipId) {
      return;
    }
    long knownIndex =
        mark.leadershipId() == current.id() ? getAppliedIndex() : current.startIndex();
    if (mark.index() > knownIndex) {
      // The client may know a successor of this leader.
      state.confirmTerm(current.term());
      recordRollback(current, mark.index(), knownIndex);
    }
  }

  private synchronized void recordRollback(Leadership current, long seenIndex, long knownIndex) {
    if (current.id() != recordedLeadershipId) {
      LOG.error(
          "the state was lost or rolled back: a client has seen log index {}, and this log had {}; the campaigns {} cannot pass",
          seenIndex,
          knownIndex,
          current.campaignIds());
      state.submitCommand(new Command.RecordRollback(current.campaignIds()), Boolean.class).join();
      recordedLeadershipId = current.id();
    }
  }

  private long getAppliedIndex() {
    return state.getReplica().getStatus().appliedIndex();
  }
}
