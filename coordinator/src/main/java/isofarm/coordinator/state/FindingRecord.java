package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.Label;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One acknowledged finding, its registers and its case. */
@Stored
final class FindingRecord {
  private static final int ID_DIGIT_COUNT = 12;

  final String id;
  final Command.AddFinding upload;

  double acknowledgedAfterSeconds;
  Instant acknowledgedAt = Instant.EPOCH;

  TaskResult.@Nullable Replayed confirmation;

  /** The result of the reduce task. It need not have failed on a fresh instance. */
  @Nullable ScheduleRef reduced;

  /** The cause of {@link #reduced}. */
  @Nullable Cause cause;

  /** The attempts that missed before the one that gave {@link #reduced}. */
  int reduceMissCount;

  /** The smallest verified schedule so far. It only ever gets smaller. */
  @Nullable ScheduleRef checkpoint;

  /** The task that found {@link #checkpoint} or was started from it. */
  long checkpointTaskId;

  int checkpointCount;

  /** Kept apart from {@link #checkpoint}, so that a smaller flaky schedule never displaces it. */
  @Nullable CaseRef smallestConfirmed;

  @Nullable CaseRef publishedCase;
  double publishedAfterSeconds;
  @Nullable Instant publishedAt;
  String caseSignature = "";

  /** The cause of {@link #publishedCase}. */
  @Nullable Cause caseCause;

  /** The masked case: a schedule with {@link #cause}, if 1-minimality gave the case another. */
  @Nullable CaseRef retained;

  @Nullable String retainedSignature;

  /** What {@link #publishedCase} showed on earlier builds; only for {@link Format4Rules}. */
  TaskResult.@Nullable Backdated backdating;

  /** For a retest's reproduction, the fingerprint key of the original sighting. */
  @Nullable String inheritedKey;

  /**
   * For a retest's reproduction of a finding without a case or a cause key, the id of that finding.
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @Nullable String predecessorId;

  /** The group that a split or the migration chose, which overrides that of the cause. */
  @Nullable String assignedGroupId;

  /** Like {@link #assignedGroupId}, for {@link #retained}. */
  @Nullable String assignedMaskedGroupId;

  /** Whether the campaign's archive holds this record as it is, so that it may leave memory. */
  boolean archived;

  /** See {@link isofarm.coordinator.command.Pruning.KeptFinding#retired}. */
  boolean retired;

  /** Whether this is the case of a crash from before format 5, whose key lacks the stack trace. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean hasOutdatedKey;

  @JsonCreator
  FindingRecord(@JsonProperty("id") String id, @JsonProperty("upload") Command.AddFinding upload) {
    this.id = id;
    this.upload = upload;
  }

  /** Derives the id from the content, which makes a repeated upload idempotent. */
  static String computeId(String campaignId, String historyHash) {
    return campaignId + "-" + historyHash.substring(0, ID_DIGIT_COUNT);
  }

  ScheduleRef getBestSchedule() {
    return checkpoint == null ? upload.history() : checkpoint;
  }

  Optional<Cause> findLatestCause() {
    return Optional.ofNullable(caseCause == null ? cause : caseCause);
  }

  /**
   * Returns whether no new finding can get the cause key of the case. That of format 1 is empty,
   * and format 2 had other keys, without conditions, for races and faults.
   */
  boolean hasUnclassifiedCase() {
    if (hasOutdatedKey) {
      return true;
    }
    if (caseCause == null
        || !caseCause.conditions().isEmpty()
        || caseCause.variant().endsWith("+not-reproduced")) {
      return false;
    }
    return caseCause.key().isEmpty()
        || caseCause.key().contains("race+")
        || !upload.origin().target().faults().isEmpty();
  }

  CaseRef getCase() {
    if (publishedCase == null) {
      throw FarmState.describeMissing("case", id);
    }
    return publishedCase;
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

  /** Returns whether this is a retest's reproduction with every reply of the retested schedule. */
  boolean hasRetestedReplies() {
    return upload.fingerprint().features().contains(Fingerprint.SAME_REPLIES);
  }

  List<String> listDrawnValues() {
    return upload.origin().target().listDrawnValues();
  }

  /** Returns the fingerprint key under which fuzzing sights this failure. */
  String getSightingKey() {
    return inheritedKey == null ? upload.fingerprint().key() : inheritedKey;
  }
}
