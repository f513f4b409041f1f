package isofarm.checker;

import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.Inference;
import isofarm.config.ConsistencyModel;
import isofarm.history.table.History;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Remembers the models under which a short search found an execution of a history. An execution
 * under one model is one under all weaker models, and no saturation can refute it.
 */
final class ExecutionWitness {
  private final DerivedAnomalies derived;
  private final BitSet observedTransactions;
  private final boolean isApplicable;
  private final Set<ConsistencyModel> provedModels = EnumSet.noneOf(ConsistencyModel.class);

  /**
   * Searches only if a pass under {@code checkedModel} needs an execution anyway, and all
   * transactions have one level. {@code observedTransactions} are the unknown transactions whose
   * writes were read.
   */
  ExecutionWitness(
      DerivedAnomalies derived, ConsistencyModel checkedModel, BitSet observedTransactions) {
    this.derived = derived;
    this.observedTransactions = observedTransactions;
    History history = derived.history();
    isApplicable =
        derived.mayForceOrders(checkedModel)
            && !history.hasReinsertedKey()
            && IntStream.range(0, history.getTransactionCount())
                .allMatch(transaction -> history.getOwnModel(transaction) == null);
  }

  /**
   * Returns whether an execution under {@code model} was found. The dependency graph must have the
   * order edges of {@code model}, and no violation of it.
   */
  boolean searchExecution(ConsistencyModel model) {
    History history = derived.history();
    Inference inference = derived.inference();
    if (isApplicable
        && history.listOmissions().isEmpty()
        && !TruncatedScans.mayHideCycle(history, inference.getGraph(), ModelRules.forModel(model))
        && new CaseAnalysis(
                history, inference, 0, observedTransactions, Omissions.STEP_LIMIT_REACHED, false)
            .hasQuickExecution(model)) {
      provedModels.add(model);
    }
    return provedModels.contains(model);
  }

  boolean provesModel(ConsistencyModel model) {
    return provedModels.stream().anyMatch(proved -> proved.implies(model));
  }
}
