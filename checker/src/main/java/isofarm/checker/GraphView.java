package isofarm.checker;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.DependencyGraph;
import isofarm.history.table.History;

/** The view of a dependency graph. It follows each edge into a relay by one step only. */
record GraphView(History history, DependencyGraph graph) implements DependencyView {
  @Override
  public int getVertexCount() {
    return history.getTransactionCount();
  }

  @Override
  public long getTransactionId(int vertex) {
    return history.getTransactionId(vertex);
  }

  @Override
  public void forEachEdge(EdgeConsumer consumer) {
    for (int vertex = 0; vertex < getVertexCount(); vertex++) {
      for (int edge = graph.getFirstEdge(vertex); edge != NONE; edge = graph.getNextEdge(edge)) {
        if (!graph.getType(edge).isOrder()) {
          int target = graph.getTarget(edge);
          int successor =
              graph.isRelay(target) ? graph.getTarget(graph.getFirstEdge(target)) : target;
          consumer.acceptEdge(vertex, successor, graph.getType(edge));
        }
      }
    }
  }
}
