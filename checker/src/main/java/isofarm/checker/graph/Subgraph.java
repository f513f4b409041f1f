package isofarm.checker.graph;

import static isofarm.history.table.History.NONE;

import isofarm.history.proof.EdgeType;

/**
 * The edges of some types, as a graph of states. A state is {@code 2 * vertex}, plus 1 if {@code
 * forbidsAdjacentRw} is set and the vertex was reached by a {@linkplain Dependency#isVulnerable
 * vulnerable} rw edge.
 */
record Subgraph(DependencyGraph graph, int typeMask, boolean forbidsAdjacentRw) {
  static final int RW_MASK = DependencyGraph.createMask(EdgeType.RW, EdgeType.PREDICATE_RW);

  int getFirstEdge(int state) {
    return graph.getFirstEdge(state >> 1);
  }

  /** Returns the state that {@code edge} leads to, or {@code NONE} if it cannot be taken. */
  int followEdge(int state, int edge) {
    int typeBit = graph.getTypeBit(edge);
    int target = graph.getTarget(edge) << 1;
    if (typeBit == DependencyGraph.RELAY_BIT) {
      return target | (state & 1);
    } else if ((typeBit & typeMask) == 0) {
      return NONE;
    } else if (forbidsAdjacentRw && (typeBit & RW_MASK) != 0 && !graph.isWriteConflict(edge)) {
      return (state & 1) == 0 ? target | 1 : NONE;
    }
    return target;
  }
}
