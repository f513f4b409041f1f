package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import java.util.Comparator;
import java.util.List;

/** Frees a slot for a campaign that has none, because a shrink can hold one for hours. */
final class PreemptionRules {
  private static final long STARVATION_TIMEOUT_MILLIS = 30_000;

  private PreemptionRules() {}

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
