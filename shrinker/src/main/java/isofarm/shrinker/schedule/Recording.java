package isofarm.shrinker.schedule;

import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Failure;
import isofarm.history.proof.Observation;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import java.util.List;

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

  public boolean isRepeatedRace() {
    return RaceBlock.fromSchedule(schedule.getSteps()).filter(RaceBlock::hasRace).isPresent();
  }

  /** Returns whether a reproduction costs a start, a timeout or a long sleep, in every mode. */
  public boolean isCostly() {
    return TargetFailure.FATAL_NAMES.contains(failure.anomaly())
        || isRepeated()
        || schedule.hasFault()
        || schedule.hasPreemption()
        || schedule.hasAction(Action.Rotate.class::isInstance)
        || schedule.hasLongSleep();
  }

  /** Returns the step identifier of the BEGIN of each transaction that the proof cites. */
  public List<Integer> listCitedIds() {
    return failure.proof().listTransactions().stream()
        .map(index -> schedule.getId(index.intValue()))
        .toList();
  }

  public List<String> listCitedKeys() {
    return failure.proof().listEvidence().stream().map(Observation::key).distinct().toList();
  }

  /** Returns whether each reproduction costs a whole {@code statement_timeout}. */
  public boolean isHang() {
    return failure instanceof TargetFailure.Hang;
  }
}
