package isofarm.shrinker.retest;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The three-valued result of replaying one schedule several times.
 *
 * @param reproduction the recording of the first reproduced run
 * @param otherFailures one recording for each other signature in the runs that did not reproduce
 * @param doubt why the failure is not shown absent, if no run failed
 * @param failureLog the end of the target's log from the first run with a crash, hang or error
 *     reply
 * @param variant the schedule that gave {@code reproduction}, if the stored one passed
 */
public record ReplayReport(
    Outcome outcome,
    List<Run> runs,
    @Nullable Counterexample reproduction,
    List<Counterexample> otherFailures,
    @Nullable String doubt,
    @Nullable String failureLog,
    @Nullable String variant) {
  /** What one run, or all runs together, showed. */
  public enum Outcome {
    /** The signature occurred, whatever else differed. */
    REPRODUCED,
    /** No failure occurred, and the trigger was executed. */
    ABSENT,
    /** The signature did not occur, but another failure did, or evidence is missing. */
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

  /** Returns the report of {@code runs} that have no failure, but do not show absence. */
  public static ReplayReport forDoubt(List<Run> runs, String doubt) {
    return new ReplayReport(Outcome.DIVERGED, runs, null, List.of(), doubt, null, null);
  }

  public List<String> listOtherSignatures() {
    return otherFailures.stream().map(each -> each.failure().signature()).toList();
  }

  public int countRuns(Outcome runOutcome) {
    return (int) runs.stream().filter(run -> run.outcome() == runOutcome).count();
  }
}
