package isofarm.coordinator.state;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The blobs that the state references. Replicas delete all others. */
final class RetentionRules {
  private RetentionRules() {}

  static Set<String> listReferencedBlobs(FarmState state) {
    Set<String> hashes = new HashSet<>(state.bundles.keySet());
    hashes.addAll(state.restoreBlobs);
    for (FindingRecord finding : state.findings.values()) {
      Stream.of(finding.upload.history(), finding.reduced, finding.checkpoint)
          .filter(Objects::nonNull)
          .forEach(schedule -> hashes.add(schedule.hash()));
      Stream.of(finding.publishedCase, finding.smallestConfirmed, finding.retained)
          .filter(Objects::nonNull)
          .forEach(reference -> hashes.add(reference.schedule().hash()));
    }
    for (CampaignRecord campaign : state.campaigns) {
      campaign.migratedFailures.stream()
          .map(CampaignRecord.MigratedFailure::scheduleHash)
          .filter(Objects::nonNull)
          .forEach(hashes::add);
    }
    return hashes;
  }
}
