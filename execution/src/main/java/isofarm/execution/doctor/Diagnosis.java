package isofarm.execution.doctor;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of examining a target.
 *
 * @param missingFeatures each optional feature that the target lacks, and what it would gain
 * @param measurements null if the target is too broken to run a workload
 * @param sandbox null if the sandbox was not checked
 */
public record Diagnosis(
    String build,
    List<String> features,
    Map<String, String> missingFeatures,
    List<Check> checks,
    @Nullable Measurements measurements,
    @Nullable SandboxStatus sandbox) {
  /**
   * Whether two sandboxed runs of one seed had one trace.
   *
   * @param problem why they had not, or did not run
   */
  public record SandboxStatus(boolean deterministic, @Nullable String problem) {}

  /**
   * One protocol rule.
   *
   * @param problem how the target broke the rule, or null if it passed
   */
  public record Check(String rule, @Nullable String problem) {}

  /**
   * Figures of one client and one instance.
   *
   * @param startMillis the median time from launch to readiness
   * @param divergedReplayCount how many of {@code replayCount} replays differed from their
   *     recording
   * @param batchedStatementsPerSecond null if the target lacks batches
   */
  public record Measurements(
      double startMillis,
      int statementCount,
      double statementsPerSecond,
      double blockedShare,
      int replayCount,
      int divergedReplayCount,
      List<Activity> activities,
      @Nullable Double batchedStatementsPerSecond) {}

  /** One thing that the client waited for, {@code count} times, while the rate was measured. */
  public record Activity(String name, double timeShare, long count, double meanMillis) {}

  public Diagnosis withSandboxProblem(@Nullable String problem) {
    return new Diagnosis(
        build,
        features,
        missingFeatures,
        checks,
        measurements,
        new SandboxStatus(problem == null, problem));
  }

  public long countProblems() {
    return checks.stream().filter(check -> check.problem() != null).count();
  }
}
