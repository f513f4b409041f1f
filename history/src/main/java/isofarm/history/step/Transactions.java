package isofarm.history.step;

import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The transactions of a list of steps, which may be any prefix of a run. */
public final class Transactions {
  private final List<Step> steps;
  private final List<Transaction> transactions;
  private final int[] transactionIndexOfStep;
  private final int[] statementStartOfStep;
  private final FaultLog faults;
  private volatile @Nullable WriteIndex writeIndex;

  Transactions(
      List<Step> steps,
      List<Transaction> transactions,
      int[] transactionIndexOfStep,
      int[] statementStartOfStep,
      FaultLog faults) {
    this.steps = steps;
    this.faults = faults;
    this.transactions = transactions;
    this.transactionIndexOfStep = transactionIndexOfStep;
    this.statementStartOfStep = statementStartOfStep;
  }

  /** Splits {@code steps}, which must not change while the result is in use. */
  public static Transactions splitSteps(List<Step> steps) {
    return new TransactionSplitter(steps).splitSteps();
  }

  public FaultLog getFaults() {
    return faults;
  }

  /** Returns the transactions in ascending order of identifier. */
  public List<Transaction> listTransactions() {
    return transactions;
  }

  /** Returns the transaction whose first step has index {@code id}, or null if there is none. */
  public @Nullable Transaction findTransaction(long id) {
    if (id < 0 || id >= transactionIndexOfStep.length) {
      return null;
    }
    Transaction transaction = findTransactionOfStep((int) id);
    return transaction != null && transaction.id() == id ? transaction : null;
  }

  /** Returns the transaction whose first step has index {@code id}. */
  public Transaction getTransaction(long id) {
    Transaction transaction = findTransaction(id);
    if (transaction == null) {
      throw new IllegalArgumentException("no transaction begins at step " + id);
    }
    return transaction;
  }

  /** Returns the statement that {@code observation} cites. */
  public Statement getStatement(Observation observation) {
    return getTransaction(observation.transaction()).operations().get(observation.operation());
  }

  /**
   * Returns the owner of a step; null for YIELDS, MAINTAIN, their RESUME steps and non-requests.
   */
  public @Nullable Transaction findTransactionOfStep(int stepIndex) {
    int index = transactionIndexOfStep[stepIndex];
    return index < 0 ? null : transactions.get(index);
  }

  /** Returns the step that a RESUME continues, or {@code stepIndex} for any other step. */
  public int getStatementStart(int stepIndex) {
    return statementStartOfStep[stepIndex];
  }

  /**
   * Returns the index of the last step that {@code proof} needs. By then each cited transaction has
   * its final reply, so the prefix that ends with this step proves the anomaly.
   */
  public int findLastProofStep(Proof proof) {
    int lastIndex = 0;
    for (long id : proof.listTransactions()) {
      lastIndex = Math.max(lastIndex, getTransaction(id).endIndex());
    }
    Set<String> citedKeys =
        proof.listEvidence().stream().map(Observation::key).collect(Collectors.toSet());
    WriteIndex index = writeIndex;
    if (index == null) {
      index = new WriteIndex(steps, transactions);
      writeIndex = index;
    }
    return index.extendPrefix(lastIndex, citedKeys);
  }
}
