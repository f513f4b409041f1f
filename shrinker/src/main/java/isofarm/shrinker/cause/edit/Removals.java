package isofarm.shrinker.cause.edit;

import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.phenomenon.Trace;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Candidates with fewer steps. */
final class Removals {
  private Removals() {}

  /** Removes the transactions outside the core, either half of them, pause points, or faults. */
  static void removeInBulk(Candidates candidates) {
    List<Transaction> all =
        candidates.getTrace().listTransactions().stream()
            .filter(transaction -> !candidates.getOccurrence().isCoreTransaction(transaction))
            .toList();
    int middle = all.size() / 2;
    for (var part : List.of(all, all.subList(0, middle), all.subList(middle, all.size()))) {
      part.forEach(candidates.addCandidate()::removeTransaction);
    }
    removeSteps(candidates, step -> step.hasVerb(Verb.YIELDS) || step.hasVerb(Verb.RESUME));
    removeSteps(
        candidates, step -> !step.isRequest() && !(step.action() instanceof Action.Connect));
  }

  private static void removeSteps(Candidates candidates, Predicate<Step> isRemoved) {
    Trace trace = candidates.getTrace();
    IntStream.range(0, trace.countSteps())
        .filter(index -> isRemoved.test(trace.getStep(index)))
        .forEach(candidates.addCandidate()::removeStep);
  }

  /** Removes the transaction that begins at {@code index}, or that step if it can go alone. */
  static void removeUnit(Candidates candidates, int index) {
    Step step = candidates.getTrace().getStep(index);
    Transaction transaction = candidates.getTrace().findTransaction(index);
    if (transaction != null && transaction.id() == index) {
      candidates.addCandidate().removeTransaction(transaction);
    } else if (step.isOperation()
        || step.hasVerb(Verb.MAINTAIN)
        || (step.hasVerb(Verb.ROLLBACK)
            && (transaction == null || candidates.getTrace().findCommitIndex(transaction) < index))
        || step.action() instanceof Action.Sleep
        || step.action() instanceof Action.Disconnect) {
      candidates.addCandidate().removeStatement(index);
    }
  }
}
