package isofarm.coordinator.command;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import isofarm.api.work.SandboxUse;
import isofarm.api.work.TaskResult;
import isofarm.history.finding.Cause;
import isofarm.history.run.RunStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A verified {@link TaskResult} whose schedules are replaced by references. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Outcome.Seed.class, name = "seed"),
  @JsonSubTypes.Type(value = Outcome.Reduced.class, name = "reduced"),
  @JsonSubTypes.Type(value = Outcome.Shrunk.class, name = "shrunk"),
  @JsonSubTypes.Type(value = Outcome.Failed.class, name = "failed"),
  @JsonSubTypes.Type(value = Outcome.Plain.class, name = "plain")
})
public sealed interface Outcome {
  /** The result of a seed. */
  @JsonIgnoreProperties({"lacks_baseline", "program_digest"}) // Stored by format 4.
  record Seed(
      String build,
      RunStatistics statistics,
      Map<String, Integer> sightingCounts,
      boolean endedByFailure,
      int replayedSightingCount,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> missingBuildIds,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasChangedFiles,
      SandboxUse sandbox,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long openMillis)
      implements Outcome {
    public Seed {
      missingBuildIds = Objects.requireNonNullElse(missingBuildIds, List.of());
      sandbox = Objects.requireNonNullElse(sandbox, SandboxUse.NONE);
    }

    public Seed(
        String build,
        RunStatistics statistics,
        Map<String, Integer> sightingCounts,
        boolean endedByFailure,
        int replayedSightingCount,
        List<String> missingBuildIds,
        boolean hasChangedFiles,
        SandboxUse sandbox) {
      this(
          build,
          statistics,
          sightingCounts,
          endedByFailure,
          replayedSightingCount,
          missingBuildIds,
          hasChangedFiles,
          sandbox,
          0);
    }

    public Seed(
        String build,
        RunStatistics statistics,
        Map<String, Integer> sightingCounts,
        boolean endedByFailure,
        int replayedSightingCount,
        List<String> missingBuildIds,
        boolean hasChangedFiles) {
      this(
          build,
          statistics,
          sightingCounts,
          endedByFailure,
          replayedSightingCount,
          missingBuildIds,
          hasChangedFiles,
          SandboxUse.NONE);
    }

    public Seed(
        String build,
        RunStatistics statistics,
        Map<String, Integer> sightingCounts,
        boolean endedByFailure) {
      this(build, statistics, sightingCounts, endedByFailure, 0);
    }

    public Seed(
        String build,
        RunStatistics statistics,
        Map<String, Integer> sightingCounts,
        boolean endedByFailure,
        int replayedSightingCount) {
      this(
          build,
          statistics,
          sightingCounts,
          endedByFailure,
          replayedSightingCount,
          List.of(),
          false);
    }
  }

  /** The result of a reduce task. */
  @JsonIgnoreProperties("lacks_baseline") // Stored by format 4.
  record Reduced(ScheduleRef schedule, Cause cause) implements Outcome {}

  /** The result of a publish task. */
  record Shrunk(
      CaseRef shrunkCase,
      String signature,
      Cause cause,
      @Nullable CaseRef smallestConfirmed,
      @Nullable CaseRef retained,
      @Nullable String retainedSignature)
      implements Outcome {}

  /**
   * A task that could not be run.
   *
   * @param countsAsAttempt false if the leader attributes the failure to the worker
   */
  record Failed(TaskResult.Failed failure, boolean countsAsAttempt) implements Outcome {}

  /** Any other result; it holds no schedule. */
  record Plain(TaskResult result) implements Outcome {}
}
