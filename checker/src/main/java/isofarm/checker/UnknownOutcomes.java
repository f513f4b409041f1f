package isofarm.checker;

import static isofarm.history.table.History.NONE;

import isofarm.checker.inference.Inference;
import isofarm.checker.inference.Violation;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.AbortCase;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Proof;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Proves that a history is invalid whichever of its unknown transactions committed. */
final class UnknownOutcomes {
  /** Trying all outcomes of this many transactions takes up to 62 checks. */
  private static final int MAXIMUM_SPLIT_COUNT = 5;

  private static final int MAXIMUM_SPLIT_ACCESS_COUNT = 10_000;

  private record ObservedWrite(int write, int read) {}

  private final History history;

  /** For each unknown transaction that a read identifies, the first such read. */
  private final SortedMap<Integer, ObservedWrite> observedWrites = new TreeMap<>();

  UnknownOutcomes(History history, Inference inference) {
    this.history = history;
    if (history.getCommittedCount() < history.getTransactionCount()) {
      indexReads(inference);
    }
  }

  private void indexReads(Inference inference) {
    BitSet visitedLists = new BitSet();
    for (int read = 0; read < history.getAccessCount(); read++) {
      int key = history.getKey(read);
      if (history.getVerb(read).isWrite()
          || history.getValue(read) == NONE
          || !inference.hasUniqueValues(key)) {
        continue;
      }
      if (!inference.isList(key)) {
        indexRead(inference.findWrite(history.getValue(read)), read);
        continue;
      }
      for (int list = history.getValue(read);
          list != NONE && !visitedLists.get(list);
          list = history.getLists().getPrefix(list)) {
        visitedLists.set(list);
        indexRead(inference.findWrite(history.getLists().getLastElement(list)), read);
      }
    }
  }

  private void indexRead(int write, int read) {
    if (write != NONE && isAtomicAndUnknown(history.getTransaction(write))) {
      observedWrites.putIfAbsent(history.getTransaction(write), new ObservedWrite(write, read));
    }
  }

  private boolean isAtomicAndUnknown(int transaction) {
    return history.getOutcome(transaction) == Outcome.UNKNOWN && !history.isPartial(transaction);
  }

  /** Returns the unknown transactions whose abort would make a read an aborted read. */
  BitSet getObservedTransactions() {
    BitSet observed = new BitSet();
    observedWrites.keySet().forEach(observed::set);
    return observed;
  }

  /** Returns what {@code check} finds once the observed transactions count as committed. */
  List<Anomaly> findAnomaliesOfObservedCommits(Supplier<List<Anomaly>> check) {
    return observedWrites.isEmpty()
        ? List.of()
        : history.assumeOutcome(getObservedTransactions(), Outcome.COMMITTED, check).stream()
            .map(this::addAbortedReads)
            .toList();
  }

  private Anomaly addAbortedReads(Anomaly anomaly) {
    List<Long> citedIds = anomaly.proof().listTransactions();
    List<AbortCase> cases = new ArrayList<>();
    for (Map.Entry<Integer, ObservedWrite> entry : observedWrites.entrySet()) {
      long id = history.getTransactionId(entry.getKey());
      if (citedIds.contains(id)) {
        cases.add(new AbortCase(id, describeAbortedRead(entry.getValue())));
      }
    }
    return anomaly.withProof(anomaly.proof().withAbortCases(cases));
  }

  private Anomaly describeAbortedRead(ObservedWrite observed) {
    Violation violation = Violation.ABORTED_READ;
    return new Anomaly(
        violation.getName(),
        violation.getAdyaClass(),
        violation.getName(),
        violation.getWeakestViolatedModel(),
        new Proof(
            List.of(),
            List.of(
                history.describeAccess(observed.write), history.describeAccess(observed.read))));
  }

  /** Tries both outcomes of each unknown writer, if they are few and the history is short. */
  Optional<Anomaly> splitOutcomes(ConsistencyModel model) {
    List<Integer> writers =
        IntStream.range(0, history.getTransactionCount())
            .filter(this::isAtomicAndUnknown)
            .filter(each -> history.getAccessStart(each) < history.getAccessEnd(each))
            .boxed()
            .toList();
    return writers.size() > MAXIMUM_SPLIT_COUNT
            || history.getAccessCount() > MAXIMUM_SPLIT_ACCESS_COUNT
        ? Optional.empty()
        : splitOutcomes(model, writers);
  }

  private Optional<Anomaly> splitOutcomes(ConsistencyModel model, List<Integer> writers) {
    if (writers.isEmpty()) {
      return Optional.empty();
    }
    BitSet first = new BitSet();
    first.set(writers.get(0));
    Supplier<Optional<Anomaly>> proveCase =
        () ->
            Checker.findAnomalies(history, model).stream()
                .findFirst()
                .or(() -> splitOutcomes(model, writers.subList(1, writers.size())));
    long id = history.getTransactionId(writers.get(0));
    return history
        .assumeOutcome(first, Outcome.ABORTED, proveCase)
        .flatMap(
            aborted ->
                history
                    .assumeOutcome(first, Outcome.COMMITTED, proveCase)
                    .map(committed -> joinCases(new AbortCase(id, aborted), committed, model)));
  }

  /** The result violates only the models that forbid the anomalies of both outcomes. */
  private static Anomaly joinCases(AbortCase aborted, Anomaly committed, ConsistencyModel model) {
    List<AbortCase> cases = new ArrayList<>(List.of(aborted));
    cases.addAll(committed.proof().abortCases());
    return new Anomaly(
        committed.anomaly(),
        committed.adyaClass(),
        committed.signature(),
        ConsistencyModel.ATTRIBUTION_ORDER.stream()
            .filter(model::implies)
            .filter(each -> each.implies(committed.weakestViolatedModel()))
            .filter(each -> each.implies(aborted.anomaly().weakestViolatedModel()))
            .findFirst()
            .orElse(model),
        committed.proof().withAbortCases(cases));
  }
}
