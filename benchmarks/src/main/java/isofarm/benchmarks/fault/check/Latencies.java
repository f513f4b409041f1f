package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Measures the times from a sighting to its acknowledgement and case, and those of commits. */
final class Latencies {
  private Latencies() {}

  static void measureLatencies(TrafficRecord record, Verdict verdict, List<RecordedLease> leases) {
    Map<String, Long> startMicros =
        record.listLogs().stream()
            .collect(Collectors.toMap(ProcessLog::name, ProcessLog::startMicros));
    Map<String, RecordedCall> acknowledgements = new HashMap<>();
    record
        .listReplies(RecordedCall.UPLOAD)
        .forEach(
            upload -> acknowledgements.putIfAbsent(upload.reply().path("id").asText(), upload));
    Set<String> interruptedShrinks =
        leases.stream()
            .filter(
                lease ->
                    lease.isShrink()
                        && lease.reports().stream().noneMatch(RecordedLease.Report::isRecorded))
            .map(RecordedLease::getFindingId)
            .collect(Collectors.toSet());
    record
        .listFinalFindings()
        .forEach(
            (id, finding) -> {
              JsonNode times = finding.path("times");
              if (!times.has("sighted_at")) {
                return;
              }
              long sightedMicros = parseMicros(times.path("sighted_at"));
              RecordedCall upload = acknowledgements.get(id);
              // Without a reply in the record, or sent from the spool of an earlier process.
              boolean isUploaderLost =
                  upload == null || sightedMicros < startMicros.getOrDefault(upload.process(), 0L);
              long acknowledgedMicros =
                  upload == null
                      ? parseMicros(times.path("acknowledged_at"))
                      : upload.repliedMicros();
              verdict.addTime(
                  formatName(
                      upload != null && upload.request().has("reduction")
                          ? "sighting to acknowledgement, with its triage"
                          : "sighting to acknowledgement",
                      isUploaderLost),
                  acknowledgedMicros - sightedMicros);
              if (times.has("published_at")) {
                verdict.addTime(
                    formatName(
                        "sighting to published case",
                        isUploaderLost || interruptedShrinks.contains(id)),
                    parseMicros(times.path("published_at")) - sightedMicros);
              }
            });
    for (RecordedCall upload : record.listCalls(RecordedCall.UPLOAD)) {
      if (upload.hasReply()) {
        verdict.addTime("upload to acknowledgement", upload.repliedMicros() - upload.sentMicros());
      } else {
        verdict.countEvents(RecordChecker.UNANSWERED_UPLOADS, 1);
      }
    }
    for (RecordedCall result : record.listReplies(RecordedCall.RESULT)) {
      verdict.addTime(
          "result to its reply, which is one commit, or two with a lease",
          result.repliedMicros() - result.sentMicros());
    }
    measureFirstCases(record, verdict);
  }

  private static void measureFirstCases(TrafficRecord record, Verdict verdict) {
    Map<String, JsonNode> findings = record.listFinalFindings();
    for (RecordedCall report : record.findLastReplies(RecordedCall.GET_REPORT).values()) {
      for (JsonNode group : report.reply().path("groups")) {
        group
            .path("case_ids")
            .valueStream()
            .map(id -> findings.getOrDefault(id.asText(), MissingNode.getInstance()).path("times"))
            .filter(times -> times.has("sighted_at") && times.has("published_at"))
            .min(Comparator.comparingLong(times -> parseMicros(times.path("published_at"))))
            .ifPresent(
                times ->
                    verdict.addTime(
                        "sighting to the first case of a group",
                        parseMicros(times.path("published_at"))
                            - parseMicros(times.path("sighted_at"))));
      }
    }
  }

  private static String formatName(String name, boolean isWorkerLost) {
    return isWorkerLost ? name + ", worker died or lost its lease" : name;
  }

  private static long parseMicros(JsonNode time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(time.asText()));
  }
}
