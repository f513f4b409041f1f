package isofarm.checker;

import isofarm.checker.graph.CycleSearch;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.Inference;
import isofarm.checker.inference.MixingRule;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Checks read committed with session order, or with real-time order too: Elle's {@code
 * strong-session-read-committed} and {@code strong-read-committed}. They also forbid the cycles of
 * ww, wr and order edges. No campaign has these models, so an anomaly that needs an order edge is
 * attributed to snapshot isolation with that order, which implies them.
 */
public final class OrderedReadCommitted {
  private static final ModelRules UNORDERED = ModelRules.forModel(ConsistencyModel.READ_COMMITTED);

  private final History history;
  private final ConsistencyModel orderModel;
  private final AnomalyCollector collector;
  private final Inference inference;

  private OrderedReadCommitted(History history, ConsistencyModel orderModel, int signatureLimit) {
    this.history = history;
    this.orderModel = orderModel;
    collector = new AnomalyCollector(history, orderModel, signatureLimit);
    inference =
        new Inference(
            history, UNORDERED, new MixingRule(history, UNORDERED, false), key -> true, collector);
  }

  /** Checks read committed together with the order edges of {@code orderModel}. */
  public static CheckResult checkHistory(
      History history, ConsistencyModel orderModel, int signatureLimit) {
    OrderedReadCommitted check = new OrderedReadCommitted(history, orderModel, signatureLimit);
    List<Anomaly> anomalies = check.findAnomalies();
    if (anomalies.isEmpty()) {
      anomalies =
          new UnknownOutcomes(history, check.inference)
              .findAnomaliesOfObservedCommits(
                  () -> new OrderedReadCommitted(history, orderModel, 1).findAnomalies());
    }
    CheckResult result =
        Checker.checkHistory(history, ConsistencyModel.READ_COMMITTED, signatureLimit)
            .addAnomalies(
                anomalies.stream()
                    .filter(each -> each.weakestViolatedModel() != ConsistencyModel.READ_COMMITTED)
                    .toList(),
                signatureLimit);
    return result.addOmissions(check.listOmissions(result));
  }

  private List<Anomaly> findAnomalies() {
    ModelRules order = ModelRules.forModel(orderModel);
    ModelRules rules =
        new ModelRules(
            false, 0, false, order.includesProcessOrder(), order.includesRealTimeOrder());
    inference.addOrderEdges(rules);
    CycleSimplifier simplifier = new CycleSimplifier(history, inference);
    CycleSearch.findCycles(
        inference.getGraph(), rules, walk -> collector.acceptCycle(simplifier.simplifyWalk(walk)));
    return collector.buildAnomalies(inference, true);
  }

  /** A read with several possible sources has no edge, so only a stronger model can explain it. */
  private List<String> listOmissions(CheckResult result) {
    List<String> omissions = new ArrayList<>();
    if (ModelRules.forModel(orderModel).includesRealTimeOrder() && !history.hasRealTimeOrder()) {
      omissions.add("the history does not record the real-time order that the model promises");
    }
    BitSet ambiguousKeys = new BitSet();
    for (int read = 0; read < history.getAccessCount(); read++) {
      Verb verb = history.getVerb(read);
      if (verb.isRead()
          && history.getValue(read) != History.NONE
          && !inference.hasUniqueValues(history.getKey(read))) {
        ambiguousKeys.set(history.getKey(read));
      }
    }
    if (result.anomalies().isEmpty() && !ambiguousKeys.isEmpty()) {
      CheckResult stronger = Checker.checkHistory(history, orderModel, 1);
      if (!stronger.anomalies().isEmpty() || !stronger.omissions().isEmpty()) {
        omissions.add(
            "reads that do not identify their writes are not checked against the order of transactions, on key "
                + history.getSymbols().formatKeys(ambiguousKeys));
      }
    }
    return omissions;
  }
}
