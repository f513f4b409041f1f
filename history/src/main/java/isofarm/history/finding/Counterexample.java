package isofarm.history.finding;

import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.history.proof.Failure;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.List;

/** A recorded schedule and the failure that it showed. */
public record Counterexample(List<Step> steps, @JsonProperty("anomaly") Failure failure) {

  public int countOperations() {
    return (int) steps.stream().filter(Step::isOperation).count();
  }

  public int countTransactions() {
    return (int) steps.stream().filter(step -> step.hasVerb(Verb.BEGIN)).count();
  }
}
