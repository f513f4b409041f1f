package isofarm.checker;

import isofarm.checker.graph.CycleSearch;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.Inference;
import isofarm.checker.recovery.RecoveryAnomalies;
import isofarm.config.ConsistencyModel;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Set;
import java.util.TreeSet;

/** Decides several models on one dependency graph, as far as that shows their anomalies. */
final class ModelSurvey {
  private ModelSurvey() {}

  /** Starts with the strongest model, which decides the most others and saturates fastest. */
  static Set<ConsistencyModel> findSatisfiedModels(
      DerivedAnomalies derived, ExecutionWitness witness, Set<ConsistencyModel> candidates) {
    Set<ConsistencyModel> satisfied = EnumSet.noneOf(ConsistencyModel.class);
    for (ConsistencyModel model : new TreeSet<>(candidates).descendingSet()) {
      if (satisfied.stream().anyMatch(stronger -> stronger.implies(model))
          || !isViolated(derived, witness, model)) {
        satisfied.add(model);
      }
    }
    return satisfied;
  }

  private static boolean isViolated(
      DerivedAnomalies derived, ExecutionWitness witness, ConsistencyModel model) {
    ModelRules rules = ModelRules.forModel(model);
    Inference inference = derived.inference();
    if (model == ConsistencyModel.REPEATABLE_READ
        && derived.history().hasRepeatableReadTransaction()) {
      // The graph of another model has item edges from the reads of absent rows.
      return !Checker.findAnomalies(derived.history(), model).isEmpty();
    }
    if (inference.hasViolation(rules)
        || !derived.history().listMalformedScans().isEmpty()
        || !RecoveryAnomalies.findAnomalies(derived.history(), inference.getKeyAccesses(), model)
            .isEmpty()) {
      return true;
    }
    inference.addOrderEdges(rules);
    boolean hasCycle =
        CycleSearch.hasCycle(inference.getGraph(), rules)
            || (derived.mayForceOrders(model)
                && !witness.searchExecution(model)
                && derived.hasAnomaly(model, new BitSet()));
    // What mixed keys and undecided reads prove depends on the model, so the graph lacks it.
    boolean isGraphIncomplete =
        inference.getMixingRule().hasMixedKey() || !inference.getUndecidedReads().isEmpty();
    // With mixed keys the graph may also have a cycle that the levels allow.
    if (hasCycle && !inference.getMixingRule().hasMixedKey()) {
      return true;
    }
    return !(isGraphIncomplete
            ? Checker.findAnomalies(derived.history(), model)
            : AtomicVisibility.findAnomalies(derived.history(), inference, model, new BitSet(), 1))
        .isEmpty();
  }
}
