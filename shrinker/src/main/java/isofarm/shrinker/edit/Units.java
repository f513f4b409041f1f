package isofarm.shrinker.edit;

import isofarm.history.proof.Observation;
import isofarm.history.step.Statement;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The removable units of a recording, classified by their relation to its proof. Each list holds
 * identifiers for {@link Schedule#removeUnits} in release order. A bystander is a transaction that
 * the proof does not cite.
 */
public final class Units {
  private final Schedule schedule;
  private final IntSet bystanders = new IntOpenHashSet();
  private final IntSet uncommittedBystanders = new IntOpenHashSet();
  private final IntSet readOnlyBystanders = new IntOpenHashSet();
  private final IntSet bystanderOperations = new IntOpenHashSet();
  private final IntSet firstBystanderWrites = new IntOpenHashSet();
  private final IntSet uncitedProofOperations = new IntOpenHashSet();

  /** Classifies the steps of {@code recording}; the sets above hold step indexes. */
  public Units(Recording recording) {
    schedule = recording.schedule();
    List<Long> proofTransactions = recording.anomaly().proof().listTransactions();
    Transactions transactions = Transactions.splitSteps(schedule.getSteps());
    for (Transaction transaction : transactions.listTransactions()) {
      if (proofTransactions.contains((long) transaction.id())) {
        transaction.operations().forEach(each -> uncitedProofOperations.add(each.stepIndex()));
      } else {
        addBystander(transaction);
      }
    }
    for (Observation observation : recording.anomaly().proof().listEvidence()) {
      List<Statement> operations =
          transactions.getTransaction(observation.transaction()).operations();
      uncitedProofOperations.remove(operations.get(observation.operation()).stepIndex());
    }
  }

  private void addBystander(Transaction transaction) {
    bystanders.add(transaction.id());
    transaction.operations().forEach(each -> bystanderOperations.add(each.stepIndex()));
    if (!transaction.isCommitted()) {
      uncommittedBystanders.add(transaction.id());
    }
    transaction.operations().stream()
        .mapToInt(Statement::stepIndex)
        .filter(index -> schedule.getVerb(index).isWrite())
        .findFirst()
        .ifPresentOrElse(firstBystanderWrites::add, () -> readOnlyBystanders.add(transaction.id()));
  }

  public IntList listBystanders() {
    return listIds(bystanders::contains);
  }

  public IntList listUncommittedBystanders() {
    return listIds(uncommittedBystanders::contains);
  }

  public IntList listReadOnlyBystanders() {
    return listIds(readOnlyBystanders::contains);
  }

  public IntList listBystanderOperations() {
    return listIds(bystanderOperations::contains);
  }

  public IntList listBystanderReads() {
    return listIds(
        index -> bystanderOperations.contains(index) && schedule.getVerb(index).isRead());
  }

  /** Returns the writes of bystanders, except the first write of each. */
  public IntList listRepeatedBystanderWrites() {
    return listIds(
        index ->
            bystanderOperations.contains(index)
                && schedule.getVerb(index).isWrite()
                && !firstBystanderWrites.contains(index));
  }

  /** Returns the operations of the proof's transactions that the proof does not cite. */
  public IntList listUncitedProofOperations() {
    return listIds(uncitedProofOperations::contains);
  }

  public IntList listMaintenanceSteps() {
    return listIds(index -> schedule.getVerb(index) == Verb.MAINTAIN);
  }

  /**
   * Returns what a reduced recording needs besides its proof. One uncited operation does not count,
   * because it may only fix the moment of a snapshot.
   */
  public IntList listTriggerUnits() {
    return listIds(
        index ->
            bystanders.contains(index)
                || schedule.getVerb(index) == Verb.MAINTAIN
                || (uncitedProofOperations.size() > 1 && uncitedProofOperations.contains(index)));
  }

  /** Returns every unit that 1-minimality quantifies over. */
  public IntList listAllUnits() {
    return listIds(
        index -> {
          Verb verb = schedule.getVerb(index);
          return verb.isOperation() || verb == Verb.BEGIN || verb == Verb.MAINTAIN;
        });
  }

  private IntList listIds(IntPredicate isSelected) {
    return IntArrayList.toList(
        IntStream.range(0, schedule.countSteps()).filter(isSelected).map(schedule::getId));
  }
}
