package isofarm.shrinker.schedule;

import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.RaceBlock;

/** A schedule with the replies of a real run, and a failure that the run showed. */
public record Recording(Schedule schedule, Failure failure) {
  public static Recording fromCounterexample(Counterexample counterexample) {
    return new Recording(
        Schedule.fromSteps(LostCommitUpgrade.addEvidence(counterexample)),
        counterexample.failure());
  }

  public Counterexample toCounterexample() {
    return new Counterexample(schedule.getSteps(), failure);
  }

  public boolean isRepeated() {
    return RaceBlock.isRepeated(schedule.getSteps());
  }

  /** Returns whether each reproduction costs a whole {@code statement_timeout}. */
  public boolean isHang() {
    return failure instanceof TargetFailure.Hang;
  }
}
