package isofarm.migration;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A finding of format 1. */
final class LegacyFinding {
  private static final Comparator<Size> SIZE_ORDER =
      Comparator.comparingInt(Size::operationCount)
          .thenComparingInt(Size::transactionCount)
          .thenComparingInt(Size::maintenanceCount);

  String id = "";
  JsonNode upload = Json.MAPPER.missingNode();
  String state = "duplicate";
  double acknowledgedAfterSeconds;
  Instant acknowledgedAt = Instant.EPOCH;
  @Nullable String failureCause;
  @Nullable JsonNode confirmation;
  @Nullable Schedule checkpoint;
  long checkpointTaskId;
  int checkpointCount;
  @Nullable Case smallestConfirmed;
  @Nullable Case publishedCase;
  double publishedAfterSeconds;
  @Nullable Instant publishedAt;
  String caseSignature = "";
  String groupId = "";
  boolean representative;
  boolean fixed;
  String controlCampaignId = "";

  record Size(int operationCount, int transactionCount, int maintenanceCount) {}

  record Schedule(String hash, Size size) {
    boolean isSmallerThan(Schedule other) {
      return SIZE_ORDER.compare(size, other.size) < 0;
    }
  }

  record Case(Schedule schedule, String label, JsonNode replays, boolean minimal) {}

  String getCampaignId() {
    return upload.path("campaign_id").asText();
  }

  String getAnomaly() {
    return upload.path("anomaly").asText();
  }

  String getCaseAnomaly() {
    return caseSignature.split(":", 2)[0];
  }

  String getShapeKey() {
    return upload.path("shape").path("key").asText();
  }

  int getShapeSize() {
    return upload.path("shape").path("operation_count").asInt();
  }

  boolean isReduced() {
    return upload.path("shape").path("reduced").asBoolean();
  }

  String getPredictedGroup() {
    String key = getShapeKey();
    return key.contains("|") ? key.substring(0, key.lastIndexOf('|')) : key;
  }

  boolean hasState(String... states) {
    return List.of(states).contains(state);
  }

  boolean hasReliableCase() {
    return publishedCase != null && !publishedCase.label().equals("flaky");
  }

  Schedule getBestSchedule() {
    return checkpoint == null
        ? Json.MAPPER.convertValue(upload.path("history"), Schedule.class)
        : checkpoint;
  }

  /** Returns whether {@code schedule} became the checkpoint. */
  boolean offerCheckpoint(Schedule schedule, long taskId) {
    if (checkpoint == null
        ? getBestSchedule().isSmallerThan(schedule)
        : !schedule.isSmallerThan(checkpoint)) {
      return false;
    }
    checkpoint = schedule;
    checkpointTaskId = taskId;
    checkpointCount++;
    return true;
  }

  void offerConfirmed(@Nullable Case candidate) {
    if (candidate != null
        && candidate.label().equals("confirmed")
        && (smallestConfirmed == null
            || candidate.schedule().isSmallerThan(smallestConfirmed.schedule()))) {
      smallestConfirmed = candidate;
    }
  }
}
