package isofarm.checker;

import isofarm.checker.graph.CycleSearch;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.Inference;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.util.List;

/** Checks a history against a consistency model. */
public final class Checker {
  /** Two bugs can share a signature, so triage needs many instances of each. */
  private static final int RUN_SIGNATURE_LIMIT = 1024;

  private Checker() {}

  /**
   * Checks any prefix of a run that started from an empty database. It omits anomalies that a
   * simpler one in the same transactions explains, since each result is shrunk and reported.
   */
  public static CheckResult checkSteps(List<Step> steps, ConsistencyModel model) {
    return checkTable(StepTabulator.tabulateSteps(steps), model, RUN_SIGNATURE_LIMIT, false);
  }

  /**
   * Checks {@code history} and proves at most {@code signatureLimit} instances per signature. Every
   * class that the search finds has at least one.
   */
  public static CheckResult checkHistory(
      History history, ConsistencyModel model, int signatureLimit) {
    return checkTable(history, model, signatureLimit, true);
  }

  private static CheckResult checkTable(
      History history, ConsistencyModel model, int signatureLimit, boolean keepsEveryClass) {
    AnomalyCollector collector = new AnomalyCollector(history, model, signatureLimit);
    Inference inference = new Inference(history, ModelRules.forModel(model), collector);
    CycleSimplifier simplifier = new CycleSimplifier(history, inference);
    CycleSearch.findCycles(
        inference.getGraph(), model, walk -> collector.acceptCycle(simplifier.simplifyWalk(walk)));
    List<Anomaly> anomalies = collector.buildAnomalies(inference, keepsEveryClass);
    return new CheckResult(
        anomalies,
        collector.getSignatureCounts(),
        history.getTransactionCount(),
        history.getCommittedCount(),
        history.getOperationCount(),
        inference.hasCheckedRead(),
        inference.listWarnings());
  }
}
