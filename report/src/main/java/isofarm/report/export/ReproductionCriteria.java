package isofarm.report.export;

import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Proof;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Outcome;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The results by which an exported program, which has no checker, recognizes a case's failure. */
final class ReproductionCriteria {
  private static final String ERROR_CAUSE = "the target answered a valid statement with -";

  /** Matches where a cause omits values or the end of the error's text. */
  private static final Pattern OMISSION = Pattern.compile("[?\\s]+|\\.\\.\\.");

  private ReproductionCriteria() {}

  /**
   * Returns the steps whose results imply the anomaly: the cited reads, and the writes and outcomes
   * of the cited transactions. Transactions that delete or write conditionally count too, since
   * another result of theirs could explain an absent key or a value.
   */
  static Set<Integer> findDecisiveSteps(Counterexample counterexample) {
    if (!(counterexample.failure() instanceof Anomaly)) {
      return Set.of();
    }
    Transactions transactions = Transactions.splitSteps(counterexample.steps());
    Proof proof = counterexample.failure().proof();
    Set<Long> citedIds = Set.copyOf(proof.listTransactions());
    Set<Integer> decisiveSteps = new HashSet<>();
    proof
        .listEvidence()
        .forEach(
            observation -> decisiveSteps.add(transactions.getStatement(observation).stepIndex()));
    for (Transaction transaction : transactions.listTransactions()) {
      if (citedIds.contains((long) transaction.id())
          || transaction.operations().stream()
              .map(each -> each.request().verb())
              .anyMatch(verb -> verb.isWrite() && verb != Verb.PUT && verb != Verb.APPEND)) {
        transaction
            .stepIndexes()
            .intStream()
            .filter(index -> isWriteOrSettledCommit(counterexample.steps().get(index), transaction))
            .forEach(decisiveSteps::add);
      }
    }
    return decisiveSteps;
  }

  /** A proof holds for every outcome of a commit that it does not know. */
  private static boolean isWriteOrSettledCommit(Step step, Transaction transaction) {
    return step.request().verb().isWrite()
        || step.request().verb().namesSavepoint()
        || (step.hasVerb(Verb.COMMIT) && transaction.outcome() != Outcome.UNKNOWN);
  }

  /** Returns whether the proof may depend on a commit that precedes a later transaction. */
  static boolean needsCommitOrder(Counterexample counterexample) {
    Proof proof = counterexample.failure().proof();
    return counterexample.failure() instanceof Anomaly
        && (proof.cycle().isEmpty()
            || proof.listEdges().stream().anyMatch(edge -> edge.type() == EdgeType.REALTIME));
  }

  /** Returns the index of the last step whose error reply is the failure, or -1. */
  static int findErrorIndex(Counterexample counterexample) {
    if (counterexample.failure() instanceof TargetFailure.ErrorReply failure
        && failure.cause().startsWith(ERROR_CAUSE)) {
      List<String> words =
          OMISSION.splitAsStream(failure.cause().substring(ERROR_CAUSE.length())).toList();
      for (int index = counterexample.steps().size() - 1; index >= 0; index--) {
        Step step = counterexample.steps().get(index);
        if (step.reply() instanceof Reply.Failure error
            && !Reply.isUnknown(error)
            && words.stream().allMatch(error.text()::contains)) {
          return Transactions.splitSteps(counterexample.steps()).getStatementStart(index);
        }
      }
    }
    return -1;
  }
}
