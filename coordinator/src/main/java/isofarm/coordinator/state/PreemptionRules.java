package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Task;
import java.util.Comparator;
import java.util.List;

/** Frees slots for waiting work, because a shrink or a slow target's run can hold one for hours. */
final class PreemptionRules {
  private static final long STARVATION_TIMEOUT_MILLIS = 30_000;

  /** A younger run has not amortized the start of a slow target. */
  private static final long MIN_YIELDING_RUN_MILLIS = 120_000;

  /** Most of a long queue may not start yet, so only one slot in this many is freed at a time. */
  private static final int SLOTS_PER_YIELD = 8;

  private PreemptionRules() {}

  /**
   * Returns whether {@code lease} is a run that should end early, because shrinks or {@code
   * trialCount} trials wait, and {@code max_instances} may leave them no standby slot. The oldest
   * runs yield, so the choice stays the same until they have ended.
   */
  static boolean shouldYield(FarmState state, Lease lease, int trialCount) {
    CampaignRecord campaign = state.getCampaign(lease.getTask().campaignId());
    if (!(lease.getTask() instanceof Task.Fuzz)
        || campaign.getCampaign().target().maxInstances() == null
        || state.getNow() - lease.grant.startMillis() < MIN_YIELDING_RUN_MILLIS) {
      return false;
    }
    int shrinkCount =
        TaskSelection.hasStartableShrink(state)
            ? Math.min(
                campaign.jobs.getQueue(TaskKind.SHRINK).size(),
                1 + state.liveSlotCount / SLOTS_PER_YIELD)
            : 0;
    return state.listLeases(campaign).stream()
        .filter(each -> each.getTask() instanceof Task.Fuzz)
        .limit((long) shrinkCount + trialCount)
        .anyMatch(lease::equals);
  }

  static void preemptForStarvedCampaigns(FarmState state) {
    List<CampaignRecord> runnable = CampaignRules.listRunnableCampaigns(state);
    for (CampaignRecord campaign : state.listActiveCampaigns()) {
      if (!runnable.contains(campaign) || !isWaitingForSlot(campaign)) {
        campaign.starvedSinceMillis = null;
      } else if (campaign.starvedSinceMillis == null) {
        campaign.starvedSinceMillis = state.getNow();
      } else if (state.getNow() - campaign.starvedSinceMillis >= STARVATION_TIMEOUT_MILLIS) {
        campaign.starvedSinceMillis = null;
        releaseNewestLease(state, runnable);
      }
    }
  }

  /** A campaign whose target does not start would only waste the slot. */
  private static boolean isWaitingForSlot(CampaignRecord campaign) {
    return campaign.jobs.countLeased() == 0
        && campaign.setupFailures.isEmpty()
        && (campaign.state != CampaignState.DRAINING || campaign.jobs.countQueued() > 0);
  }

  /** The newest lease loses the least work. A campaign never loses its only one. */
  private static void releaseNewestLease(FarmState state, List<CampaignRecord> campaigns) {
    campaigns.stream()
        .max(Comparator.comparingInt(campaign -> campaign.jobs.countLeased()))
        .map(state::listLeases)
        .filter(leases -> leases.size() > 1)
        .ifPresent(leases -> LeaseRules.releaseLease(state, leases.get(leases.size() - 1)));
  }
}
