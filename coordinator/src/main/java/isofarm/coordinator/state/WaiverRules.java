package isofarm.coordinator.state;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.WaiverRecord;
import isofarm.verdict.Waiver;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Writes and withdraws waivers. */
final class WaiverRules {
  private WaiverRules() {}

  /** Replaces the accepted build of a name, from the campaign {@code campaignId} on. */
  static String acceptBuild(FarmState state, String campaignId) {
    CampaignRecord campaign = state.getCampaign(campaignId);
    if (campaign.startedAt == null) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "campaign " + campaign.getId() + " has not started, so its build cannot be accepted");
    }
    requireStoredBuild(state, campaign, "accepted");
    campaign.isConverted = false;
    addWaiver(state, new WaiverRecord(Waiver.Kind.ACCEPTED, campaign.getId(), null, List.of()));
    return campaign.getId();
  }

  /** Stores what the leader has derived from an ended campaign. */
  static void recordVerdict(FarmState state, Command.RecordVerdict verdict) {
    CampaignRecord campaign = state.getCampaign(verdict.campaignId());
    if (!campaign.state.hasEnded()) {
      return;
    }
    if (campaign.openRetestIds == null) {
      campaign.openRetestIds = new TreeSet<>(verdict.openRetestIds());
      campaign.isComplete = verdict.isComplete();
    }
    List<String> reportedIds = verdict.reportedIds();
    if (reportedIds != null && !campaign.hasReportedWaiver) {
      campaign.hasReportedWaiver = true;
      if (!reportedIds.isEmpty()) {
        addWaiver(
            state, new WaiverRecord(Waiver.Kind.REPORTED, campaign.getId(), null, reportedIds));
      }
    }
  }

  /** A waiver that is written again becomes the latest. */
  static void addWaiver(FarmState state, WaiverRecord waiver) {
    state.waivers.remove(waiver);
    state.waivers.add(waiver);
  }

  static void withdrawGroup(FarmState state, String groupId) {
    for (List<WaiverRecord> waivers : List.of(state.waivers, state.endedMutings)) {
      waivers.removeIf(
          waiver ->
              waiver.groupId() != null
                  && GroupRules.resolveMerges(state, waiver.groupId()).equals(groupId));
    }
  }

  /** Replaces each muting that lists one of {@code memberIds} by one that lists only the others. */
  static void withdrawMembers(FarmState state, Collection<String> memberIds) {
    Set<String> withdrawnIds = Set.copyOf(memberIds);
    state.waivers.replaceAll(
        waiver ->
            waiver.kind() == Waiver.Kind.MUTED
                ? new WaiverRecord(
                    waiver.kind(),
                    waiver.campaignId(),
                    waiver.groupId(),
                    waiver.memberIds().stream().filter(id -> !withdrawnIds.contains(id)).toList())
                : waiver);
    state.waivers.removeIf(
        waiver -> waiver.kind() == Waiver.Kind.MUTED && waiver.memberIds().isEmpty());
  }

  /** Later failures are replayed on a waived build, so it must be stored. */
  static void requireStoredBuild(FarmState state, CampaignRecord campaign, String action) {
    if (!state.hasStoredBuild(campaign)) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "the build of campaign "
              + campaign.getId()
              + " is not stored, so its failures cannot be "
              + action
              + "; run a new campaign, and set target.bundle if that is not stored either");
    }
  }
}
