package isofarm.coordinator.state;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Submission;
import isofarm.config.Campaign;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** The life cycle of campaigns. */
final class CampaignRules {
  /** At least this share of the time between the start and the deadline is left for draining. */
  private static final double MIN_DRAIN_SHARE = 0.1;

  private static final int BACKLOG_SAFETY_FACTOR = 2;

  private CampaignRules() {}

  static String submitCampaign(FarmState state, Submission submission) {
    for (CampaignRecord existing : state.campaigns) {
      if (existing.header.submission().idempotencyKey().equals(submission.idempotencyKey())) {
        return resubmitCampaign(state, existing, submission);
      }
    }
    Instant time = state.clock.getWallTime();
    String bundleHash = submission.bundleHash();
    if (bundleHash != null && state.bundles.replace(bundleHash, time) == null) {
      throw FarmState.describeMissing("bundle", bundleHash);
    }
    int index = state.campaigns.size();
    CampaignRecord campaign =
        new CampaignRecord(new CampaignRecord.Header(index, submission, time));
    state.campaigns.add(campaign);
    state.activeIndexes.add(index);
    return campaign.getId();
  }

  static String cancelCampaign(FarmState state, String campaignId) {
    CampaignRecord campaign = state.getCampaign(campaignId);
    if (!campaign.state.hasEnded()) {
      endCampaign(state, campaign, CampaignState.CANCELLED);
    }
    return campaign.getId();
  }

  /** Returns the active campaigns that do not wait for an earlier one. */
  static List<CampaignRecord> listRunnableCampaigns(FarmState state) {
    return state.listActiveCampaigns().stream()
        .filter(
            campaign ->
                campaign.state != CampaignState.QUEUED
                    || !campaign.header.submission().queued()
                    || campaign.header.index() == state.activeIndexes.first())
        .toList();
  }

  /** Starts the clocks of the runnable campaigns; a worker is asking for a task. */
  static void startCampaigns(FarmState state) {
    for (CampaignRecord campaign : listRunnableCampaigns(state)) {
      if (campaign.state == CampaignState.QUEUED) {
        campaign.state = CampaignState.FUZZING;
        campaign.startedAt = state.clock.getWallTime();
        campaign.startMillis = state.getNow();
        campaign.fuzzEndMillis = state.getNow() + campaign.getCampaign().duration().toMillis();
        RetestRules.queueRetests(state, campaign);
      }
      updateFuzzing(state, campaign);
    }
  }

  /** Applies the passage of time to each active campaign. */
  static void updateCampaigns(FarmState state) {
    for (CampaignRecord campaign : state.listActiveCampaigns()) {
      updateFuzzing(state, campaign);
      ShrinkOrder.sortQueueIfDue(state, campaign);
      campaign.counters.sampleProgress(
          campaign.getElapsedSeconds(state.getNow()), campaign.caseIds.size());
      if (SetupRules.findFatalFailure(state, campaign).isPresent()
          || getMillisToDeadline(state, campaign) <= 0
          || hasDrained(state, campaign)) {
        campaign.failure = SetupRules.findFinalFailure(campaign).orElse(null);
        endCampaign(
            state,
            campaign,
            campaign.failure == null ? CampaignState.FINISHED : CampaignState.FAILED);
      }
    }
  }

  /** Lets a campaign that finished early shrink a late finding in the rest of its drain time. */
  static void reopenForLateFinding(FarmState state, CampaignRecord campaign) {
    if (campaign.state == CampaignState.FINISHED
        && state.getNow() < campaign.drainEndMillis
        && getMillisToDeadline(state, campaign) > 0) {
      reopenCampaign(state, campaign);
    }
  }

  private static String resubmitCampaign(
      FarmState state, CampaignRecord campaign, Submission submission) {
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
    if (submission.resume()) {
      resumeCampaign(state, campaign, given.drainTimeout());
    }
    return campaign.getId();
  }

  private static void resumeCampaign(
      FarmState state, CampaignRecord campaign, Duration drainTimeout) {
    state.listLeases(campaign).forEach(lease -> LeaseRules.releaseLease(state, lease));
    FindingRules.requeueFailedShrinks(state, campaign);
    campaign.drainEndMillis = state.getNow() + drainTimeout.toMillis();
    if (campaign.state.hasEnded() && campaign.jobs.countQueued() > 0) {
      campaign.resumed = true;
      campaign.failure = null;
      reopenCampaign(state, campaign);
    }
  }

  private static void reopenCampaign(FarmState state, CampaignRecord campaign) {
    campaign.state = CampaignState.DRAINING;
    campaign.endedAt = null;
    state.activeIndexes.add(campaign.header.index());
  }

  private static void updateFuzzing(FarmState state, CampaignRecord campaign) {
    if (campaign.state == CampaignState.FUZZING
        && (state.getNow() >= campaign.fuzzEndMillis || isDeadlineNear(state, campaign))) {
      campaign.state = CampaignState.DRAINING;
      campaign.fuzzEndMillis = state.getNow();
      campaign.drainEndMillis = state.getNow() + campaign.getCampaign().drainTimeout().toMillis();
    }
  }

  /** Returns whether the time left is needed to shrink the backlog at the measured mean rate. */
  private static boolean isDeadlineNear(FarmState state, CampaignRecord campaign) {
    if (campaign.getCampaign().deadline() == null) {
      return false;
    }
    long leftMillis = getMillisToDeadline(state, campaign);
    double totalMillis = leftMillis + (double) (state.getNow() - campaign.startMillis);
    double meanMillis = (double) campaign.shrinkMillis / Math.max(1, campaign.completedShrinkCount);
    double roundCount =
        Math.ceil(
            (double) campaign.jobs.countUnfinishedReplays() / Math.max(1, state.liveSlotCount));
    double neededMillis =
        Math.max(MIN_DRAIN_SHARE * totalMillis, BACKLOG_SAFETY_FACTOR * roundCount * meanMillis);
    return leftMillis
        <= Math.min(neededMillis, (double) campaign.getCampaign().drainTimeout().toMillis());
  }

  private static long getMillisToDeadline(FarmState state, CampaignRecord campaign) {
    Instant deadline = campaign.getCampaign().deadline();
    return deadline == null || campaign.resumed
        ? Long.MAX_VALUE
        : deadline.toEpochMilli() - state.clock.getWallTime().toEpochMilli();
  }

  private static boolean hasDrained(FarmState state, CampaignRecord campaign) {
    if (campaign.state != CampaignState.DRAINING) {
      return false;
    }
    boolean isIdle =
        campaign.jobs.countQueued() + campaign.jobs.countLeased() == 0
            && state.workers.values().stream()
                .noneMatch(worker -> worker.live && worker.spooledFindingCount > 0);
    return isIdle || state.getNow() >= campaign.drainEndMillis;
  }

  /** Unfinished jobs stay queued, which accounts for them and lets the campaign resume. */
  private static void endCampaign(
      FarmState state, CampaignRecord campaign, CampaignState endState) {
    state.listLeases(campaign).forEach(lease -> LeaseRules.releaseLease(state, lease));
    if (campaign.state == CampaignState.FUZZING) {
      campaign.fuzzEndMillis = state.getNow();
    }
    campaign.state = endState;
    campaign.endedAt = state.clock.getWallTime();
    campaign.endMillis = state.getNow();
    campaign.setupFailures.clear();
    state.activeIndexes.remove(campaign.header.index());
  }
}
