package isofarm.coordinator.state;

import isofarm.api.work.Task;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Chooses the bundles to delete. An instance serves one leader's term. */
final class RetentionPolicy {
  /** A check reads every finding, and a needed bundle stays past its period indefinitely. */
  private static final int CHECKS_PER_PERIOD = 100;

  /**
   * At the default period, this covers monthly campaigns, and frees the bundle of an unused name.
   */
  private static final int BASELINE_PERIOD_COUNT = 10;

  /** A baseline that no longer starts must expire, or no later campaign could replace it. */
  private static final int MAX_SKIPPED_CAMPAIGN_COUNT = 2;

  private final Duration period;
  private Instant lastCheck = Instant.EPOCH;

  RetentionPolicy(Duration period) {
    this.period = period;
  }

  /**
   * Returns the bundles past their period that no active or next campaign and no open schedule
   * needs.
   */
  List<String> listExpiredBundles(FarmState state, Instant now) {
    if (Duration.between(lastCheck, now).abs().compareTo(period.dividedBy(CHECKS_PER_PERIOD)) < 0) {
      return List.of();
    }
    lastCheck = now;
    Map<String, Instant> expired = new LinkedHashMap<>(state.bundles);
    expired.values().removeIf(now.minus(period)::isBefore);
    if (!expired.isEmpty()) {
      for (String campaignId : listNeededCampaignIds(state)) {
        expired.remove(state.getCampaign(campaignId).header.submission().bundleHash());
      }
    }
    Instant oldestBaselineTime = now.minus(period.multipliedBy(BASELINE_PERIOD_COUNT));
    expired
        .entrySet()
        .removeIf(
            bundle ->
                oldestBaselineTime.isBefore(bundle.getValue())
                    && isNextBaseline(state, bundle.getKey()));
    return List.copyOf(expired.keySet());
  }

  private static boolean isNextBaseline(FarmState state, String bundleHash) {
    return state.campaigns.stream()
        .filter(each -> bundleHash.equals(each.header.submission().bundleHash()))
        .filter(each -> each.getCampaign().baseline() == null)
        .filter(each -> countLaterVerdicts(state, each) <= MAX_SKIPPED_CAMPAIGN_COUNT)
        .anyMatch(
            each ->
                BaselinePolicy.chooseBaseline(state, each.getCampaign().name())
                    .equals(Optional.of(each)));
  }

  private static long countLaterVerdicts(FarmState state, CampaignRecord campaign) {
    return state.listCampaigns(campaign.getCampaign().name()).stream()
        .filter(later -> later.header.index() > campaign.header.index())
        .filter(later -> later.findDelivery().isPresent())
        .count();
  }

  private static Set<String> listNeededCampaignIds(FarmState state) {
    Set<String> ids = new HashSet<>();
    for (CampaignRecord campaign : state.listActiveCampaigns()) {
      ids.add(campaign.getId());
      RetestRules.listOpenRetests(campaign).stream()
          .map(Task.Retest::controlCampaignId)
          .filter(Objects::nonNull)
          .forEach(ids::add);
    }
    state.campaigns.stream()
        .map(campaign -> campaign.getCampaign().name())
        .distinct()
        .flatMap(name -> RetestPolicy.selectRows(state, name, Integer.MAX_VALUE).stream())
        .filter(row -> row.isCase() ? !row.isFixed() : !row.hasPassed())
        .forEach(
            row ->
                Collections.addAll(
                    ids, row.finding().upload.campaignId(), row.getLastFailingCampaignId()));
    return ids;
  }
}
