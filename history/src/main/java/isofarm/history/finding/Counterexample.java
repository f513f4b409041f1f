package isofarm.history.finding;

import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.List;

/** A recorded schedule and the anomaly that its replies prove. */
public record Counterexample(List<Step> steps, Anomaly anomaly) {
  public int countOperations() {
    return (int) steps.stream().filter(Step::isOperation).count();
  }

  public int countTransactions() {
    return (int) steps.stream().filter(step -> step.hasVerb(Verb.BEGIN)).count();
  }
}
