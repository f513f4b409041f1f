package isofarm.history.finding;

import org.jspecify.annotations.Nullable;

/**
 * A finding after shrinking.
 *
 * @param minimality null if the schedule is not known to be 1-minimal
 * @param targetLog the end of the target's log from a replay of this schedule
 */
public record Case(
    String id,
    String group,
    RunOrigin origin,
    Counterexample counterexample,
    Label label,
    ReplayCounts replays,
    @Nullable Minimality minimality,
    double publishedAfterSeconds,
    String targetLog) {
  /** Returns a pending finding as a case without a replay series, which a retest can take. */
  public static Case forPendingFinding(String id, String group, Finding finding, String targetLog) {
    return new Case(
        id,
        group,
        finding.origin(),
        finding.counterexample(),
        Label.FLAKY,
        new ReplayCounts(0, 0),
        null,
        0,
        targetLog);
  }

  public Finding toFinding() {
    return new Finding(origin, counterexample);
  }

  public Case withCounterexample(RunOrigin newOrigin, Counterexample newCounterexample) {
    return new Case(
        id,
        group,
        newOrigin,
        newCounterexample,
        label,
        replays,
        minimality,
        publishedAfterSeconds,
        targetLog);
  }
}
