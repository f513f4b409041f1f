package isofarm.coordinator.state;

import isofarm.api.work.ResultStatus;
import isofarm.coordinator.command.Command;

/** Applies offline results and checkpoints, which can arrive after their campaign's archiving. */
final class AmendmentRules {
  private AmendmentRules() {}

  /** A change of an archive stays in the live state until the campaign is archived again. */
  static Object amendCampaign(FarmState state, Command.AmendCampaign amendment) {
    CampaignRecord campaign = state.getCampaign(amendment.campaignId());
    if (campaign.state.hasEnded()) {
      campaign.amendmentCount++;
    }
    if (amendment.change() instanceof Command.SaveCheckpoint checkpoint) {
      if (campaign.archive == null || state.findings.containsKey(checkpoint.findingId())) {
        return FindingRules.saveCheckpoint(state, checkpoint);
      }
      deferChange(campaign, checkpoint);
      return checkpoint.schedule().size();
    }
    if (campaign.archive == null) {
      return ResultRules.recordOffline(state, (Command.RecordOffline) amendment.change());
    }
    deferChange(campaign, amendment.change());
    return ResultStatus.RECORDED;
  }

  /** Applies a deferred change to the state of an archive. A repetition changes nothing. */
  static void applyDeferredChange(FarmState archived, Command change) {
    if (change instanceof Command.RecordOffline result) {
      ResultRules.recordOffline(archived, result);
    } else if (change instanceof Command.SaveCheckpoint checkpoint
        && archived.findings.containsKey(checkpoint.findingId())) {
      FindingRules.saveCheckpoint(archived, checkpoint);
    }
  }

  private static void deferChange(CampaignRecord campaign, Command change) {
    campaign.deferredChanges.add(change);
    campaign.archiveOutdated = true;
  }
}
