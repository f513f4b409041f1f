package isofarm.shrinker.edit;

import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A history from which many small {@link Cuts} are taken, each in time that depends on the size of
 * the cut and not on the number of steps.
 */
public final class IndexedHistory {
  private final Schedule schedule;
  private final Transactions transactions;
  private final IntList yieldIndexes = new IntArrayList();

  /** The MAINTAIN steps and their RESUME steps. */
  private final IntList maintenanceIndexes = new IntArrayList();

  private @Nullable Map<String, List<Transaction>> committedWriters;

  public IndexedHistory(List<Step> steps) {
    schedule = Schedule.fromSteps(steps);
    transactions = Transactions.splitSteps(steps);
    for (int index = 0; index < steps.size(); index++) {
      if (transactions.findTransactionOfStep(index) == null) {
        (schedule.getVerb(index) == Verb.YIELDS ? yieldIndexes : maintenanceIndexes).add(index);
      }
    }
  }

  public Schedule getSchedule() {
    return schedule;
  }

  public Transactions getTransactions() {
    return transactions;
  }

  /** Returns the committed transactions that wrote {@code key}. */
  List<Transaction> listWriters(String key) {
    if (committedWriters == null) {
      committedWriters = indexCommittedWriters();
    }
    return committedWriters.getOrDefault(key, List.of());
  }

  private Map<String, List<Transaction>> indexCommittedWriters() {
    Map<String, List<Transaction>> writers = new HashMap<>();
    for (Transaction transaction : transactions.listTransactions()) {
      for (Statement operation : transaction.operations()) {
        if (transaction.isCommitted() && operation.request().verb().isWrite()) {
          writers
              .computeIfAbsent(operation.request().first(), unused -> new ArrayList<>())
              .add(transaction);
        }
      }
    }
    return writers;
  }

  /**
   * Returns the {@code kept} transactions, which may repeat, and the maintenance tasks that start
   * between the step indexes {@code maintenanceStart} and {@code maintenanceEnd}, inclusive.
   *
   * @param isThinned keeps only the last run of each task between two kept steps
   */
  Schedule selectTransactions(
      Stream<Transaction> kept, int maintenanceStart, int maintenanceEnd, boolean isThinned) {
    IntSet indexes = new IntOpenHashSet();
    IntSet sessions = new IntOpenHashSet();
    kept.forEach(
        transaction -> {
          indexes.addAll(transaction.stepIndexes());
          sessions.add(transaction.session());
        });
    int[] keptIndexes = indexes.intStream().sorted().toArray();
    Map<String, Integer> taskStarts = new HashMap<>();
    for (int index : maintenanceIndexes) {
      if (maintenanceStart <= index
          && index <= maintenanceEnd
          && schedule.getVerb(index) == Verb.MAINTAIN) {
        int gap = isThinned ? Arrays.binarySearch(keptIndexes, index) : index;
        taskStarts.put(gap + " " + schedule.getSteps().get(index).request().first(), index);
      }
    }
    IntSet keptTasks = new IntOpenHashSet(taskStarts.values());
    for (int index : maintenanceIndexes) {
      if (keptTasks.contains(transactions.getStatementStart(index))) {
        indexes.add(index);
        sessions.add(schedule.getSteps().get(index).session());
      }
    }
    for (int index : yieldIndexes) {
      if (sessions.contains(schedule.getSteps().get(index).session())) {
        indexes.add(index);
      }
    }
    return schedule.selectSteps(indexes.intStream().sorted().toArray());
  }
}
