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
        isFlaky(confirmation)
            != (confirmation.at("/replays/runs").asInt() == 10
                && confirmation.at("/replays/hits").asInt() >= 9),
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
        "P3 a case is flaky unless it shows in 9 of 10 replays of a complete series",
        hasPassedSeries(published)
            ? !isFlaky(published) || isLong(published.path("size"))
            : isFlaky(published),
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

  /** Only in a long case does the replayer retry transactions, and such a hit earns no label. */
  private static boolean isLong(JsonNode size) {
    return size.path("operation_count").asInt()
            + size.path("maintenance_count").asInt()
            + 2 * size.path("transaction_count").asInt()
        >= 140;
  }

  /** A series has 20 runs, and 9 more for each miss, up to 60. That of a hang has at least 5. */
  private static boolean hasPassedSeries(JsonNode published) {
    int runCount = published.at("/replays/runs").asInt();
    int missCount = runCount - published.at("/replays/hits").asInt();
    boolean isHang = published.path("anomaly").asText().equals("hang");
    return 10 * missCount <= runCount
        && runCount >= (isHang ? 5 : Math.min(60, 20 + 9 * missCount));
  }
}
