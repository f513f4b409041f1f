package isofarm.coordinator.state;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Submission;
import isofarm.config.Campaign;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.work.WorkFloor;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** The life cycle of campaigns. */
final class CampaignRules {

  private CampaignRules() {}

  static String submitCampaign(FarmState state, Command.Submit submit) {
    Submission submission = submit.submission();
    requirePermittedName(state, submission);
    for (CampaignRecord existing : state.campaigns) {
      if (existing.header.submission().hasSameKey(submission)) {
        return resubmitCampaign(state, existing, submit);
      }
    }
    Instant time = state.clock.getWallTime();
    for (String bundleHash : submission.listBundleHashes()) {
      if (state.bundles.replace(bundleHash, state.clock.getRetentionStart()) == null) {
        throw FarmState.describeMissing("bundle", bundleHash);
      }
    }
    int index = state.campaigns.size();
    CampaignRecord campaign =
        new CampaignRecord(new CampaignRecord.Header(index, submission.withDataDigests(""), time));
    if (!submission.dataDigests().isEmpty()) {
      state.dataDigests.put(campaign.getId(), submission.dataDigests());
    }

    campaign.baselineId =
        submission.campaign().baseline() == null
            ? submit.previousCampaignId()
            : campaign.getId() + CampaignDefinition.BASELINE_SUFFIX;
    if (!state.isEntryBeforeFormat5()) {
      campaign.work.agreedSubmissionTime = state.clock.getAgreedTime();
    }
    state.campaigns.add(campaign);
    state.activeIndexes.add(index);
    return campaign.getId();
  }

  /** In a command such as {@code report}, a name stands for its latest campaign. */
  private static void requirePermittedName(FarmState state, Submission submission) {
    String name = submission.campaign().name();
    if (submission.restricted()
        && state.campaigns.stream()
            .map(campaign -> campaign.header.submission())
            .anyMatch(earlier -> !earlier.restricted() && earlier.campaign().name().equals(name))) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "the name '"
              + name
              + "' belongs to the admin token; choose another for the submit token");
    }
  }

  static String cancelCampaign(FarmState state, Command.Cancel cancel) {
    CampaignRecord campaign = state.getCampaign(cancel.campaignId());
    if (!campaign.state.hasEnded()) {
      endCampaign(state, campaign, CampaignState.CANCELLED);
    }
    if (cancel.unreported() && campaign.findDelivery().isPresent()) {
      campaign.state = CampaignState.CANCELLED;
      campaign.firstEnd = null;
    }
    return campaign.getId();
  }

  static String awaitVerdict(FarmState state, String campaignId) {
    CampaignRecord campaign = state.getCampaign(campaignId);
    campaign.hasWaitingClient |= campaign.findFirstEnd().isEmpty();
    return campaign.getId();
  }

  static String acknowledgeVerdict(FarmState state, String campaignId) {
    CampaignRecord campaign = state.getCampaign(campaignId);
    if (campaign.lacksAcknowledgement() && campaign.findFirstEnd().isPresent()) {
      campaign.verdictAcknowledged = true;
      campaign.acknowledgedMillis = state.getNow();
    }
    return campaign.getId();
  }

  /** The campaign can have ended between the rollback and its detection. */
  static void recordRollback(FarmState state, String campaignId) {
    CampaignRecord campaign = state.getCampaign(campaignId);
    campaign.work.restoreCount++;
    if (campaign.state == CampaignState.FINISHED) {
      campaign.shortfall = WorkFloor.RESTORE_SHORTFALL;
    }
  }

  static void startCampaign(FarmState state, Command.StartCampaign start) {
    CampaignRecord campaign = state.getCampaign(start.campaignId());
    if (campaign.state == CampaignState.QUEUED) {
      campaign.startedAt = state.clock.getWallTime();

      campaign.startMillis = state.getNow();
      if (start.previousCampaignId() != null && campaign.getCampaign().baseline() == null) {
        campaign.baselineId = start.previousCampaignId();
      }
      activateCampaign(state, campaign, CampaignState.FUZZING);
      campaign.waivedIds.addAll(start.waivedIds());
      if (start.plan() != null) {
        Format4Rules.dateEarlierMutings(state, campaign);
        Format4Rules.applyPlan(state, campaign, start.plan());
      }
    }
  }

  static void changePhase(FarmState state, Command.ChangePhase change) {
    CampaignRecord campaign = state.getCampaign(change.campaignId());
    if (campaign.state != change.from()
        || campaign.archive != null
        || (change.findingCount() != null && change.findingCount() != campaign.findingIds.size())) {
      return;
    }
    campaign.failure = change.failure();
    CampaignRecord.End firstEnd = campaign.firstEnd;
    if (change.to() == CampaignState.FINISHED && firstEnd != null) {
      // A further drain does not replace the fuzzing that a cancellation or a failure prevented.
      campaign.failure = firstEnd.failure();
      endCampaign(state, campaign, firstEnd.state());
    } else if (change.to().hasEnded()) {
      if (firstEnd == null) {
        campaign.shortfall = change.shortfall();
      }
      endCampaign(state, campaign, change.to());
    } else {
      activateCampaign(state, campaign, change.to());
    }
  }

  static void extendFuzzing(FarmState state, Command.ExtendFuzzing extension) {
    CampaignRecord campaign = state.getCampaign(extension.campaignId());
    if (campaign.state == CampaignState.DRAINING) {
      campaign.extensionCount++;
      campaign.seedCountBeforeExtension = campaign.counters.seedCount;
      campaign.extensionMillis +=
          state.getNow() + extension.durationMillis() - campaign.computeDurationEndMillis();
      activateCampaign(state, campaign, CampaignState.FUZZING);
    }
  }

  static void removeBundles(FarmState state, List<String> hashes) {
    for (String hash : hashes) {
      if (state.listActiveCampaigns().stream()
          .noneMatch(campaign -> Definitions.listBundleHashes(state, campaign).contains(hash))) {
        state.bundles.remove(hash);
      }
    }
    state
        .dataDigests
        .keySet()
        .removeIf(
            id ->
                state.getCampaign(id).header.submission().listBundleHashes().stream()
                    .noneMatch(state.bundles::containsKey));
  }

  private static String resubmitCampaign(
      FarmState state, CampaignRecord campaign, Command.Submit submit) {
    Submission submission = submit.submission();
    Campaign stored = campaign.getCampaign();
    Campaign given = submission.campaign();
    if (!stored.target().equals(given.target())
        || stored.isolation() != given.isolation()
        || stored.model() != given.model()
        || !Objects.equals(campaign.header.submission().bundleHash(), submission.bundleHash())) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "idempotency key '"
              + submission.idempotencyKey()
              + "' belongs to campaign "
              + campaign.getId()
              + ", which has a different target, bundle, isolation or model");
    }
    if (submission.resume() && campaign.archive == null) {
      resumeCampaign(state, campaign, given.drainTimeout(), submit.reopens());
    }
    return campaign.getId();
  }

  private static void resumeCampaign(
      FarmState state, CampaignRecord campaign, Duration drainTimeout, boolean reopens) {
    state.listLeases(campaign).forEach(lease -> LeaseRules.revokeLease(state, lease, null));
    campaign.jobs.values().forEach(JobRecord::resetFailures);
    campaign.usedSlots.clear();
    campaign.backlog = null;
    campaign.drainEndMillis = state.getNow() + drainTimeout.toMillis();
    if (campaign.state.hasEnded() && reopens) {
      campaign.resumed = true;
      campaign.failure = null;
      activateCampaign(state, campaign, CampaignState.DRAINING);
    }
  }

  private static void activateCampaign(
      FarmState state, CampaignRecord campaign, CampaignState phase) {
    if (phase == CampaignState.FUZZING) {
      campaign.fuzzEndMillis = campaign.computeDurationEndMillis();
    } else if (campaign.state == CampaignState.FUZZING) {
      campaign.fuzzEndMillis =
          state.isEntryBeforeFormat5()
              ? Math.min(campaign.fuzzEndMillis, state.getNow())
              : state.getNow();
      campaign.drainEndMillis =
          campaign.fuzzEndMillis + campaign.getCampaign().drainTimeout().toMillis();
    }
    if (!state.isEntryBeforeFormat4()) {
      campaign.firstEnd = campaign.findFirstEnd().orElse(null);
    }
    campaign.state = phase;
    campaign.endedAt = null;
    campaign.openRetestIds = null;
    campaign.isConverted = false;
    state.activeIndexes.add(campaign.header.index());
  }

  private static void endCampaign(
      FarmState state, CampaignRecord campaign, CampaignState endState) {
    for (Lease lease : state.listLeases(campaign)) {
      LeaseRules.revokeLease(state, lease, null);
    }
    if (campaign.state == CampaignState.FUZZING) {
      campaign.fuzzEndMillis = state.getNow();
    }
    campaign.state = endState;
    campaign.grouping.matchesRaces = !state.isEntryBeforeFormat6();
    campaign.endedAt = state.clock.getWallTime();
    campaign.endMillis = state.getNow();
    campaign.setupFailures.clear();
    campaign.usedSlots.clear();
    state.activeIndexes.remove(campaign.header.index());
  }
}
