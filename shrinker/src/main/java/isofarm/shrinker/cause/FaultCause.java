package isofarm.shrinker.cause;

import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.FaultContext;
import isofarm.history.finding.FaultContext.Fault;
import isofarm.history.proof.Failure;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Reads the cause of a failure that needs a fault from its reduced schedule, whose reduction was
 * the experiment.
 */
final class FaultCause {
  private static final int MANY_OPERATIONS = 14;

  private FaultCause() {}

  static Cause describeCause(Counterexample reduced) {
    List<Step> steps = reduced.steps();
    Failure failure = reduced.failure();
    List<Fault> faults = FaultContext.listFaults(steps, Transactions.splitSteps(steps), failure);
    List<String> needs = new ArrayList<>();
    faults.stream()
        .min(Comparator.comparing(Fault::position))
        .ifPresent(fault -> needs.add(nameFault(fault) + " " + fault.describePosition()));
    faults.stream()
        .map(FaultCause::nameFault)
        .distinct()
        .filter(name -> !needs.get(0).startsWith(name))
        .toList()
        .forEach(needs::add);
    if (faults.stream().filter(fault -> fault.action() instanceof Action.Kill).count() > 1) {
      needs.add("a second kill");
    }
    steps.stream()
        .filter(step -> step.hasVerb(Verb.MAINTAIN))
        .map(step -> "the task " + step.request().first())
        .distinct()
        .sorted()
        .forEach(needs::add);
    if (faults.stream().anyMatch(Fault::overlapsRead)) {
      needs.add("a read during the fault");
    }
    if (steps.stream().anyMatch(step -> step.hasVerb(Verb.SCAN))) {
      needs.add("a scan");
    }
    if (steps.stream().anyMatch(step -> step.hasVerb(Verb.DELETE))) {
      needs.add("a delete");
    }
    if (steps.stream()
        .anyMatch(
            step ->
                step.isOperation()
                    && step.request().verb().isWrite()
                    && step.request().second().length() > FaultContext.LONG_VALUE_SIZE)) {
      needs.add("a long value");
    } else if (reduced.countOperations() > MANY_OPERATIONS) {
      needs.add("many operations");
    }
    String symptom = FaultContext.nameSymptom(failure);
    String text = String.join(", ", needs);
    return new Cause(
        (symptom + "+" + String.join("+", needs)).replace(' ', '-'),
        "plain",
        symptom + "; needs " + text,
        "It needs " + text + ".");
  }

  private static String nameFault(Fault fault) {
    return fault.action() instanceof Action.Stall
        ? "a stalled link"
        : "a " + fault.action().getName();
  }
}
