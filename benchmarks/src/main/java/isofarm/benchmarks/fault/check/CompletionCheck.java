package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** P5: no shrink of a campaign is lost. */
final class CompletionCheck {
  private final TrafficRecord record;
  private final Verdict verdict;
  private final Map<String, List<RecordedLease>> leasesByFinding;
  private final UploadedReductions uploadedReductions;

  private record Variant(String causeKey, String name) {}

  CompletionCheck(TrafficRecord record, Verdict verdict, List<RecordedLease> leases) {
    this.record = record;
    this.verdict = verdict;
    leasesByFinding = leases.stream().collect(Collectors.groupingBy(RecordedLease::getFindingId));
    uploadedReductions = new UploadedReductions(record);
  }

  void checkCampaign(String campaignId, RecordedCall finalReport) {
    List<JsonNode> findings =
        record.listFinalFindings().values().stream()
            .filter(finding -> finding.path("campaign_id").asText().equals(campaignId))
            .toList();
    checkAccounting(findings, finalReport.reply());
    JsonNode summary = finalReport.reply().path("summary");
    String state = summary.path("state").asText();
    if (!state.equals("cancelled")) {
      checkDrained(findings);
      if (isResumed(campaignId)) {
        findings.forEach(this::checkResumed);
      }
    }
    if (!state.equals("finished") || summary.path("unfinished_task_count").asInt() > 0) {
      verdict.countEvents(RecordChecker.UNDRAINED_CAMPAIGNS, 1);
    }
  }

  private void checkAccounting(List<JsonNode> findings, JsonNode report) {
    Set<String> reportedIds = new HashSet<>(report.path("cases").findValuesAsText("id"));
    reportedIds.addAll(report.path("pending").findValuesAsText("id"));
    Set<Variant> reportedVariants = new HashSet<>();
    reportedIds.forEach(id -> reportedVariants.addAll(listVariants(id)));
    for (JsonNode finding : findings) {
      String id = finding.path("id").asText();
      verdict.countEvents("findings " + getState(finding), 1);
      if (getState(finding).equals("duplicate")) {
        verdict.checkRuleOnCompleteRecord(
            "P5 the report has a finding with a duplicate's cause and variant",
            !Collections.disjoint(listVariants(id), reportedVariants),
            id);
      } else {
        verdict.checkRule(
            "P5 the report has every finding that is no duplicate", reportedIds.contains(id), id);
      }
      verdict.checkRule(
          "P5 at most one reduction of a finding is recorded",
          countRecorded(id, "reduced") <= 1,
          id);
      verdict.countEvents(
          "attempts without a result",
          countRecorded(id, "not-reproduced") + countRecorded(id, "not-minimal"));
    }
  }

  private void checkDrained(List<JsonNode> findings) {
    Set<String> publishedKeys =
        findings.stream()
            .filter(finding -> getState(finding).equals("published"))
            .flatMap(finding -> listVariants(finding.path("id").asText()).stream())
            .map(Variant::causeKey)
            .collect(Collectors.toSet());
    for (JsonNode finding : findings) {
      String id = finding.path("id").asText();
      verdict.checkRule(
          "P5 no shrink ends without a result",
          Set.of("published", "duplicate", "queued").contains(getState(finding)),
          id,
          getState(finding));
      verdict.checkRuleOnCompleteRecord(
          "P5 a drained campaign has a case of every finding's cause",
          listVariants(id).stream().map(Variant::causeKey).anyMatch(publishedKeys::contains),
          id,
          getState(finding));
    }
  }

  private void checkResumed(JsonNode finding) {
    verdict.checkRule(
        "P5 a resumed campaign has shrunk every finding",
        Set.of("published", "duplicate").contains(getState(finding)),
        finding.path("id"),
        getState(finding));
    if (getState(finding).equals("published")) {
      verdict.checkRule(
          "P3 a resumed campaign has replayed every case's finding",
          finding.has("confirmation"),
          finding.path("id"));
    }
  }

  private boolean isResumed(String campaignId) {
    return record.listReplies(RecordedCall.SUBMIT).stream()
        .anyMatch(
            call ->
                call.request().path("resume").asBoolean()
                    && call.reply().path("id").asText().equals(campaignId));
  }

  /** Returns the variants that workers reported for the finding's reduction and for its case. */
  private Set<Variant> listVariants(String findingId) {
    Stream<JsonNode> taskResults =
        leasesByFinding.getOrDefault(findingId, List.of()).stream()
            .flatMap(
                lease ->
                    lease
                        .findPossiblyRecorded("reduced")
                        .or(() -> lease.findPossiblyRecorded("shrunk"))
                        .stream())
            .map(RecordedLease.Report::result);
    return Stream.concat(taskResults, uploadedReductions.listReductions(findingId).stream())
        .map(result -> result.path("cause"))
        .map(cause -> new Variant(cause.path("key").asText(), cause.path("variant").asText()))
        .collect(Collectors.toSet());
  }

  private long countRecorded(String findingId, String resultType) {
    return leasesByFinding.getOrDefault(findingId, List.of()).stream()
        .filter(lease -> lease.findRecorded(resultType).isPresent())
        .count();
  }

  private static String getState(JsonNode finding) {
    return finding.path("state").asText();
  }
}
