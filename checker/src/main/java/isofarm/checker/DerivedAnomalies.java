package isofarm.checker;

import isofarm.checker.derivation.Saturation;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.Inference;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.table.History;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the cycles that need forced version orders, each under the weakest model that forces them.
 */
record DerivedAnomalies(History history, Inference inference, int closureWords) {
  /**
   * Each anomaly costs one saturation, so their limit is this budget divided by the access count.
   */
  private static final int ACCESS_BUDGET = 1 << 14;

  Saturation saturateGraph(ConsistencyModel model, BitSet excludedTransactions) {
    return new Saturation(
        history, inference, ModelRules.forModel(model), excludedTransactions, closureWords);
  }

  boolean mayForceOrders(ConsistencyModel model) {
    return ModelRules.forModel(model).rwMask() != 0 && !inference.getRegisterVersions().isEmpty();
  }

  boolean hasAnomaly(ConsistencyModel model, BitSet excludedTransactions) {
    if (!mayForceOrders(model)) {
      return false;
    }
    try (Saturation saturation = saturateGraph(model, excludedTransactions)) {
      return saturation.hasCycle();
    }
  }

  /**
   * Returns anomalies with disjoint cycles, and adds their transactions to {@code
   * excludedTransactions}. That set must cover the anomalies that need no derivation, because a
   * contradiction forces any order.
   */
  List<Anomaly> findAnomalies(Set<ConsistencyModel> models, BitSet excludedTransactions) {
    List<Anomaly> anomalies = new ArrayList<>();
    int limit = Math.max(1, ACCESS_BUDGET / history.getAccessCount());
    for (ConsistencyModel model : ConsistencyModel.ATTRIBUTION_ORDER) {
      while (models.contains(model) && mayForceOrders(model) && anomalies.size() < limit) {
        try (Saturation saturation = saturateGraph(model, excludedTransactions)) {
          if (!saturation.hasCycle()) {
            break;
          }
          DerivedProof proof = new DerivedProof(history, inference, saturation);
          anomalies.add(proof.buildAnomaly(model));
          proof.getCycle().forEach(edge -> excludedTransactions.set(edge.from()));
        }
      }
    }
    return anomalies;
  }
}
