package isofarm.api.work;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.RunFeedback;
import isofarm.history.run.RunStatistics;
import org.jspecify.annotations.Nullable;

/** The result of a {@link Task}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = TaskResult.Fuzzed.class, name = "fuzzed"),
  @JsonSubTypes.Type(value = TaskResult.Shrunk.class, name = "shrunk"),
  @JsonSubTypes.Type(value = TaskResult.NotReproduced.class, name = "not-reproduced"),
  @JsonSubTypes.Type(value = TaskResult.Replayed.class, name = "replayed"),
  @JsonSubTypes.Type(value = TaskResult.Retested.class, name = "retested"),
  @JsonSubTypes.Type(value = TaskResult.Released.class, name = "released"),
  @JsonSubTypes.Type(value = TaskResult.Failed.class, name = "failed")
})
public sealed interface TaskResult {
  /**
   * The result of a fuzz task whose offers are all settled.
   *
   * @param build the target's reply to BUILD
   * @param skippedSightingCount the sightings beyond the triage budget
   */
  record Fuzzed(
      String build,
      RunStatistics statistics,
      RunFeedback feedback,
      int sightingCount,
      int skippedSightingCount,
      @Nullable TargetCrash targetFailure)
      implements TaskResult {}

  /**
   * The result of a shrink task.
   *
   * @param groupKey equal for cases that probably share a cause
   * @param smallestConfirmed the smallest confirmed schedule, if {@code shrunkCase} is flaky
   */
  record Shrunk(ShrunkCase shrunkCase, String groupKey, @Nullable ShrunkCase smallestConfirmed)
      implements TaskResult {}

  /** The result of a shrink task whose finding did not reproduce often enough to be shrunk. */
  record NotReproduced(ReplayCounts replays) implements TaskResult {}

  /** The result of a confirm task. */
  record Replayed(Label label, ReplayCounts replays) implements TaskResult {}

  /**
   * The result of a retest task.
   *
   * @param reason one sentence that justifies {@code verdict}
   * @param controlReplays null if there was no control or it was not needed
   */
  record Retested(
      CaseVerdict verdict,
      String reason,
      ReplayCounts replays,
      @Nullable ReplayCounts controlReplays)
      implements TaskResult {}

  /** The worker returns the task unfinished, for example because it is shutting down. */
  record Released() implements TaskResult {}

  /** The task could not be run. It is retried a few times and then recorded as failed. */
  record Failed(FailureKind kind, String cause) implements TaskResult {}
}
