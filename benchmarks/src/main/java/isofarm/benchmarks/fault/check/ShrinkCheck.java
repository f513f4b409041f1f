package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** P5: a finding's best schedule never grows, and a published case stays. */
final class ShrinkCheck {
  private static final Comparator<JsonNode> SIZE_ORDER =
      Comparator.<JsonNode>comparingInt(size -> size.path("operation_count").asInt())
          .thenComparingInt(size -> size.path("transaction_count").asInt())
          .thenComparingInt(size -> size.path("maintenance_count").asInt());

  private final TrafficRecord record;
  private final Verdict verdict;
  private final Map<String, List<SizeReply>> sizeReplies = new HashMap<>();
  private final Map<String, JsonNode> finalFindings;

  /** A reply that states the best size if {@code isExact}, and otherwise an upper bound. */
  private record SizeReply(RecordedCall call, JsonNode size, boolean isExact) {}

  ShrinkCheck(TrafficRecord record, Verdict verdict) {
    this.record = record;
    this.verdict = verdict;
    finalFindings = record.listFinalFindings();
  }

  void checkShrinks(List<RecordedLease> leases) {
    Map<String, List<RecordedCall>> checkpoints = groupReplies(RecordedCall.CHECKPOINT);
    Map<String, List<RecordedCall>> downloads = groupReplies(RecordedCall.GET_BEST);
    for (RecordedCall call : record.listReplies(RecordedCall.CHECKPOINT)) {
      addSize(call.id(), call, call.reply(), true);
      verdict.checkRule(
          "P5 a checkpoint is stored unless a smaller one is, or the case is published",
          SIZE_ORDER.compare(call.reply(), call.request().at("/counterexample/size")) <= 0
              || isPublishedSize(call.id(), call.reply()),
          call);
    }
    for (RecordedCall call : record.listReplies(RecordedCall.GET_BEST)) {
      addSize(call.id(), call, call.reply().path("size"), true);
    }
    for (RecordedCall list : record.listReplies(RecordedCall.GET_FINDINGS)) {
      list.reply()
          .forEach(
              finding ->
                  addSize(finding.path("id").asText(), list, finding.path("best_size"), true));
    }
    for (RecordedLease lease : leases) {
      lease
          .findRecorded("shrunk")
          .ifPresent(
              report ->
                  addSize(
                      lease.getFindingId(),
                      report.call(),
                      report.result().at("/shrunk_case/counterexample/size"),
                      false));
      String findingId = lease.getFindingId();
      if (lease.isShrink()) {
        checkResumption(lease, checkpoints.getOrDefault(findingId, List.of()));
        checkDownload(lease, downloads.getOrDefault(findingId, List.of()));
      }
    }
    checkCases();
    sizeReplies.forEach(this::checkSizes);
  }

  private Map<String, List<RecordedCall>> groupReplies(String route) {
    return record.listReplies(route).stream().collect(Collectors.groupingBy(RecordedCall::id));
  }

  private void checkResumption(RecordedLease lease, List<RecordedCall> checkpoints) {
    if (checkpoints.stream()
        .anyMatch(call -> record.isBefore(call.repliedMicros(), lease.grant().sentMicros()))) {
      verdict.checkRuleOnCompleteRecord(
          "P5 a reassigned shrink resumes from the checkpoint",
          lease.getTask().path("has_checkpoint").asBoolean(),
          lease.getTask());
    }
  }

  private void checkDownload(RecordedLease lease, List<RecordedCall> downloads) {
    if (lease.getTask().path("has_checkpoint").asBoolean()
        && lease.findRecorded("reduced").or(() -> lease.findRecorded("shrunk")).isPresent()) {
      verdict.checkRule(
          "P5 a worker downloads the checkpoint of its task",
          downloads.stream()
              .anyMatch(
                  call ->
                      call.process().equals(lease.grant().process())
                          && call.sentMicros() >= lease.grant().repliedMicros()),
          lease.getTask());
    }
  }

  private boolean isPublishedSize(String findingId, JsonNode size) {
    JsonNode finding = finalFindings.getOrDefault(findingId, MissingNode.getInstance());
    return finding.path("state").asText().equals("published")
        && finding.path("best_size").equals(size);
  }

  private void addSize(String findingId, RecordedCall call, JsonNode size, boolean isExact) {
    sizeReplies
        .computeIfAbsent(findingId, unused -> new ArrayList<>())
        .add(new SizeReply(call, size, isExact));
  }

  private void checkSizes(String findingId, List<SizeReply> replies) {
    Map<JsonNode, SizeReply> firstBySize = new HashMap<>();
    replies.sort(Comparator.comparingLong(reply -> reply.call().repliedMicros()));
    replies.forEach(reply -> firstBySize.putIfAbsent(reply.size(), reply));
    for (SizeReply reply : replies) {
      if (reply.isExact()) {
        List<SizeReply> smaller =
            firstBySize.values().stream()
                .filter(
                    earlier ->
                        SIZE_ORDER.compare(earlier.size(), reply.size()) < 0
                            && record.isBefore(
                                earlier.call().repliedMicros(), reply.call().sentMicros()))
                .toList();
        verdict.checkRule(
            "P5 the best schedule or case never grows",
            smaller.isEmpty(),
            findingId,
            reply,
            smaller);
      }
    }
  }

  private void checkCases() {
    Map<String, Map<String, RecordedCall>> firstReports = new HashMap<>();
    Map<String, JsonNode> firstVersions = new HashMap<>();
    for (RecordedCall report : record.listReplies(RecordedCall.GET_REPORT)) {
      Map<String, RecordedCall> campaign =
          firstReports.computeIfAbsent(
              report.reply().at("/summary/id").asText(), unused -> new HashMap<>());
      Map<String, JsonNode> versions = new HashMap<>();
      for (JsonNode published : report.reply().path("cases")) {
        addSize(published.path("id").asText(), report, published.path("size"), true);
      }
      for (String field : List.of("cases", "masked_cases")) {
        for (JsonNode published : report.reply().path(field)) {
          String id = published.path("id").asText();
          versions.put(id, published.path("size"));
          firstVersions.putIfAbsent(id, published.path("size"));
          campaign.putIfAbsent(id, report);
        }
      }
      campaign.forEach(
          (id, first) -> {
            if (record.isBefore(first.repliedMicros(), report.sentMicros())) {
              verdict.checkRule(
                  "P5 every later report has a published case",
                  Objects.equals(firstVersions.get(id), versions.get(id)),
                  id,
                  first,
                  report);
            }
          });
    }
  }
}
