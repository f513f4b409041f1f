package isofarm.shrinker.cause;

import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.FaultContext;
import isofarm.history.finding.FaultContext.Fault;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Reads the cause of a failure that needs a fault from its reduced schedule, whose reduction was
 * the experiment.
 */
final class FaultCause {
  private static final int MANY_OPERATIONS = 14;

  private FaultCause() {}

  static Cause describeCause(Counterexample reduced) {
    Failure failure = reduced.failure();
    String symptom = FaultContext.nameSymptom(failure);
    List<String> needs = listNeeds(reduced);
    String text =
        String.join(", ", needs)
            + FaultContext.listFaults(
                    reduced.steps(), Transactions.splitSteps(reduced.steps()), failure)
                .stream()
                .map(Fault::role)
                .filter(role -> !role.isEmpty())
                .findFirst()
                .map(role -> " (fault at " + role + ")")
                .orElse("");
    // A failure that cites no write has no position relative to the faults, so its name identifies
    // it.
    String key =
        failure.proof().listEvidence().stream().anyMatch(cited -> cited.verb().isWrite())
                || symptom.equals(FaultContext.MISSING_WRITE)
            ? symptom + "+" + String.join("+", needs)
            : symptom + ":" + Integer.toHexString(failure.signature().hashCode()) + "+fault";
    String sentence =
        failure instanceof TargetFailure targetFailure
            ? "In this case " + targetFailure.cause() + ". "
            : "";
    return new Cause(
        key.replace(' ', '-'),
        text,
        symptom + "; needs " + text,
        sentence + "It needs " + text + ".");
  }

  private static List<String> listNeeds(Counterexample reduced) {
    List<Step> steps = reduced.steps();
    Failure failure = reduced.failure();
    Transactions transactions = Transactions.splitSteps(steps);
    List<Fault> faults = FaultContext.listFaults(steps, transactions, failure);
    Optional<String> staleRead = FaultContext.describeStaleRead(transactions, failure, faults);
    List<String> needs = new ArrayList<>();
    Set<String> names = new HashSet<>();
    boolean scansDuringFault = staleRead.equals(Optional.of(FaultContext.INCOMPLETE_SCAN));
    for (Fault fault : faults.stream().sorted(Comparator.comparing(Fault::position)).toList()) {
      String name =
          fault.action() instanceof Action.Stall
              ? "a stalled link"
              : "a " + fault.action().getName();
      if (names.add(name)) {
        boolean hasPosition =
            needs.isEmpty()
                && !scansDuringFault
                && fault.position() != FaultContext.Position.BEFORE_TRANSACTIONS;
        needs.add(hasPosition ? name + " " + fault.describePosition() : name);
      }
    }
    long killCount = faults.stream().filter(fault -> fault.action() instanceof Action.Kill).count();
    if (killCount > 1) {
      needs.add("a second kill");
    }
    // Without a restart, a task mostly supplies time or messages.
    steps.stream()
        .filter(step -> killCount > 0 && step.hasVerb(Verb.MAINTAIN))
        .map(step -> "the task " + step.request().first())
        .distinct()
        .sorted()
        .forEach(needs::add);
    staleRead.ifPresent(needs::add);
    if (!scansDuringFault && FaultContext.missesWriteAcrossKeys(failure)) {
      needs.add("several keys");
    }
    if (steps.stream().anyMatch(step -> step.hasVerb(Verb.DELETE))) {
      needs.add("a delete");
    }
    if (steps.stream().anyMatch(FaultContext::hasLongValue)) {
      needs.add("a long value");
    } else if (reduced.countOperations() > MANY_OPERATIONS) {
      needs.add("many operations");
    }
    return needs;
  }
}
