package isofarm.coordinator.state;

import isofarm.api.report.TargetFailureSummary;
import isofarm.config.Secrets;
import isofarm.coordinator.command.Command;
import isofarm.history.proof.TargetFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lists a campaign's crashes and hangs by signature, with the first finding of each. */
final class TargetFailures {

  private TargetFailures() {}

  static List<FindingRecord> listExamples(FarmState state, CampaignRecord campaign) {
    Map<String, FindingRecord> examples = new LinkedHashMap<>();
    for (FindingRecord finding : state.listFindings(campaign.findingIds)) {
      if (TargetFailure.FATAL_NAMES.contains(finding.upload.anomaly())) {
        examples.putIfAbsent(finding.upload.signature(), finding);
      }
    }
    return List.copyOf(examples.values());
  }

  static List<TargetFailureSummary> listSummaries(FarmState state, CampaignRecord campaign) {
    List<TargetFailureSummary> summaries = new ArrayList<>();
    campaign.migratedFailures.forEach(
        failure -> summaries.add(maskLog(failure.summary(), campaign)));
    for (FindingRecord example : listExamples(state, campaign)) {
      Command.AddFinding upload = example.upload;
      summaries.add(
          new TargetFailureSummary(
              summaries.size(),
              upload.signature().substring(upload.anomaly().length() + 1),
              countSightings(state, campaign, upload.signature()),
              upload.origin().seed(),
              upload.host(),
              upload.origin().maskLog(upload.targetLog())));
    }
    return summaries;
  }

  /** The version that stored a migrated failure masked no secrets. */
  private static TargetFailureSummary maskLog(
      TargetFailureSummary summary, CampaignRecord campaign) {
    String log =
        Secrets.createLogMask(campaign.getCampaign().target(), Map.of()).apply(summary.log());
    return new TargetFailureSummary(
        summary.index(), summary.cause(), summary.count(), summary.seed(), summary.host(), log);
  }

  /** One failure has another fingerprint key in a race than in an ordinary run. */
  private static long countSightings(FarmState state, CampaignRecord campaign, String signature) {
    return state.listFindings(campaign.findingIds).stream()
        .filter(finding -> finding.upload.signature().equals(signature))
        .map(finding -> finding.upload.fingerprint().key())
        .distinct()
        .mapToLong(campaign.sightings::countSightings)
        .sum();
  }
}
