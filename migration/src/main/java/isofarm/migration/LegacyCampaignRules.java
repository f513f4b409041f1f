package isofarm.migration;

import static isofarm.migration.LegacyState.requireCondition;
import static isofarm.migration.LegacyState.requireValue;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.api.campaign.CampaignState;
import isofarm.base.Json;
import isofarm.migration.LegacyCampaign.Failure;
import isofarm.migration.LegacyCampaign.SetupFailure;
import isofarm.migration.LegacyState.Lease;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The life cycle of campaigns and their bundles in format 1. */
record LegacyCampaignRules(LegacyState state) {
  private static final long START_GRACE_MILLIS = 2_000;
  private static final long STARVATION_TIMEOUT_MILLIS = 30_000;

  void submitCampaign(JsonNode submission) {
    for (LegacyCampaign existing : state.campaigns) {
      JsonNode stored = existing.header.path("submission");
      if (stored.path("idempotency_key").equals(submission.path("idempotency_key"))) {
        requireCondition(
            submission.path("resume").asBoolean()
                && Stream.of(
                        "/campaign/target",
                        "/campaign/isolation",
                        "/campaign/model",
                        "/bundle_hash")
                    .allMatch(path -> stored.at(path).equals(submission.at(path))));
        resumeCampaign(existing, Duration.parse(submission.at("/campaign/drain_timeout").asText()));
        return;
      }
    }
    if (submission.hasNonNull("bundle_hash")) {
      requireValue(
          state.bundles.replace(submission.path("bundle_hash").asText(), state.clock.wallTime()));
    }
    LegacyCampaign campaign = new LegacyCampaign();
    campaign.header =
        Json.MAPPER
            .createObjectNode()
            .put("index", state.campaigns.size())
            .put("submitted_at", state.clock.wallTime().toString())
            .set("submission", submission);
    state.campaigns.add(campaign);
  }

  void startCampaigns() {
    for (LegacyCampaign campaign : state.listRunnableCampaigns()) {
      if (campaign.state == CampaignState.QUEUED) {
        campaign.state = CampaignState.FUZZING;
        campaign.startedAt = state.clock.wallTime();
        campaign.startMillis = state.getNow();
        campaign.fuzzEndMillis = state.getNow() + campaign.getMillis("duration");
        new LegacyGroupRules(state).queueRetests(campaign);
      }
      updateFuzzing(campaign);
    }
  }

  void updateCampaigns() {
    for (LegacyCampaign campaign : state.listActiveCampaigns()) {
      updateFuzzing(campaign);
      new LegacyJobSelection(state, campaign).sortShrinksIfDue();
      campaign.sampleProgress(state.getNow());
      if (startsNowhere(campaign)
          || findFailureOfEveryRun(campaign).isPresent()
          || getMillisToDeadline(campaign) <= 0
          || hasDrained(campaign)) {
        campaign.failure =
            campaign.setupFailures.values().stream()
                .filter(unused -> !hasRun(campaign))
                .map(SetupFailure::last)
                .findFirst()
                .or(() -> findFailureOfEveryRun(campaign))
                .orElse(null);
        endCampaign(
            campaign, campaign.failure == null ? CampaignState.FINISHED : CampaignState.FAILED);
      }
    }
    preemptForStarvedCampaigns();
    removeOldBundles();
  }

  void reopenForLateFinding(LegacyCampaign campaign) {
    if (campaign.state == CampaignState.FINISHED
        && state.getNow() < campaign.drainEndMillis
        && getMillisToDeadline(campaign) > 0) {
      campaign.state = CampaignState.DRAINING;
      campaign.endedAt = null;
    }
  }

  void endCampaign(LegacyCampaign campaign, CampaignState endState) {
    requireCondition(!campaign.state.hasEnded());
    state.listLeases(campaign).forEach(new LegacyLeaseRules(state)::releaseLease);
    if (campaign.state == CampaignState.FUZZING) {
      campaign.fuzzEndMillis = state.getNow();
    }
    campaign.state = endState;
    campaign.endedAt = state.clock.wallTime();
    campaign.endMillis = state.getNow();
    campaign.setupFailures.clear();
  }

  boolean failsEverywhere(LegacyCampaign campaign) {
    return !campaign.setupFailures.isEmpty()
        && state.workers.values().stream()
            .allMatch(
                worker -> !worker.live || campaign.setupFailures.containsKey(worker.identity.id()));
  }

  private void resumeCampaign(LegacyCampaign campaign, Duration drainTimeout) {
    state.listLeases(campaign).forEach(new LegacyLeaseRules(state)::releaseLease);
    for (LegacyFinding finding : state.listFindings(campaign.findingIds)) {
      if (finding.hasState("failed")) {
        finding.failureCause = null;
        new LegacyFindingRules(state).queueShrink(finding);
      }
    }
    campaign.drainEndMillis = state.getNow() + drainTimeout.toMillis();
    if (campaign.state.hasEnded() && campaign.countQueued() > 0) {
      campaign.resumed = true;
      campaign.failure = null;
      campaign.state = CampaignState.DRAINING;
      campaign.endedAt = null;
    }
  }

  private void updateFuzzing(LegacyCampaign campaign) {
    if (campaign.state == CampaignState.FUZZING
        && (state.getNow() >= campaign.fuzzEndMillis || isDeadlineNear(campaign))) {
      campaign.state = CampaignState.DRAINING;
      campaign.fuzzEndMillis = state.getNow();
      campaign.drainEndMillis = state.getNow() + campaign.getMillis("drain_timeout");
    }
  }

  private boolean isDeadlineNear(LegacyCampaign campaign) {
    long leftMillis = getMillisToDeadline(campaign);
    if (leftMillis > campaign.getMillis("drain_timeout")) {
      return false;
    }
    double totalMillis = leftMillis + (double) (state.getNow() - campaign.startMillis);
    double meanMillis = (double) campaign.shrinkMillis / Math.max(1, campaign.completedShrinkCount);
    double roundCount =
        Math.ceil((double) campaign.countUnfinishedReplays() / Math.max(1, state.countLiveSlots()));
    return leftMillis <= Math.max(0.1 * totalMillis, 2 * roundCount * meanMillis);
  }

  private long getMillisToDeadline(LegacyCampaign campaign) {
    JsonNode deadline = campaign.getSetting("deadline");
    return !deadline.isTextual() || campaign.resumed
        ? Long.MAX_VALUE
        : Instant.parse(deadline.asText()).toEpochMilli() - state.clock.wallTime().toEpochMilli();
  }

  private boolean hasDrained(LegacyCampaign campaign) {
    return campaign.state == CampaignState.DRAINING
        && (state.getNow() >= campaign.drainEndMillis
            || (campaign.countQueued() + campaign.countLeased() == 0
                && state.workers.values().stream()
                    .noneMatch(worker -> worker.live && worker.spooledFindingCount > 0)));
  }

  private static boolean hasRun(LegacyCampaign campaign) {
    return campaign.counters.seedCount > 0 || !campaign.findingIds.isEmpty();
  }

  private boolean startsNowhere(LegacyCampaign campaign) {
    return !hasRun(campaign)
        && state.getNow() - campaign.startMillis >= START_GRACE_MILLIS
        && campaign.countUnfinishedReplays() == 0
        && failsEverywhere(campaign)
        && campaign.setupFailures.values().stream()
            .anyMatch(
                failure -> failure.count() > 1 || failure.last().kind().equals("invalid-setup"));
  }

  private static Optional<Failure> findFailureOfEveryRun(LegacyCampaign campaign) {
    LegacyCampaign.Counters counters = campaign.counters;
    if (counters.seedCount < 20
        || counters.crashes.totalCount < counters.seedCount
        || counters.statistics.path("committed_count").asLong() >= 5 * counters.seedCount
        || !campaign.findingIds.isEmpty()) {
      return Optional.empty();
    }
    String cause = counters.crashes.entries.get(0).at("/example/cause").asText();
    return Optional.of(
        new Failure(
            "failed",
            "failed-setup",
            "all " + counters.seedCount + " runs failed early: " + cause));
  }

  private void preemptForStarvedCampaigns() {
    List<LegacyCampaign> runnable = state.listRunnableCampaigns();
    for (LegacyCampaign campaign : state.listActiveCampaigns()) {
      if (!runnable.contains(campaign)
          || campaign.countLeased() > 0
          || !campaign.setupFailures.isEmpty()
          || (campaign.state == CampaignState.DRAINING && campaign.countQueued() == 0)) {
        campaign.starvedSinceMillis = null;
      } else if (campaign.starvedSinceMillis == null) {
        campaign.starvedSinceMillis = state.getNow();
      } else if (state.getNow() - campaign.starvedSinceMillis >= STARVATION_TIMEOUT_MILLIS) {
        campaign.starvedSinceMillis = null;
        List<Lease> leases =
            state.listLeases(
                Collections.max(runnable, Comparator.comparingInt(LegacyCampaign::countLeased)));
        if (leases.size() > 1) {
          new LegacyLeaseRules(state).releaseLease(leases.get(leases.size() - 1));
        }
      }
    }
  }

  private void removeOldBundles() {
    Instant threshold = state.clock.wallTime().minus(state.timeouts.bundleRetention());
    if (state.bundles.values().stream().noneMatch(threshold::isAfter)) {
      return;
    }
    Set<LegacyCampaign> needed = new HashSet<>(state.listActiveCampaigns());
    for (LegacyFinding finding : state.findings.values()) {
      if ((finding.representative && !finding.fixed)
          || finding.hasState("queued", "shrinking", "failed")) {
        needed.add(state.getCampaign(finding.getCampaignId()));
        needed.add(state.getCampaign(finding.controlCampaignId));
      }
    }
    for (LegacyCampaign campaign : needed) {
      state.bundles.computeIfPresent(
          campaign.header.at("/submission/bundle_hash").asText(),
          (hash, time) -> threshold.isAfter(time) ? state.clock.wallTime() : time);
    }
    state.bundles.values().removeIf(threshold::isAfter);
  }
}
