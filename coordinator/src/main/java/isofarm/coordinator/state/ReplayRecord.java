package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.api.work.BaselineResult;
import isofarm.history.finding.ReplayCounts;
import isofarm.verdict.ReplayOutcome;
import org.jspecify.annotations.Nullable;

/**
 * One row of the evidence table: a series of replays of one schedule on one build, under the
 * isolation level and the model of the campaign that stores the row.
 *
 * @param memberId the finding or masked case whose schedule was replayed
 * @param scheduleId see {@link GroupMember#computeScheduleId}
 * @param definitionId names the build
 * @param isRetest whether an earlier schedule was replayed on the campaign's own build
 * @param controlCounts the replays on a build that had shown the failure, if there were any
 * @param comparison the result of a {@link Task.Compare}; otherwise null
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record ReplayRecord(
    String memberId,
    String scheduleId,
    String definitionId,
    boolean isRetest,
    ReplayOutcome outcome,
    ReplayCounts counts,
    @Nullable ReplayCounts controlCounts,
    String reason,
    @Nullable BaselineResult comparison) {

  /** Returns whether the schedule was absent, and a build that had shown it failed again. */
  boolean isControlled() {
    return outcome == ReplayOutcome.ABSENT && controlCounts != null && controlCounts.hits() > 0;
  }

  /** Returns a text that is equal for the rows of one schedule and definition. */
  String formatKey() {
    return scheduleId + "@" + definitionId;
  }
}
