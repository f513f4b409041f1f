package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The reductions that workers uploaded with their findings, and that may have been recorded. */
final class UploadedReductions {
  private final Map<String, JsonNode> finalFindings;
  private final Map<History, List<JsonNode>> reductions = new HashMap<>();

  private record History(String campaignId, String hash) {}

  UploadedReductions(TrafficRecord record) {
    finalFindings = record.listFinalFindings();
    Map<History, Long> acknowledgedMicros = new HashMap<>();
    for (RecordedCall upload : record.listCalls(RecordedCall.UPLOAD)) {
      History history = new History(upload.id(), upload.request().at("/finding/sha256").asText());
      long firstMicros = acknowledgedMicros.merge(history, upload.repliedMicros(), Math::min);
      // A repeated upload of an acknowledged finding changes nothing.
      if (upload.request().has("reduction") && !record.isBefore(firstMicros, upload.sentMicros())) {
        reductions
            .computeIfAbsent(history, unused -> new ArrayList<>())
            .add(upload.request().path("reduction"));
      }
    }
  }

  /** Returns objects with {@code reduced} and {@code cause}, like the results of reduce tasks. */
  List<JsonNode> listReductions(String findingId) {
    JsonNode finding = finalFindings.get(findingId);
    return finding == null
        ? List.of()
        : reductions.getOrDefault(
            new History(
                finding.path("campaign_id").asText(), finding.path("history_hash").asText()),
            List.of());
  }
}
