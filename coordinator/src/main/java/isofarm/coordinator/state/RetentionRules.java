package isofarm.coordinator.state;

import isofarm.api.report.FindingState;
import java.time.Instant;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Which blobs the state needs. Findings are never removed here. */
final class RetentionRules {
  private RetentionRules() {}

  /** Removes the bundles past their retention period that no campaign and no open case needs. */
  static void removeOldBundles(FarmState state) {
    Instant threshold = state.clock.getWallTime().minus(state.timeouts.bundleRetention());
    if (state.bundles.values().stream().noneMatch(threshold::isAfter)) {
      return;
    }
    Set<String> neededHashes = new HashSet<>();
    for (String campaignId : listNeededCampaigns(state)) {
      Optional.ofNullable(state.getCampaign(campaignId).header.submission().bundleHash())
          .ifPresent(neededHashes::add);
    }
    // A needed bundle starts another period, so that it is not examined at every tick.
    state
        .bundles
        .entrySet()
        .removeIf(
            entry -> threshold.isAfter(entry.getValue()) && !neededHashes.contains(entry.getKey()));
    state.bundles.replaceAll(
        (hash, time) -> threshold.isAfter(time) ? state.clock.getWallTime() : time);
  }

  static Set<String> listReferencedBlobs(FarmState state) {
    Set<String> hashes = new HashSet<>(state.bundles.keySet());
    hashes.addAll(state.restoreBlobs);
    for (FindingRecord finding : state.findings.values()) {
      hashes.add(finding.upload.history().hash());
      hashes.add(finding.getBestSchedule().hash());
      Stream.of(finding.publishedCase, finding.smallestConfirmed)
          .filter(Objects::nonNull)
          .forEach(reference -> hashes.add(reference.schedule().hash()));
    }
    for (CampaignRecord campaign : state.campaigns) {
      for (CrashLog.Entry entry : campaign.counters.crashes.entries) {
        Optional.ofNullable(entry.example().scheduleHash()).ifPresent(hashes::add);
      }
    }
    return hashes;
  }

  private static Set<String> listNeededCampaigns(FarmState state) {
    Set<String> ids = new HashSet<>();
    for (CampaignRecord campaign : state.listActiveCampaigns()) {
      ids.add(campaign.getId());
    }
    for (FindingRecord finding : state.findings.values()) {
      boolean isOpenCase = finding.representative && !finding.fixed;
      if (isOpenCase || finding.isShrinkUnfinished() || finding.state == FindingState.FAILED) {
        ids.add(finding.upload.campaignId());
        ids.add(finding.controlCampaignId);
      }
    }
    return ids;
  }
}
