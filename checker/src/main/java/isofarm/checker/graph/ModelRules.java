package isofarm.checker.graph;

import static isofarm.checker.graph.Subgraph.RW_MASK;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.EdgeType;

/**
 * The cycles that a model forbids.
 *
 * @param rwMask the anti-dependency types that a forbidden cycle may contain
 * @param allowsAdjacentRw whether a cycle with two adjacent anti-dependencies is allowed
 */
public record ModelRules(
    int rwMask,
    boolean allowsAdjacentRw,
    boolean includesProcessOrder,
    boolean includesRealTimeOrder) {
  public static ModelRules forModel(ConsistencyModel model) {
    return switch (model) {
      case READ_COMMITTED -> new ModelRules(0, false, false, false);
      case REPEATABLE_READ ->
          new ModelRules(DependencyGraph.createMask(EdgeType.RW), false, false, false);
      case SNAPSHOT_ISOLATION -> new ModelRules(RW_MASK, true, false, false);
      case SERIALIZABLE -> new ModelRules(RW_MASK, false, false, false);
      case STRONG_SESSION_SNAPSHOT_ISOLATION -> new ModelRules(RW_MASK, true, true, false);
      case STRONG_SESSION_SERIALIZABLE -> new ModelRules(RW_MASK, false, true, false);
      case STRONG_SNAPSHOT_ISOLATION -> new ModelRules(RW_MASK, true, true, true);
      case STRICT_SERIALIZABLE -> new ModelRules(RW_MASK, false, true, true);
    };
  }

  public boolean includesAntiDependency(EdgeType type) {
    return (rwMask & (1 << type.ordinal())) != 0;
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
