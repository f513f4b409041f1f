package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The facts about a campaign's work that its other records lack. Empty before format 5. */
@Stored
final class WorkLedger {
  /** The time of the submission by the cluster's clocks, of which the leader's can be wrong. */
  @Nullable Instant agreedSubmissionTime;

  /** The core time of the fuzz leases that does not count as work. */
  long uncountedMillis;

  /** The longest fuzz lease that ended without a result. */
  long longestLostRunMillis;

  /** The runs whose result arrived in the drain, which ends them early. */
  long shortenedRunCount;

  int restoreCount;

  void recordLostRun(FarmState state, Lease lease) {
    if (!state.isEntryBeforeFormat5()) {
      discountLease(state, lease, lease.startMillis);
      longestLostRunMillis = Math.max(longestLostRunMillis, state.getNow() - lease.startMillis);
    }
  }

  /** A result can wait for its delivery while the slot runs its next task. */
  void recordCompletedRun(FarmState state, Lease lease) {
    if (!state.isEntryBeforeFormat5()) {
      state.findNextLease(lease).ifPresent(next -> discountLease(state, lease, next.startMillis));
      if (state.getCampaign(lease.getTask().campaignId()).state == CampaignState.DRAINING) {
        shortenedRunCount++;
      }
    }
  }

  private void discountLease(FarmState state, Lease lease, long fromMillis) {
    uncountedMillis += (state.getNow() - fromMillis) * lease.grant.coreCount();
  }
}
