package isofarm.shrinker;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The three-valued result of replaying one schedule several times.
 *
 * @param outcome reproduced if any run was; otherwise absent if most runs were; otherwise diverged
 * @param reproduction the recording of the first reproduced run
 * @param otherAnomalies the signatures of anomalies in runs that did not reproduce
 * @param failureLog the end of the target's log from the first run in which it crashed or hung
 */
public record ReplayReport(
    Outcome outcome,
    List<Run> runs,
    @Nullable Counterexample reproduction,
    List<String> otherAnomalies,
    @Nullable String failureLog) {
  /** What one run, or all runs together, showed. */
  public enum Outcome {
    /** The signature occurred, whatever else differed. */
    REPRODUCED,
    /** The signature did not occur, and repeated runs gave this same trace. */
    ABSENT,
    /** The signature did not occur, and the trace did not repeat or the target failed. */
    DIVERGED;

    @JsonValue
    @Override
    public String toString() {
      return EnumNames.formatName(this);
    }
  }

  /**
   * One replay on a fresh instance.
   *
   * @param firstDivergence null if every reply equaled the recorded one
   */
  public record Run(
      Outcome outcome, @Nullable Divergence firstDivergence, @Nullable String targetFailure) {}

  /**
   * The first step whose reply or blocking differed from the recording.
   *
   * @param index the zero-based index in the schedule
   * @param actual null if the step was not released
   */
  public record Divergence(int index, Step expected, @Nullable Step actual) {}

  public int countRuns(Outcome runOutcome) {
    return (int) runs.stream().filter(run -> run.outcome() == runOutcome).count();
  }
}
