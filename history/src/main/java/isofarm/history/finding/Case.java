package isofarm.history.finding;

import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import java.util.List;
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

  /**
   * Returns whether {@code replays} say nothing about another build: they all had one sandbox seed,
   * or were native although a step now needs the sandbox.
   */
  public boolean lacksTransferableRate() {
    List<Step> steps = counterexample.steps();
    return SandboxSteps.findSeed(steps).isPresent()
        || (replays.runs() > 0
            && !origin.target().usesSandbox()
            && SandboxSteps.needsSandbox(steps));
  }

  /** Returns this case as a pending finding whose replays each draw a sandbox seed. */
  public Case withoutSeed() {
    Counterexample unseeded =
        new Counterexample(
            SandboxSteps.clearSeed(counterexample.steps()), counterexample.failure());
    return forPendingFinding(id, group, new Finding(origin, unseeded), targetLog);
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
