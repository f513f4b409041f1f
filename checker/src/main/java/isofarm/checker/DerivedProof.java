package isofarm.checker;

import static isofarm.history.table.History.NONE;

import isofarm.checker.derivation.ForcedOrder;
import isofarm.checker.derivation.Saturation;
import isofarm.checker.graph.Dependency;
import isofarm.checker.inference.Inference;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Derivation;
import isofarm.history.proof.Edge;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Proof;
import isofarm.history.proof.Signatures;
import isofarm.history.table.History;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Builds the proof of the cycle that a {@link Saturation} ended with. */
final class DerivedProof {
  /** The index of {@code converseOrder}, whose path may cite any other order. */
  private static final int CONVERSE_INDEX = Integer.MAX_VALUE;

  private final History history;
  private final Inference inference;
  private final Saturation saturation;
  private final Map<Integer, Integer> derivationOfOrder = new HashMap<>();
  private final List<Dependency> cycle;
  private @Nullable ForcedOrder converseOrder;

  DerivedProof(History history, Inference inference, Saturation saturation) {
    this.history = history;
    this.inference = inference;
    this.saturation = saturation;
    CycleSimplifier simplifier = new CycleSimplifier(history, inference);
    List<Dependency> edges = simplifier.simplifyWalk(saturation.findWalk());
    while (edges.stream().noneMatch(edge -> edge.type().isAntiDependency())) {
      edges = simplifier.simplifyWalk(replaceLatestOrder(edges));
    }
    cycle = new ArrayList<>(edges);
    Collections.rotate(cycle, -Signatures.findCanonicalRotation(listTypes()));
  }

  /**
   * Restates a cycle that has no anti-dependency without its latest derived ww edge. Its class
   * would be G0 or G1c, although read committed forces no version order. If that edge's path ends
   * at a read, the rest of the cycle forces the converse order, which makes the read stale.
   */
  private List<Dependency> replaceLatestOrder(List<Dependency> edges) {
    Dependency latest = Collections.max(edges, Comparator.comparingInt(Dependency::derivedIndex));
    List<Dependency> rest = new ArrayList<>(edges);
    Collections.rotate(rest, -edges.indexOf(latest));
    rest.remove(0);
    ForcedOrder order = saturation.explainOrder(latest.derivedIndex());
    List<Dependency> walk = new ArrayList<>(order.path());
    if (order.read() == NONE) {
      walk.addAll(rest);
    } else {
      converseOrder =
          new ForcedOrder(/* earlier= */ order.later(), /* later= */ order.earlier(), NONE, rest);
      walk.add(
          new Dependency(
              history.getTransaction(order.read()),
              latest.from(),
              EdgeType.RW,
              order.read(),
              order.earlier(),
              inference.getGraph().isUpdatingRead(order.read()),
              CONVERSE_INDEX));
    }
    return walk;
  }

  List<Dependency> getCycle() {
    return cycle;
  }

  private List<EdgeType> listTypes() {
    return cycle.stream().map(Dependency::type).toList();
  }

  /** Returns the anomaly, whose version orders {@code model} forces. */
  Anomaly buildAnomaly(ConsistencyModel model) {
    List<Derivation> derivations = new ArrayList<>();
    collectOrders()
        .forEach(
            (index, order) -> {
              derivationOfOrder.put(index, derivations.size());
              derivations.add(
                  new Derivation(
                      history.describeAccess(order.earlier()),
                      history.describeAccess(order.later()),
                      order.read() == NONE ? null : history.describeAccess(order.read()),
                      describeEdges(order.path(), true)));
            });
    CycleClass cycleClass = CycleClass.classifyCycle(history, cycle, derivations);
    List<Edge> edges = describeEdges(cycle, CycleClass.dependsOnWriteConflicts(history, cycle));
    return new Anomaly(
        cycleClass.name(),
        cycleClass.adyaClass(),
        Signatures.formatSignature(cycleClass.name(), listTypes()),
        model,
        new Proof(edges, List.of(), derivations));
  }

  /** Returns the orders that the cycle needs, directly or through the paths of others. */
  private SortedMap<Integer, ForcedOrder> collectOrders() {
    SortedMap<Integer, ForcedOrder> orders = new TreeMap<>();
    Queue<Dependency> pending = new ArrayDeque<>(cycle);
    while (!pending.isEmpty()) {
      int index = pending.remove().derivedIndex();
      if (index != NONE && !orders.containsKey(index)) {
        ForcedOrder order =
            index == CONVERSE_INDEX
                ? Objects.requireNonNull(converseOrder)
                : saturation.explainOrder(index);
        orders.put(index, order);
        pending.addAll(order.path());
      }
    }
    return orders;
  }

  private List<Edge> describeEdges(List<Dependency> edges, boolean citesWriteConflicts) {
    return edges.stream()
        .map(
            edge ->
                inference.describeEdge(
                    edge, citesWriteConflicts, derivationOfOrder.get(edge.derivedIndex())))
        .toList();
  }
}
