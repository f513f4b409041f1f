package isofarm.checker;

import isofarm.checker.derivation.Saturation;
import isofarm.checker.exact.RowExecution;
import isofarm.checker.exact.UndecidedKeys;
import isofarm.checker.graph.EventGraph;
import isofarm.checker.graph.EventOrder;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.Inference;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.table.History;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Names what may hide an anomaly in a history in which none was proved. */
record Omissions(
    History history, Inference inference, DerivedAnomalies derived, ConsistencyModel model) {
  static final String NO_VALID_ORDER =
      "no valid order exists, but a proof needs too many transactions, an unknown outcome or a case analysis";

  static final String STEP_LIMIT_REACHED =
      "the search for an order that explains all reads reached its step limit";

  /**
   * {@code unprovedTransactions} have no valid order, but are too many for a proof. {@code
   * observed} are the unknown transactions whose writes were read.
   */
  List<String> listOmissions(BitSet unprovedTransactions, BitSet observed) {
    List<String> omissions = new ArrayList<>();
    UndecidedKeys search = new UndecidedKeys(history, inference, model, this::sortTransactions);
    BitSet invalidKeys = search.getInvalidKeys();
    unprovedTransactions.stream()
        .limit(1)
        .map(history::getAccessStart)
        .map(history::getKey)
        .forEach(invalidKeys::set);
    if (!invalidKeys.isEmpty()) {
      omissions.add(describeKeys(NO_VALID_ORDER, invalidKeys));
    }
    if (TruncatedScans.mayHideCycle(history, inference.getGraph(), ModelRules.forModel(model))) {
      omissions.add(
          "a cycle may pass through a key that a scan lacks, beyond the first 64 that are written after its transaction");
    }
    BitSet undecidedKeys = removeReplayedKeys(search.getUndecidedKeys());
    String ambiguity =
        describeKeys(
            "reads do not identify their writes, and no order was found that explains them",
            undecidedKeys);
    if (omissions.isEmpty() && history.listOmissions().isEmpty() && search.needsCaseAnalysis()) {
      new CaseAnalysis(
              history,
              inference,
              derived.closureWords(),
              observed,
              undecidedKeys.isEmpty() ? STEP_LIMIT_REACHED : ambiguity,
              /* usesDeclaredModels= */ false)
          .findOmission(model)
          .ifPresent(omissions::add);
    } else if (!undecidedKeys.isEmpty()) {
      omissions.add(ambiguity);
    }
    if (omissions.isEmpty()
        && history.hasReinsertedKey()
        && model != ConsistencyModel.READ_COMMITTED) {
      omissions.addAll(checkReinsertingTransactions(observed));
    }
    return omissions;
  }

  /**
   * A proof treats a transaction that reinserts a key as read committed. Only its write conflict on
   * that key is excused, and only by the models that rest on write conflicts. Their graph cannot
   * express that, so a case analysis checks those keys.
   */
  private List<String> checkReinsertingTransactions(BitSet observedUnknownTransactions) {
    boolean skipsKeys =
        model.implies(ConsistencyModel.SNAPSHOT_ISOLATION)
            && !model.implies(ConsistencyModel.SERIALIZABLE);
    CheckResult result =
        history.assumeDeclaredModels(skipsKeys, () -> Checker.checkHistory(history, model, 1));
    Optional<String> firstCause =
        Stream.concat(
                result.anomalies().stream().map(Omissions::describeAnomaly),
                result.omissions().stream()
                    .filter(omission -> !history.listOmissions().contains(omission)))
            .findFirst();
    if (firstCause.isEmpty()
        && skipsKeys
        && history.listOmissions().isEmpty()
        && !history.assumeDeclaredModels(
            false, () -> hasKnownExecution(observedUnknownTransactions))) {
      firstCause =
          new CaseAnalysis(
                  history,
                  inference,
                  derived.closureWords(),
                  observedUnknownTransactions,
                  STEP_LIMIT_REACHED,
                  /* usesDeclaredModels= */ true)
              .findOmission(model);
    }
    return firstCause.stream()
        .map(
            cause ->
                cause
                    + ", unless a transaction that inserts a key after a concurrent insert and delete is only read committed")
        .toList();
  }

  /**
   * The graph of the case analysis lacks the reinserted keys, so it decides fewer long histories.
   */
  private boolean hasKnownExecution(BitSet observedUnknownTransactions) {
    if (new RowExecution(history, model, inference.getMixingRule())
        .explainsHistory(observedUnknownTransactions)) {
      return true;
    }
    CheckResult withoutExcuse = Checker.checkHistory(history, model, 1);
    return withoutExcuse.anomalies().isEmpty() && withoutExcuse.omissions().isEmpty();
  }

  private static String describeAnomaly(Anomaly anomaly) {
    return "transactions " + anomaly.proof().listCoreTransactions() + " show " + anomaly.anomaly();
  }

  private String describeKeys(String cause, BitSet keys) {
    return keys.isEmpty() ? cause : cause + ", on key " + history.getSymbols().formatKeys(keys);
  }

  private BitSet removeReplayedKeys(BitSet keys) {
    if (keys.isEmpty()) {
      return keys;
    }
    try (Saturation saturation = derived.saturateGraph(model, new BitSet())) {
      return OrderReplay.findUnexplainedKeys(history, keys, model, saturation.getEventOrder());
    }
  }

  private int[] sortTransactions() {
    try (Saturation saturation = derived.saturateGraph(model, new BitSet())) {
      EventOrder order = saturation.getEventOrder();
      EventGraph events = order.getGraph();
      return IntStream.range(0, history.getTransactionCount())
          .filter(history::isCommitted)
          .boxed()
          .sorted(
              Comparator.comparingInt(
                  transaction -> order.getPosition(events.getCommit(transaction))))
          .mapToInt(Integer::intValue)
          .toArray();
    }
  }
}
