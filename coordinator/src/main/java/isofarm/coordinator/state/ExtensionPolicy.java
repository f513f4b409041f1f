package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Task;
import isofarm.coordinator.command.Command;
import isofarm.history.run.EvidenceRules;
import isofarm.history.run.RunStatistics;

/** Decides whether a campaign fuzzes beyond its duration, because set-up left too little of it. */
final class ExtensionPolicy {
  static final long MIN_EXTENSION_MILLIS = 5_000;
  private static final long MAX_EXTENSION_MILLIS = 300_000;
  private static final int MAX_EXTENSION_COUNT = 3;

  /**
   * Twice the operations that reach the floor of 25 effective ones at the lowest accepted share,
   * 2%. A larger sample without evidence shows a property of the target.
   */
  private static final long SUFFICIENT_OPERATION_COUNT = 2_500;

  private ExtensionPolicy() {}

  /** Returns whether all runs have ended, and too few statements were sent for a verdict. */
  static boolean isExtensionDue(FarmState state, CampaignRecord campaign) {
    return campaign.state == CampaignState.DRAINING
        && campaign.endMillis == 0
        && campaign.extensionCount < MAX_EXTENSION_COUNT
        // Retests that occupy the slots would consume every further extension too.
        && (campaign.extensionCount == 0 || !hasOpenRetest(state, campaign))
        && campaign.getCampaign().seedCount() == null
        && !WorkPolicy.hasUnfinishedSeeds(campaign)
        && campaign.counters.seedCount > 0
        && state.liveSlotCount > 0
        && (lacksEvidence(campaign) || hasOnlyShortFirstRuns(state, campaign));
  }

  /** A late start can cut every slot's first run just above the evidence floor. */
  private static boolean hasOnlyShortFirstRuns(FarmState state, CampaignRecord campaign) {
    return campaign.extensionCount == 0
        && campaign.findingIds.isEmpty()
        // Runs of format 1 have no evidence counts, and keep their verdict.
        && !campaign.counters.statistics.evidence().effectiveCounts().isEmpty()
        && campaign.counters.seedCount <= state.liveSlotCount
        && campaign.counters.targetFailureCount == 0
        && campaign.counters.statistics.operationCount() < SUFFICIENT_OPERATION_COUNT;
  }

  /** Returns whether a run of the present extension has completed the evidence. */
  static boolean isExtensionComplete(CampaignRecord campaign) {
    return campaign.extensionCount > 0
        && campaign.counters.seedCount > campaign.seedCountBeforeExtension
        && !lacksEvidence(campaign);
  }

  private static boolean lacksEvidence(CampaignRecord campaign) {
    RunStatistics statistics = campaign.counters.statistics;
    boolean isSmall = statistics.operationCount() < SUFFICIENT_OPERATION_COUNT;
    boolean lacksFault =
        !statistics
            .evidence()
            .listUninjectedFaults(campaign.getCampaign().target().faults())
            .isEmpty();
    return campaign.counters.targetFailureCount == 0
        && ((lacksFault && (isSmall || campaign.findingIds.isEmpty()))
            || (isSmall && EvidenceRules.findCampaignDeficit(statistics).isPresent()));
  }

  /** The elapsed time includes a whole set-up, so an extension of that length outlasts another. */
  static Command createExtension(FarmState state, CampaignRecord campaign) {
    long elapsedMillis = state.getNow() - campaign.startMillis;
    return new Command.ExtendFuzzing(
        campaign.getId(),
        Math.max(MIN_EXTENSION_MILLIS, Math.min(elapsedMillis, MAX_EXTENSION_MILLIS)));
  }

  private static boolean hasOpenRetest(FarmState state, CampaignRecord campaign) {
    return state.getBacklog(campaign).listJobs().stream()
        .anyMatch(job -> job.task() instanceof Task.Retest);
  }
}
