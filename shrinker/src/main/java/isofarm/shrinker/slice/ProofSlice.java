package isofarm.shrinker.slice;

import static java.util.Objects.requireNonNull;

import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The few statements of a history that its proof rests on: those of the cited transactions on the
 * cited keys, and the nearest other writes of those keys. Its size depends only on the proof. The
 * proof of a target failure is the transaction in which the history ends.
 */
final class ProofSlice {
  /**
   * The reads of the cited keys that a slice keeps. A read can be the trigger or evidence, but can
   * also fill a cache that the rest of the history had evicted.
   */
  enum Reads {
    CITED,
    /** The cited ones, except those that saw a write before a stale read missed it. */
    UNCACHED,
    /** Also those of {@link StaleRead#listWitnessIndexes}. */
    WITNESSES,
    /** All that the slice's transactions have. */
    OWN
  }

  /** The committed writers of its key that are kept before each cited operation. */
  private static final int EARLIER_WRITER_COUNT = 2;

  /** The operations before a target failure that count as cited. */
  private static final int LAST_OPERATION_COUNT = 8;

  private static final Set<String> QUIET_PERIOD_ANOMALIES = Set.of("lost-commit", "partial-commit");

  private final Schedule history;
  private final Transactions transactions;

  /** By cited key. */
  private final Map<String, List<Transaction>> writers = new TreeMap<>();

  private final BitSet citedIndexes = new BitSet();
  private final BitSet transactionIndexes = new BitSet();
  private final List<StaleRead> staleReads = new ArrayList<>();
  private final Map<Integer, StaleRead> witnesses = new TreeMap<>();

  /** The quiet period that precedes the reader of a lost write. */
  private final @Nullable Integer quietIndex;

  ProofSlice(Recording finding) {
    history = finding.schedule();
    transactions = Transactions.splitSteps(history.getSteps());
    for (Observation cited : listObservations(finding)) {
      Transaction transaction = transactions.getTransaction(cited.transaction());
      int index = transactions.getStatement(cited).stepIndex();
      List<Transaction> keyWriters =
          writers.computeIfAbsent(cited.key(), key -> StaleRead.listWriters(transactions, key));
      int earlierCount = (int) keyWriters.stream().filter(each -> each.endIndex() < index).count();
      keyWriters
          .subList(
              Math.max(0, earlierCount - EARLIER_WRITER_COUNT),
              Math.min(keyWriters.size(), earlierCount + 1))
          .forEach(writer -> addTransaction(transactionIndexes, writer.id()));
      addTransaction(transactionIndexes, index);
      citedIndexes.set(index);
      if (finding.failure() instanceof Anomaly && cited.verb().isRead()) {
        StaleRead.findStaleRead(cited, transaction, keyWriters).ifPresent(this::addStaleRead);
      }
    }
    finding
        .failure()
        .proof()
        .listTransactions()
        .forEach(id -> addTransaction(transactionIndexes, id.intValue()));
    quietIndex =
        QUIET_PERIOD_ANOMALIES.contains(finding.failure().anomaly())
            ? transactions.getFaults().getQuietPeriods().floorKey(citedIndexes.length())
            : null;
  }

  private List<Observation> listObservations(Recording finding) {
    if (finding.failure() instanceof Anomaly) {
      return finding.failure().proof().listEvidence().stream().distinct().toList();
    }
    int lastIndex = history.countSteps() - 1;
    Transaction last = lastIndex < 0 ? null : transactions.findTransactionOfStep(lastIndex);
    List<Observation> observations = new ArrayList<>();
    if (last == null) {
      return observations;
    }
    int operationCount = last.operations().size();
    for (int index = Math.max(0, operationCount - LAST_OPERATION_COUNT);
        index < operationCount;
        index++) {
      Request request = last.operations().get(index).request();
      observations.add(new Observation(last.id(), index, request.verb(), request.first(), null));
    }
    return observations;
  }

  /** Adds the steps of the transaction that has the step {@code stepIndex}. */
  private void addTransaction(BitSet indexes, int stepIndex) {
    requireNonNull(transactions.findTransactionOfStep(stepIndex))
        .stepIndexes()
        .intStream()
        .forEach(indexes::set);
  }

  private void addStaleRead(StaleRead stale) {
    staleReads.add(stale);
    addTransaction(transactionIndexes, stale.readIndex());
    addTransaction(transactionIndexes, stale.writer().id());
    stale
        .listWitnessIndexes(history.getSteps(), transactions)
        .forEach(index -> witnesses.put(index, stale));
  }

  /** Returns whether each fault of the history has ended before the slice's first transaction. */
  boolean followsAllFaults() {
    return !transactions
        .getFaults()
        .hasFaultDuring(transactionIndexes.nextSetBit(0), history.countSteps());
  }

  Schedule getHistory() {
    return history;
  }

  Transactions getTransactions() {
    return transactions;
  }

  List<StaleRead> listStaleReads() {
    return staleReads;
  }

  /** Returns the stale read that each witness concerns, by the witness's index in the history. */
  Map<Integer, StaleRead> getWitnesses() {
    return witnesses;
  }

  /**
   * Returns the slice after a put of its initial values, without a seed. Its steps keep their
   * identifiers.
   */
  Schedule createSlice(Reads reads) {
    BitSet candidates = (BitSet) transactionIndexes.clone();
    BitSet indexes = (BitSet) citedIndexes.clone();
    if (reads == Reads.WITNESSES) {
      witnesses.keySet().forEach(index -> addTransaction(candidates, index));
      witnesses.keySet().forEach(indexes::set);
    } else if (reads == Reads.UNCACHED) {
      for (StaleRead stale : staleReads) {
        citedIndexes.stream()
            .filter(index -> index < stale.readIndex() && index > stale.writer().endIndex())
            .filter(index -> stale.isVisibleIn(history.getStep(index)))
            .filter(index -> history.getStep(index).request().coversKey(stale.key()))
            .forEach(indexes::clear);
      }
    }
    candidates.stream()
        .filter(index -> isKept(history.getStep(index), reads == Reads.OWN))
        .forEach(indexes::set);
    if (quietIndex != null) {
      indexes.set(quietIndex);
    }
    // The tasks before the first transaction create indexes.
    IntStream.range(0, history.countSteps())
        .dropWhile(index -> history.getStep(index).action() instanceof Action.Seed)
        .takeWhile(index -> history.getStep(index).hasVerb(Verb.MAINTAIN))
        .forEach(indexes::set);
    // A window has a seed of its own, whose start permits preemptions.
    return InitialValues.insertInitialValues(
        history.selectWithSetUp(indexes).removeSteps(step -> step.action() instanceof Action.Seed),
        writers.keySet());
  }

  private boolean isKept(Step step, boolean keepsReads) {
    return !step.isOperation()
        || step.request().verb().namesSavepoint()
        || ((keepsReads || step.request().verb().isWrite())
            && writers.keySet().stream().anyMatch(step.request()::coversKey));
  }
}
