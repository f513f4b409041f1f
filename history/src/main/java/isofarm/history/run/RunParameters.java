package isofarm.history.run;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.base.InvalidInputException;
import isofarm.history.step.SandboxSteps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored parameters that fix a run together with its seed and the target's features.
 *
 * @param format the version of the generator for which these parameters were chosen; a later one
 *     accepts them, but generates other statements
 * @param strategy the campaign's strategy name
 * @param operationCount the number of operations after which no transaction begins
 * @param timeLimit truncates a run on a slow target; it never changes the released statements
 * @param spanLimit the number of steps that earlier runs found a transaction to survive; 0 if the
 *     target has shown no lifetime limit
 * @param weights by swarm parameter, the weight of each level; a missing entry means the default
 * @param sleepMillis how long a native run once releases nothing, so that timers in the target fire
 * @param timeouts those that earlier runs have measured during faults; null if none has
 * @param mode in a stored run, the mode in which it executed
 * @param startOffset selects a sandboxed start that nearby runs do not share; 0 for a shared one
 */
@JsonIgnoreProperties("race_width")
public record RunParameters(
    int format,
    String strategy,
    int sessionCount,
    int operationCount,
    Duration timeLimit,
    RaceMode races,
    int spanLimit,
    Map<String, List<Integer>> weights,
    int sleepMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TargetTimeouts timeouts,
    RunMode mode,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int startOffset) {
  public static final int FORMAT = 4;

  public RunParameters {
    // Format 1 stored a race_width instead.
    races = Objects.requireNonNullElse(races, RaceMode.NONE);
    mode = Objects.requireNonNullElse(mode, RunMode.NATIVE);
    if (format < 1 || format > FORMAT) {
      throw new InvalidInputException(
          "run parameters have format " + format + "; this version reads formats 1 to " + FORMAT);
    }
  }

  public RunParameters(
      int format,
      String strategy,
      int sessionCount,
      int operationCount,
      Duration timeLimit,
      RaceMode races,
      int spanLimit,
      Map<String, List<Integer>> weights,
      int sleepMillis) {
    this(
        format,
        strategy,
        sessionCount,
        operationCount,
        timeLimit,
        races,
        spanLimit,
        weights,
        sleepMillis,
        null,
        RunMode.NATIVE,
        0);
  }

  public RunParameters withLength(int newOperationCount, Duration newTimeLimit) {
    return new RunParameters(
        format,
        strategy,
        sessionCount,
        newOperationCount,
        newTimeLimit,
        races,
        spanLimit,
        weights,
        sleepMillis,
        timeouts,
        mode,
        startOffset);
  }

  public RunParameters withMode(RunMode newMode) {
    return new RunParameters(
        format,
        strategy,
        sessionCount,
        operationCount,
        timeLimit,
        races,
        spanLimit,
        weights,
        sleepMillis,
        timeouts,
        newMode,
        startOffset);
  }

  /** Returns the seed of the sandbox in which the run of {@code runSeed} executes. */
  public int deriveSandboxSeed(long runSeed, boolean hasInstanceLimit) {
    return startOffset == 0
        ? SandboxSteps.deriveSeed(runSeed, races.needsSandbox(), hasInstanceLimit)
        : SandboxSteps.deriveSeedWithStart(runSeed, races.needsSandbox(), startOffset);
  }

  /** Returns the parameters of the run that replaces this one where there is no sandbox. */
  public RunParameters withoutSandbox() {
    return new RunParameters(
        format,
        strategy,
        sessionCount,
        operationCount,
        timeLimit,
        races.needsSandbox() ? RaceMode.STATEMENTS : races,
        spanLimit,
        weights,
        sleepMillis,
        timeouts,
        RunMode.NATIVE,
        0);
  }

  /** Returns these parameters for a run of this version's generator. */
  public RunParameters withCurrentFormat() {
    return new RunParameters(
        FORMAT,
        strategy,
        sessionCount,
        operationCount,
        timeLimit,
        races,
        spanLimit,
        weights,
        sleepMillis,
        timeouts,
        mode,
        startOffset);
  }
}
