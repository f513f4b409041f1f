package isofarm.checker.graph;

import static isofarm.checker.graph.Subgraph.RW_MASK;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.EdgeType;
import isofarm.history.step.Verb;
import isofarm.history.table.History;

/**
 * The cycles that a model forbids.
 *
 * @param repeatsReads whether a transaction's item reads of one key return the same version
 * @param rwMask the anti-dependency types that a forbidden cycle may contain
 * @param allowsAdjacentRw whether a cycle with two adjacent anti-dependencies is allowed
 */
public record ModelRules(
    boolean repeatsReads,
    int rwMask,
    boolean allowsAdjacentRw,
    boolean includesProcessOrder,
    boolean includesRealTimeOrder) {
  public static ModelRules forModel(ConsistencyModel model) {
    return switch (model) {
      case READ_COMMITTED, MONOTONIC_ATOMIC_VIEW -> new ModelRules(false, 0, false, false, false);
      case READ_ATOMIC -> new ModelRules(true, 0, false, false, false);
      case REPEATABLE_READ ->
          new ModelRules(true, DependencyGraph.createMask(EdgeType.RW), false, false, false);
      case SNAPSHOT_ISOLATION -> new ModelRules(true, RW_MASK, true, false, false);
      case SERIALIZABLE -> new ModelRules(true, RW_MASK, false, false, false);
      case STRONG_SESSION_SNAPSHOT_ISOLATION -> new ModelRules(true, RW_MASK, true, true, false);
      case STRONG_SESSION_SERIALIZABLE -> new ModelRules(true, RW_MASK, false, true, false);
      case STRONG_SNAPSHOT_ISOLATION -> new ModelRules(true, RW_MASK, true, true, true);
      case STRICT_SERIALIZABLE -> new ModelRules(true, RW_MASK, false, true, true);
    };
  }

  public boolean includesAntiDependency(EdgeType type) {
    return (rwMask & (1 << type.ordinal())) != 0;
  }

  /** Of the models that repeat reads, only repeatable read allows phantoms. */
  public boolean repeatsScans() {
    return repeatsReads && rwMask != DependencyGraph.createMask(EdgeType.RW);
  }

  /**
   * Returns whether {@code read} found no row for a predicate: in a scan or, under repeatable read,
   * in any read at that level.
   */
  public boolean isPredicateRead(History history, int read) {
    return history.getValue(read) == History.NONE
        && (history.getVerb(read) == Verb.SCAN
            || (repeatsReads
                && !repeatsScans()
                && history.isAtRepeatableRead(history.getTransaction(read))));
  }

  /** Returns whether the model requires an equivalent serial execution. */
  public boolean isSerializable() {
    return rwMask == RW_MASK && !allowsAdjacentRw;
  }

  /**
   * Returns the subgraph whose cycles the model forbids, with the order edges of {@code orderMask}.
   */
  Subgraph createSubgraph(DependencyGraph graph, int orderMask) {
    int flowMask = DependencyGraph.createMask(EdgeType.WW, EdgeType.WR);
    return new Subgraph(graph, flowMask | rwMask | orderMask, allowsAdjacentRw);
  }

  int getOrderMask() {
    return (includesProcessOrder ? DependencyGraph.createMask(EdgeType.PROCESS) : 0)
        | (includesRealTimeOrder ? DependencyGraph.createMask(EdgeType.REALTIME) : 0);
  }
}
