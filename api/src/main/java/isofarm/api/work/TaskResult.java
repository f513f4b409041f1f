package isofarm.api.work;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.RunFeedback;
import isofarm.history.run.RunStatistics;
import isofarm.verdict.MatchOutcome;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The result of a {@link Task}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = TaskResult.Fuzzed.class, name = "fuzzed"),
  @JsonSubTypes.Type(value = TaskResult.Reduced.class, name = "reduced"),
  @JsonSubTypes.Type(value = TaskResult.Shrunk.class, name = "shrunk"),
  @JsonSubTypes.Type(value = TaskResult.ReplayOutput.class, name = "replay-output"),
  @JsonSubTypes.Type(value = TaskResult.NotReproduced.class, name = "not-reproduced"),
  @JsonSubTypes.Type(value = TaskResult.NotMinimal.class, name = "not-minimal"),
  @JsonSubTypes.Type(value = TaskResult.Replayed.class, name = "replayed"),
  @JsonSubTypes.Type(value = TaskResult.Retested.class, name = "retested"),
  @JsonSubTypes.Type(value = TaskResult.Compared.class, name = "compared"),
  @JsonSubTypes.Type(value = TaskResult.Matched.class, name = "matched"),
  @JsonSubTypes.Type(value = TaskResult.Backdated.class, name = "backdated"),
  @JsonSubTypes.Type(value = TaskResult.Released.class, name = "released"),
  @JsonSubTypes.Type(value = TaskResult.Failed.class, name = "failed")
})
public sealed interface TaskResult {
  /**
   * The result of a fuzz task. It is reported once each key of {@code sightingCounts} has had an
   * upload acknowledged or an offer answered as a duplicate. The sightings of any other key count
   * as lost until a finding with that key arrives.
   *
   * @param build the target's reply to BUILD
   * @param sightingCounts every sighting of the run, offered or not, by fingerprint key
   * @param endedByFailure whether a crash or a hang of the target ended the run
   * @param replayedSightingCount the sightings, of this or an earlier run, that the task has
   *     replayed
   * @param missingBuildIds the waived builds that the worker could not start, and so did not
   *     compare the run's sightings with
   * @param hasChangedFiles whether a worker of format 5 ran other files than were stored
   * @param sandbox whether the run was sandboxed, and why the worker's runs cannot be
   * @param openMillis the time that the task waited for builds to be downloaded and unpacked
   */
  @JsonIgnoreProperties({"lacks_baseline", "program_digest"}) // Spooled by format 4.
  record Fuzzed(
      String build,
      RunStatistics statistics,
      RunFeedback feedback,
      Map<String, Integer> sightingCounts,
      boolean endedByFailure,
      int replayedSightingCount,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> missingBuildIds,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasChangedFiles,
      SandboxUse sandbox,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long openMillis)
      implements TaskResult {
    public Fuzzed {
      missingBuildIds = Objects.requireNonNullElse(missingBuildIds, List.of());
      sandbox = Objects.requireNonNullElse(sandbox, SandboxUse.NONE);
    }

    public Fuzzed(
        String build,
        RunStatistics statistics,
        RunFeedback feedback,
        Map<String, Integer> sightingCounts,
        boolean endedByFailure,
        int replayedSightingCount,
        List<String> missingBuildIds,
        boolean hasChangedFiles,
        SandboxUse sandbox) {
      this(
          build,
          statistics,
          feedback,
          sightingCounts,
          endedByFailure,
          replayedSightingCount,
          missingBuildIds,
          hasChangedFiles,
          sandbox,
          0);
    }

    public Fuzzed(
        String build,
        RunStatistics statistics,
        RunFeedback feedback,
        Map<String, Integer> sightingCounts,
        boolean endedByFailure,
        int replayedSightingCount) {
      this(
          build,
          statistics,
          feedback,
          sightingCounts,
          endedByFailure,
          replayedSightingCount,
          List.of(),
          false,
          SandboxUse.NONE);
    }

    public Fuzzed withOpenMillis(long millis) {
      return new Fuzzed(
          build,
          statistics,
          feedback,
          sightingCounts,
          endedByFailure,
          replayedSightingCount,
          missingBuildIds,
          hasChangedFiles,
          sandbox,
          millis);
    }
  }

  /** The result of a reduce task. {@code reduced} need not have run on a fresh instance. */
  @JsonIgnoreProperties("lacks_baseline") // Spooled by format 4.
  record Reduced(Counterexample reduced, Cause cause) implements TaskResult {}

  /**
   * The result of a publish task.
   *
   * @param cause that of {@code shrunkCase}, which can differ from that of the reduced schedule
   * @param smallestConfirmed the smallest confirmed schedule, if {@code shrunkCase} is flaky
   * @param retained a larger schedule with the reduced one's cause, if 1-minimality changed the
   *     cause
   */
  record Shrunk(
      ShrunkCase shrunkCase,
      Cause cause,
      @Nullable ShrunkCase smallestConfirmed,
      @Nullable ShrunkCase retained)
      implements TaskResult {}

  /** The result of a replay task; {@code content} is opaque to the coordinator. */
  record ReplayOutput(byte[] content) implements TaskResult {}

  /** The finding of a reduce or publish task did not reproduce. It is tried again later. */
  record NotReproduced(ReplayCounts replays) implements TaskResult {}

  /**
   * Fresh replays of a reduce or publish task failed, but it has no result. It is tried again
   * later.
   *
   * @param replays the fresh replays of all schedules that the task tried
   */
  record NotMinimal(ReplayCounts replays) implements TaskResult {}

  /** The result of a confirm task. */
  record Replayed(Label label, ReplayCounts replays) implements TaskResult {}

  /**
   * The result of a retest task.
   *
   * @param reason one sentence that justifies {@code verdict}
   * @param controlReplays null if there was no control or it was not needed
   * @param findingId the finding that the task uploaded, if any
   * @param controlProblem why this worker could not run a control that the verdict lacks
   */
  record Retested(
      Verdict verdict,
      String reason,
      ReplayCounts replays,
      @Nullable ReplayCounts controlReplays,
      @Nullable String findingId,
      @Nullable String controlProblem)
      implements TaskResult {
    public Retested(
        Verdict verdict,
        String reason,
        ReplayCounts replays,
        @Nullable ReplayCounts controlReplays,
        @Nullable String findingId) {
      this(verdict, reason, replays, controlReplays, findingId, null);
    }
  }

  /**
   * The result of a compare task. The verdict {@code UNDECIDABLE} without runs means that the other
   * build does not support the schedule.
   *
   * @param replays the replays on the other build
   * @param testedReplays the replays on the build of the task's campaign
   */
  record Compared(BaselineResult result, ReplayCounts replays, ReplayCounts testedReplays)
      implements TaskResult {}

  /**
   * The result of a match task.
   *
   * @param reason one sentence that justifies {@code outcome}
   */
  record Matched(MatchOutcome outcome, String reason) implements TaskResult {}

  /**
   * The result of a backdate task.
   *
   * @param lastGoodCampaignId null if the case is absent from none of the earlier builds
   * @param baseline null if the task names no baseline
   * @param lacksBaseline whether the baseline did not start
   */
  record Backdated(
      @Nullable String lastGoodCampaignId,
      String firstBadCampaignId,
      @Nullable BaselineResult baseline,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lacksBaseline)
      implements TaskResult {
    public Backdated(
        @Nullable String lastGoodCampaignId,
        String firstBadCampaignId,
        @Nullable BaselineResult baseline) {
      this(lastGoodCampaignId, firstBadCampaignId, baseline, false);
    }
  }

  /** The worker returns the task unfinished, for example because it is shutting down. */
  record Released() implements TaskResult {}

  /** The task could not be run. It is retried a few times and then recorded as failed. */
  record Failed(FailureKind kind, String cause) implements TaskResult {}
}
