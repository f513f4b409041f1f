package isofarm.shrinker.edit;

import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The parts of a history that are tried as the start of a shrink, from the proof outward. A cut
 * consists of whole transactions. It is built only when it is needed, because the first one usually
 * reproduces.
 */
public final class Cuts {
  /** The factor between the lengths of successive windows. */
  private static final int WINDOW_GROWTH = 4;

  private static final int FIRST_WINDOW_EXTENSION = 64;

  private final IndexedHistory history;
  private final Proof proof;
  private final List<Transaction> proofTransactions;

  /** The span of the cycle's transactions; a witness can be much later or earlier. */
  private final int windowStart;

  private final int windowEnd;

  public Cuts(IndexedHistory history, Proof proof) {
    this.history = history;
    this.proof = proof;
    Transactions split = history.getTransactions();
    proofTransactions = proof.listTransactions().stream().map(split::getTransaction).toList();
    List<Transaction> core =
        proof.listCoreTransactions().stream().map(split::getTransaction).toList();
    windowStart = core.stream().mapToInt(Transaction::id).min().orElseThrow();
    windowEnd = core.stream().mapToInt(Transaction::endIndex).max().orElseThrow();
  }

  /**
   * Returns the cuts, narrowest first; successive ones can be equal. The first is the cycle's
   * transactions and their witnesses, and the last is the whole schedule.
   */
  public List<Supplier<Schedule>> listCuts() {
    NavigableSet<String> proofKeys = new TreeSet<>();
    proof.listEvidence().stream().map(Observation::key).forEach(proofKeys::add);
    Predicate<Transaction> sharesKey = transaction -> accessesAnyKey(transaction, proofKeys);

    List<Supplier<Schedule>> cuts = new ArrayList<>();
    cuts.add(this::cutToProof);
    cuts.add(this::cutToLastWriters);
    cuts.add(() -> cutSparsely(streamWindowWriters(proofKeys)));
    cuts.add(() -> cutSparsely(Stream.concat(streamWindowWriters(proofKeys), streamNeighbors())));
    cuts.add(() -> cutSparsely(streamTransactions(overlapsWindow(0).and(sharesKey))));
    cuts.add(
        () ->
            cutSparsely(
                Stream.concat(
                    streamTransactions(overlapsWindow(0).and(sharesKey)), streamNeighbors())));
    cuts.add(() -> cutHistory(overlapsWindow(0), windowStart));
    cuts.add(() -> cutHistory(overlapsWindow(0).or(sharesKey), windowStart));
    IntStream.iterate(
            FIRST_WINDOW_EXTENSION,
            extension -> extension < windowStart / 2,
            extension -> extension * WINDOW_GROWTH)
        .forEach(
            extension ->
                cuts.add(() -> cutHistory(overlapsWindow(extension), windowStart - extension)));
    cuts.add(() -> cutHistory(overlapsWindow(windowStart), 0));
    cuts.add(history::getSchedule);
    return cuts;
  }

  /** Returns the first cut: the cycle's transactions and their witnesses. */
  public Schedule cutToProof() {
    return history.selectTransactions(proofTransactions.stream(), 0, -1, false);
  }

  /** Returns the second cut, which adds their keys' last writers and some maintenance steps. */
  public Schedule cutToLastWriters() {
    return cutSparsely(Stream.empty());
  }

  private Predicate<Transaction> overlapsWindow(int extension) {
    return transaction ->
        transaction.endIndex() >= windowStart - extension && transaction.id() <= windowEnd;
  }

  /** Returns the last committed writer before the window of each key that the proof accesses. */
  private Stream<Transaction> streamLastWriters() {
    return Stream.concat(
            proof.listEvidence().stream().map(Observation::key),
            proofTransactions.stream()
                .flatMap(transaction -> transaction.operations().stream())
                .map(operation -> operation.request().first()))
        .distinct()
        .flatMap(
            key ->
                history.listWriters(key).stream()
                    .filter(writer -> writer.endIndex() < windowStart)
                    .max(Comparator.comparingInt(Transaction::endIndex))
                    .stream());
  }

  private Stream<Transaction> streamWindowWriters(NavigableSet<String> keys) {
    return keys.stream()
        .flatMap(key -> history.listWriters(key).stream())
        .filter(overlapsWindow(0));
  }

  /** Returns the last other writing transaction to commit before each step of the proof's. */
  private Stream<Transaction> streamNeighbors() {
    int[] proofIndexes =
        proofTransactions.stream()
            .flatMapToInt(transaction -> transaction.stepIndexes().intStream())
            .sorted()
            .toArray();
    Map<Integer, Transaction> lastByGap = new HashMap<>();
    streamTransactions(overlapsWindow(0).and(Transaction::isCommitted))
        .filter(each -> each.endIndex() < windowEnd)
        .filter(each -> each.operations().stream().anyMatch(one -> one.request().verb().isWrite()))
        .forEach(
            each ->
                lastByGap.merge(
                    Arrays.binarySearch(proofIndexes, each.endIndex()),
                    each,
                    BinaryOperator.maxBy(Comparator.comparingInt(Transaction::endIndex))));
    return lastByGap.values().stream();
  }

  private Stream<Transaction> streamTransactions(Predicate<Transaction> isKept) {
    return history.getTransactions().listTransactions().stream().filter(isKept);
  }

  private boolean accessesAnyKey(Transaction transaction, NavigableSet<String> keys) {
    for (Statement operation : transaction.operations()) {
      Request request = operation.request();
      String ceiling = keys.ceiling(request.first());
      if (ceiling != null && request.coversKey(ceiling)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Keeps the proof's transactions, the last writers, the {@code isKept} transactions, and the
   * maintenance steps from index {@code maintenanceStart} to the end of the window.
   */
  private Schedule cutHistory(Predicate<Transaction> isKept, int maintenanceStart) {
    return history.selectTransactions(
        addProof(streamTransactions(isKept)), maintenanceStart, windowEnd, /* isThinned= */ false);
  }

  /** Like {@link #cutHistory}, with a size that does not grow with the length of the window. */
  private Schedule cutSparsely(Stream<Transaction> kept) {
    return history.selectTransactions(
        addProof(kept), windowStart, windowEnd, /* isThinned= */ true);
  }

  private Stream<Transaction> addProof(Stream<Transaction> kept) {
    return Stream.concat(Stream.concat(proofTransactions.stream(), streamLastWriters()), kept);
  }
}
