package isofarm.shrinker.edit;

import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The parts of a history that are tried as the start of a shrink, from the proof outward. A cut
 * consists of whole transactions. It is built only when it is needed, because the first one usually
 * reproduces.
 */
public final class Cuts {
  /** The factor between the lengths of successive windows. */
  private static final int WINDOW_GROWTH = 4;

  private static final int FIRST_WINDOW_EXTENSION = 64;

  private final Schedule schedule;
  private final Proof proof;
  private final List<Transaction> transactions;
  private final List<Transaction> proofTransactions;

  /** The span of the cycle's transactions; a witness can be much later or earlier. */
  private final int windowStart;

  private final int windowEnd;

  public Cuts(Recording recording, Transactions split) {
    schedule = recording.schedule();
    proof = recording.anomaly().proof();
    transactions = split.listTransactions();
    proofTransactions = proof.listTransactions().stream().map(split::getTransaction).toList();
    List<Transaction> core =
        proof.listCoreTransactions().stream().map(split::getTransaction).toList();
    windowStart = core.stream().mapToInt(Transaction::id).min().orElseThrow();
    windowEnd = core.stream().mapToInt(Transaction::endIndex).max().orElseThrow();
  }

  /** Returns the cycle's transactions and their witnesses. */
  public Schedule cutToProof() {
    return cutSchedule(transaction -> false, schedule.countSteps());
  }

  /** Returns the wider cuts without duplicates; the last is the whole schedule. */
  public List<Schedule> listWiderCuts() {
    NavigableSet<String> proofKeys = new TreeSet<>();
    proof.listEvidence().stream().map(Observation::key).forEach(proofKeys::add);
    NavigableSet<String> accessedKeys = new TreeSet<>(proofKeys);
    proofTransactions.stream()
        .flatMap(transaction -> transaction.operations().stream())
        .forEach(operation -> accessedKeys.add(operation.request().first()));
    IntSet writers = findLastWriters(accessedKeys);
    Predicate<Transaction> isWriter = transaction -> writers.contains(transaction.id());
    Predicate<Transaction> sharesKey = transaction -> accessesAnyKey(transaction, proofKeys);

    List<Schedule> cuts = new ArrayList<>(List.of(cutToProof()));
    addCut(cuts, cutSchedule(isWriter, windowStart));
    addCut(cuts, cutSchedule(isWriter.or(overlapsWindow(0).and(sharesKey)), windowStart));
    addCut(cuts, cutSchedule(isWriter.or(overlapsWindow(0)), windowStart));
    addCut(cuts, cutSchedule(sharesKey.or(overlapsWindow(0)), windowStart));
    for (int extension = FIRST_WINDOW_EXTENSION;
        extension < windowStart / 2;
        extension *= WINDOW_GROWTH) {
      addCut(cuts, cutSchedule(isWriter.or(overlapsWindow(extension)), windowStart - extension));
    }
    addCut(cuts, cutSchedule(overlapsWindow(windowStart), 0));
    addCut(cuts, schedule);
    return cuts.subList(1, cuts.size());
  }

  private static void addCut(List<Schedule> cuts, Schedule cut) {
    if (cuts.stream().noneMatch(cut::hasSameRequests)) {
      cuts.add(cut);
    }
  }

  private Predicate<Transaction> overlapsWindow(int extension) {
    return transaction ->
        transaction.endIndex() >= windowStart - extension && transaction.id() <= windowEnd;
  }

  /** Returns the BEGIN indexes of the last committed writer of each key before the window. */
  private IntSet findLastWriters(NavigableSet<String> keys) {
    Map<String, Transaction> lastWriters = new HashMap<>();
    for (Transaction transaction : transactions) {
      if (!transaction.isCommitted() || transaction.endIndex() >= windowStart) {
        continue;
      }
      for (Statement operation : transaction.operations()) {
        Request request = operation.request();
        if (request.verb().isWrite() && keys.contains(request.first())) {
          lastWriters.merge(
              request.first(), transaction, (a, b) -> a.endIndex() > b.endIndex() ? a : b);
        }
      }
    }
    return IntOpenHashSet.toSet(lastWriters.values().stream().mapToInt(Transaction::id));
  }

  private boolean accessesAnyKey(Transaction transaction, NavigableSet<String> keys) {
    for (Statement operation : transaction.operations()) {
      Request request = operation.request();
      String ceiling = keys.ceiling(request.first());
      if (ceiling != null && Rewrites.accessesKey(request, ceiling)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Keeps the proof's transactions, the {@code isKept} ones, and the maintenance steps from index
   * {@code maintenanceStart} to the end of the window.
   */
  private Schedule cutSchedule(Predicate<Transaction> isKept, int maintenanceStart) {
    IntSet keptBegins =
        IntOpenHashSet.toSet(transactions.stream().filter(isKept).mapToInt(Transaction::id));
    proofTransactions.forEach(transaction -> keptBegins.add(transaction.id()));
    return schedule.removeUnitsAt(
        index ->
            switch (schedule.getVerb(index)) {
              case BEGIN -> !keptBegins.contains(index);
              case MAINTAIN -> index < maintenanceStart || index > windowEnd;
              default -> false;
            });
  }
}
