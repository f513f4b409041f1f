package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.api.work.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A task that a worker received, with every report of its result.
 *
 * @param grant the lease request whose reply held the task
 */
record RecordedLease(RecordedCall grant, List<Report> reports) {
  /** One report. {@code status} is {@code recorded}, {@code fenced}, or empty without a reply. */
  record Report(RecordedCall call, JsonNode result, String status) {
    boolean hasType(String type) {
      return result.path("type").asText().equals(type);
    }

    boolean isRecorded() {
      return status.equals("recorded");
    }

    boolean isFenced() {
      return status.equals("fenced");
    }
  }

  /** Returns the leases in the order of their task ids. */
  static List<RecordedLease> listLeases(TrafficRecord record) {
    Map<String, List<Report>> reports = new HashMap<>();
    for (RecordedCall call : record.listCalls(RecordedCall.LEASE)) {
      addReport(
          reports, call, call.request().path("previous"), call.reply().path("previous_status"));
    }
    for (RecordedCall call : record.listCalls(RecordedCall.RESULT)) {
      addReport(reports, call, call.request(), call.reply());
    }
    return record.listReplies(RecordedCall.LEASE).stream()
        .filter(call -> call.reply().has("task"))
        .map(
            call ->
                new RecordedLease(
                    call,
                    reports.getOrDefault(
                        call.process() + "/" + call.reply().at("/task/task_id"), List.of())))
        .sorted(Comparator.comparingLong(RecordedLease::getTaskId))
        .toList();
  }

  private static void addReport(
      Map<String, List<Report>> reports, RecordedCall call, JsonNode report, JsonNode status) {
    if (report.has("task_id")) {
      reports
          .computeIfAbsent(
              call.process() + "/" + report.path("task_id"), unused -> new ArrayList<>())
          .add(new Report(call, report.path("result"), status.asText()));
    }
  }

  JsonNode getTask() {
    return grant.reply().path("task");
  }

  long getTaskId() {
    return getTask().path("task_id").asLong();
  }

  String getType() {
    return getTask().path("type").asText();
  }

  boolean isShrink() {
    return getType().equals("reduce") || getType().equals("publish");
  }

  String getCampaignId() {
    return getTask().path("campaign_id").asText();
  }

  long getSeed() {
    return getTask().path("seed").asLong();
  }

  String getFindingId() {
    return getTask().path("finding_id").asText();
  }

  /** Returns a name that all leases of the same work share. */
  String getJobName() {
    if (getType().equals("match")) {
      // Any cases of the two causes can stand for them.
      return getCampaignId()
          + " match "
          + getTask().path("definition_id").asText()
          + Task.Match.sortKeys(
              getTask().path("cause_key").asText(), getTask().path("reference_key").asText());
    }
    return getCampaignId()
        + " "
        + getType()
        + " "
        + getTask().path("seed").asText()
        + getFindingId()
        + getTask().path("retained").asText()
        + getTask().path("owner_task_id").asText()
        + " "
        + getTask().path("replay_id").asText()
        // A drain runs the attempts at a reduction, which differ in their effort, side by side.
        + (getType().equals("reduce") ? getTask().path("miss_count").asText() : "");
  }

  /** Returns the first acknowledged report whose result has {@code resultType}. */
  Optional<Report> findRecorded(String resultType) {
    return reports.stream()
        .filter(report -> report.hasType(resultType) && report.isRecorded())
        .min(Comparator.comparingLong(report -> report.call().repliedMicros()));
  }

  /** Returns a report with {@code resultType} that the coordinator did or may have recorded. */
  Optional<Report> findPossiblyRecorded(String resultType) {
    return reports.stream()
        .filter(
            report ->
                report.hasType(resultType)
                    && (!report.isFenced() || report.call().hasLostAttempt()))
        .findFirst();
  }
}
