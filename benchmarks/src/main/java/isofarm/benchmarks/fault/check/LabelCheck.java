package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** P3: each label follows from the counts of one series of replays that a worker reported. */
final class LabelCheck {
  private LabelCheck() {}

  static void checkLabels(TrafficRecord record, Verdict verdict, List<RecordedLease> leases) {
    Map<String, List<RecordedLease>> byFinding =
        leases.stream().collect(Collectors.groupingBy(RecordedLease::getFindingId));
    record
        .listFinalFindings()
        .forEach(
            (id, finding) -> {
              if (finding.has("confirmation")) {
                checkConfirmation(
                    verdict,
                    id,
                    finding.path("confirmation"),
                    byFinding.getOrDefault(id, List.of()));
              }
            });
    for (RecordedCall report : record.findLastReplies(RecordedCall.GET_REPORT).values()) {
      for (JsonNode published : report.reply().path("cases")) {
        checkCase(
            verdict, published, byFinding.getOrDefault(published.path("id").asText(), List.of()));
      }
    }
  }

  private static void checkConfirmation(
      Verdict verdict, String id, JsonNode confirmation, List<RecordedLease> leases) {
    verdict.checkRule(
        "P3 a finding is flaky unless it shows in 9 of 10 replays",
        isFlaky(confirmation) != hasHits(confirmation, 9, 10),
        id,
        confirmation);
    List<JsonNode> recorded =
        leases.stream()
            .flatMap(lease -> lease.findRecorded("replayed").stream())
            .map(RecordedLease.Report::result)
            .toList();
    verdict.checkRule(
        "P3 a finding's replay counts are recorded once",
        recorded.isEmpty() || recorded.equals(List.of(confirmation)),
        id,
        confirmation,
        recorded);
  }

  private static void checkCase(Verdict verdict, JsonNode published, List<RecordedLease> leases) {
    String id = published.path("id").asText();
    verdict.checkRule(
        "P3 a case is flaky unless it shows in 20 of 20 or 36 of 40 replays",
        isFlaky(published) != (hasHits(published, 20, 20) || hasHits(published, 36, 40)),
        id,
        published.path("replays"));
    boolean isReported =
        leases.stream()
            .flatMap(lease -> lease.findPossiblyRecorded("shrunk").stream())
            .map(report -> report.result().path("shrunk_case"))
            .anyMatch(
                shrunk ->
                    shrunk.has("minimality")
                        && shrunk.path("replays").equals(published.path("replays"))
                        && shrunk.at("/counterexample/size").equals(published.path("size")));
    verdict.checkRuleOnCompleteRecord(
        "P5 a worker reported each published case as 1-minimal", isReported, id);
  }

  private static boolean isFlaky(JsonNode labeled) {
    return labeled.path("label").asText().equals("flaky");
  }

  private static boolean hasHits(JsonNode labeled, int hitCount, int runCount) {
    return labeled.at("/replays/runs").asInt() == runCount
        && labeled.at("/replays/hits").asInt() >= hitCount;
  }
}
