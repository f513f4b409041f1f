package isofarm.checker;

import isofarm.history.proof.EdgeType;

/**
 * The read and write dependencies between committed transactions, for coverage feedback. Vertices
 * are numbered from 0 in the order in which transactions began; uncommitted ones have no edges.
 */
public interface DependencyView {
  /** Receives one dependency. */
  @FunctionalInterface
  interface EdgeConsumer {
    void acceptEdge(int fromVertex, int toVertex, EdgeType type);
  }

  int getVertexCount();

  /** Returns the identifier that proofs use for the transaction at {@code vertex}. */
  long getTransactionId(int vertex);

  /**
   * Reports each ww, wr, rw and predicate rw edge, grouped by ascending source vertex. A pair of
   * vertices may be reported more than once. An anti-dependency on a large set of unordered writes
   * is reported for a few of them only, so the cost is linear in the size of the history.
   */
  void forEachEdge(EdgeConsumer consumer);
}
