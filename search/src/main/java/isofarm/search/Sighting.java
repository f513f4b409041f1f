package isofarm.search;

import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Fingerprint;
import isofarm.history.proof.Failure;
import isofarm.history.step.Step;
import java.util.List;

/**
 * One failure in one run.
 *
 * @param stepCount the length of the shortest prefix of the run that shows {@code failure}
 */
public record Sighting(Failure failure, Fingerprint fingerprint, int stepCount) {
  /** Returns that prefix of the run's {@code steps}, as a view. */
  public Counterexample cutCounterexample(List<Step> steps) {
    return new Counterexample(steps.subList(0, stepCount), failure);
  }
}
