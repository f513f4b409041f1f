package isofarm.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CampaignTotals;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.RetestSummary;
import isofarm.base.Json;
import isofarm.config.ExecutionMode;
import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Step;
import isofarm.report.ci.ReportVerdict;
import isofarm.report.table.GroupRow;
import isofarm.report.table.ReportPaths;
import java.io.IOException;
import java.util.List;

/** Renders report.json. docs/file-formats.md lists its fields. */
final class ReportJson {
  private static final int FORMAT = 1;

  private final ScheduleCache schedules;
  private final boolean includesHistories;

  ReportJson(ScheduleCache schedules, boolean includesHistories) {
    this.schedules = schedules;
    this.includesHistories = includesHistories;
  }

  String renderReport(CampaignReport report, ReportVerdict verdict)
      throws IOException, InterruptedException {
    CampaignSummary summary = report.summary();
    ObjectNode root = Json.MAPPER.createObjectNode();
    root.put("format", FORMAT).put("campaign", summary.name()).put("campaign_id", summary.id());
    root.put("build", summary.build());
    root.putObject("verdict")
        .put("exit_code", verdict.getExitCode())
        .put("reason", verdict.reason());
    root.setAll(convertRecord(summary).remove(List.of("id", "name", "totals")));
    root.set("totals", convertTotals(report));
    ArrayNode cases = root.putArray("cases");
    for (CaseSummary each : report.cases()) {
      cases.add(convertPublishedCase(each));
    }
    ArrayNode maskedCases = root.putArray("masked_cases");
    for (CaseSummary each : report.maskedCases()) {
      maskedCases.add(convertPublishedCase(each));
    }
    ArrayNode groups = root.putArray("groups");
    GroupRow.listGroups(report).forEach(row -> groups.add(convertGroup(row)));
    ArrayNode pending = root.putArray("pending");
    for (FindingSummary finding : report.pending()) {
      pending.add(convertFinding(finding));
    }
    root.putPOJO("target_failures", report.targetFailures());
    root.putPOJO("progress", report.progress());
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(root) + "\n";
  }

  private static ObjectNode convertTotals(CampaignReport report) {
    CampaignTotals totals = report.summary().totals();
    ObjectNode node = convertRecord(totals).without("statistics");
    node.setAll(convertRecord(totals.statistics()));
    node.putPOJO("excuse_counts", totals.statistics().excuseCounts());
    node.putPOJO("strongest_models", report.findStrongestModels().orElse(null));
    return node.put("commit_rate", totals.statistics().computeCommitRate());
  }

  private ObjectNode convertCase(CaseSummary summary) {
    ObjectNode node = convertRecord(summary).remove(List.of("size", "version"));
    node.setAll(convertRecord(summary.size()));
    node.put("file", ReportPaths.getCaseFile(summary.id()));
    if (summary.retainedSize() != null) {
      node.put("retained_file", ReportPaths.getRetainedFile(summary.id()));
    }
    if (summary.confirmedSize() != null) {
      node.put("confirmed_file", ReportPaths.getConfirmedCaseFile(summary.id()));
    }
    if (includesHistories) {
      node.put("history_file", ReportPaths.getHistoryFile(summary.id()));
    }
    return node;
  }

  private ObjectNode convertPublishedCase(CaseSummary summary)
      throws IOException, InterruptedException {
    ArrayNode preemptions = convertPreemptions(summary);
    ObjectNode node = convertCase(summary).set("preemptions", preemptions);
    // A race of a native run can have been converted.
    return preemptions.isEmpty() ? node : node.putPOJO("execution", ExecutionMode.SANDBOX);
  }

  private ArrayNode convertPreemptions(CaseSummary summary)
      throws IOException, InterruptedException {
    ArrayNode preemptions = Json.MAPPER.createArrayNode();
    for (Step step :
        schedules.findCase(summary).map(each -> each.counterexample().steps()).orElse(List.of())) {
      if (step.action() instanceof Action.Preempt preempt) {
        ArrayNode stack =
            preemptions
                .addObject()
                .put("location", PreemptionSteps.describeLocation(preempt))
                .putArray("stack");
        preempt
            .stack()
            .forEach(
                frame ->
                    stack
                        .addObject()
                        .put("function", frame.function())
                        .put("file", frame.file())
                        .put("line", frame.line()));
      }
    }
    return preemptions;
  }

  private ObjectNode convertGroup(GroupRow row) {
    ObjectNode node = convertRecord(row.group()).without("emptied_ids");
    ArrayNode retests = node.putArray("retests");
    for (RetestSummary retest : row.group().retests()) {
      retests
          .addObject()
          .put("retained", retest.retained())
          .putPOJO("result", retest.result())
          .set("case", convertCase(retest.retestedCase()));
    }
    return node;
  }

  private ObjectNode convertFinding(FindingSummary finding)
      throws IOException, InterruptedException {
    ObjectNode node = convertRecord(finding).remove(List.of("size", "best_size", "best_version"));
    node.setAll(convertRecord(finding.bestSize()));
    node.putPOJO("finding_size", finding.size());
    if (includesHistories) {
      node.put("file", ReportPaths.getPendingFile(finding.id()));
      node.put("history_file", ReportPaths.getHistoryFile(finding.id()));
    }
    schedules.findShortSchedule(finding).ifPresent(best -> node.putPOJO("steps", best.steps()));
    return node;
  }

  private static ObjectNode convertRecord(Record value) {
    return Json.MAPPER.valueToTree(value);
  }
}
