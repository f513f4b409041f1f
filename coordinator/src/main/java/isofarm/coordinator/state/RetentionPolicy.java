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
import java.util.Set;

/** Chooses the bundles to delete. An instance serves one leader's term. */
final class RetentionPolicy {
  /** A check reads every finding, and a needed bundle stays past its period indefinitely. */
  private static final int CHECKS_PER_PERIOD = 100;

  private final Duration period;
  private Instant lastCheck = Instant.EPOCH;

  RetentionPolicy(Duration period) {
    this.period = period;
  }

  /** Returns the bundles past their period that no active campaign and no open schedule needs. */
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
    return List.copyOf(expired.keySet());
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
