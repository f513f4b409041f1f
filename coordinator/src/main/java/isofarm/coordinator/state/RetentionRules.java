package isofarm.coordinator.state;

import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.ScheduleRef;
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
    state.findings.values().stream().flatMap(RetentionRules::streamBlobs).forEach(hashes::add);
    for (CampaignRecord campaign : state.campaigns) {
      if (campaign.archive != null) {
        hashes.addAll(campaign.archive.listBlobs());
      }
      for (Command change : campaign.deferredChanges) {
        if (change instanceof Command.SaveCheckpoint checkpoint) {
          hashes.add(checkpoint.schedule().hash());
        }
      }
      campaign.migratedFailures.stream()
          .map(CampaignRecord.MigratedFailure::scheduleHash)
          .filter(Objects::nonNull)
          .forEach(hashes::add);
    }
    return hashes;
  }

  static Stream<String> streamBlobs(FindingRecord finding) {
    return Stream.concat(
            Stream.of(finding.upload.history(), finding.reduced, finding.checkpoint)
                .filter(Objects::nonNull),
            Stream.of(finding.publishedCase, finding.smallestConfirmed, finding.retained)
                .filter(Objects::nonNull)
                .map(CaseRef::schedule))
        .map(ScheduleRef::hash);
  }
}
