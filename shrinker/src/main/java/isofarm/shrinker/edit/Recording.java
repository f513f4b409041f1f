package isofarm.shrinker.edit;

import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import it.unimi.dsi.fastutil.ints.IntSet;

/** A schedule with the replies of a real run, and an anomaly that those replies prove. */
public record Recording(Schedule schedule, Anomaly anomaly) {
  public static Recording fromCounterexample(Counterexample counterexample) {
    return new Recording(Schedule.fromSteps(counterexample.steps()), counterexample.anomaly());
  }

  public Counterexample toCounterexample() {
    return new Counterexample(schedule.getSteps(), anomaly);
  }

  /** Returns the identifiers of the cycle's transactions and their witnesses. */
  public IntSet getProofTransactionIds() {
    return schedule.mapTransactionIds(anomaly.proof().listTransactions());
  }
}
