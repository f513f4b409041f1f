package isofarm.checker;

import isofarm.checker.graph.CycleSearch;
import isofarm.checker.graph.Dependency;
import isofarm.checker.graph.DependencyGraph;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.Inference;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Proof;
import isofarm.history.proof.Signatures;
import isofarm.history.table.History;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Finds the cycles through nil reads of which real-time order selects the delete behind them. */
final class TimedCycles {
  private TimedCycles() {}

  /**
   * Requires that the graph alone has no cycle. Adds the cycles' members to {@code
   * invalidTransactions}.
   */
  static List<Anomaly> findAnomalies(
      History history, Inference inference, ConsistencyModel model, BitSet invalidTransactions) {
    if (inference.getTimedEdges().isEmpty()) {
      return List.of();
    }
    DependencyGraph graph = inference.getGraph();
    for (Dependency edge : inference.getTimedEdges()) {
      graph.addDerivedEdge(edge.from(), edge.to(), edge.type(), edge.fromAccess(), edge.toAccess());
    }
    CycleSimplifier simplifier = new CycleSimplifier(history, inference);
    CycleSet cycles = new CycleSet(history);
    invalidTransactions.or(
        CycleSearch.findCycles(
            graph,
            ModelRules.forModel(model),
            walk -> cycles.addCycle(simplifier.simplifyWalk(walk))));
    graph.removeDerivedEdges();
    List<Anomaly> anomalies = new ArrayList<>();
    cycles.forEachPrimaryCycle(
        false,
        (found, cycle) -> {
          CycleClass cycleClass = CycleClass.classifyTimedCycle(history, cycle);
          boolean citesConflicts = CycleClass.dependsOnWriteConflicts(history, cycle);
          anomalies.add(
              new Anomaly(
                  cycleClass.name(),
                  cycleClass.adyaClass(),
                  Signatures.formatSignature(
                      cycleClass.name(), cycle.stream().map(Dependency::type).toList()),
                  cycleClass.weakestViolatedModel(),
                  new Proof(
                      cycle.stream()
                          .map(edge -> inference.describeEdge(edge, citesConflicts, null))
                          .toList(),
                      List.of())));
        });
    return anomalies;
  }
}
