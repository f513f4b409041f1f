package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.api.report.FindingState;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.history.finding.Label;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** One acknowledged finding, its registers and its case. */
@Stored
final class FindingRecord {
  private static final int ID_DIGIT_COUNT = 12;

  final String id;
  final Command.AddFinding upload;
  FindingState state = FindingState.DUPLICATE;
  double acknowledgedAfterSeconds;
  Instant acknowledgedAt = Instant.EPOCH;
  @Nullable String failureCause;
  TaskResult.@Nullable Replayed confirmation;

  /** The smallest verified schedule so far. It only ever gets smaller. */
  @Nullable ScheduleRef checkpoint;

  /** The shrink task that found {@link #checkpoint} or was started from it. */
  long checkpointTaskId;

  int checkpointCount;

  /** Kept apart from {@link #checkpoint}, so that a smaller flaky schedule never displaces it. */
  @Nullable CaseRef smallestConfirmed;

  @Nullable CaseRef publishedCase;
  double publishedAfterSeconds;
  @Nullable Instant publishedAt;
  String caseSignature = "";
  String groupId = "";

  /** Whether later campaigns retest this case for its group. */
  boolean representative;

  /** Whether the latest conclusive retest did not show the case. */
  boolean fixed;

  /** The latest campaign whose build showed the case; it is the control of the next retest. */
  String controlCampaignId;

  @JsonCreator
  FindingRecord(@JsonProperty("id") String id, @JsonProperty("upload") Command.AddFinding upload) {
    this.id = id;
    this.upload = upload;
    this.controlCampaignId = upload.campaignId();
  }

  /** Derives the id from the content, which makes a repeated upload idempotent. */
  static String computeId(String campaignId, String historyHash) {
    return campaignId + "-" + historyHash.substring(0, ID_DIGIT_COUNT);
  }

  ScheduleRef getBestSchedule() {
    return checkpoint == null ? upload.history() : checkpoint;
  }

  CaseRef getCase() {
    if (publishedCase == null) {
      throw FarmState.describeMissing("case", id);
    }
    return publishedCase;
  }

  /** Returns the part of the shape key that predicts the case's group. */
  String getPredictedGroup() {
    String key = upload.shape().key();
    return key.substring(0, key.contains("|") ? key.lastIndexOf('|') : key.length());
  }

  /** Returns whether triage reproduced and reduced the finding, which predicts a short shrink. */
  boolean isReduced() {
    return upload.shape().reduced();
  }

  /** Returns the case's anomaly type, which is the finding's unless the checker renamed it. */
  String getCaseAnomaly() {
    return caseSignature.split(":", 2)[0];
  }

  boolean isShrinkUnfinished() {
    return state == FindingState.QUEUED || state == FindingState.SHRINKING;
  }

  void offerCheckpoint(ScheduleRef schedule, long taskId) {
    if (checkpoint == null
        ? !upload.history().isSmallerThan(schedule)
        : schedule.isSmallerThan(checkpoint)) {
      checkpoint = schedule;
      checkpointTaskId = taskId;
      checkpointCount++;
    }
  }

  void offerConfirmed(CaseRef candidate) {
    if (candidate.label() == Label.CONFIRMED
        && (smallestConfirmed == null
            || candidate.schedule().isSmallerThan(smallestConfirmed.schedule()))) {
      smallestConfirmed = candidate;
    }
  }
}
