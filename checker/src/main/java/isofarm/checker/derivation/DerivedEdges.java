package isofarm.checker.derivation;

import isofarm.checker.graph.DependencyGraph;
import isofarm.history.proof.EdgeType;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Adds derived edges to a graph, and keeps the ends of the path that forced each. */
final class DerivedEdges {
  private final History history;
  private final DependencyGraph graph;
  private final int observedEdgeCount;
  private final IntArrayList pathStarts = new IntArrayList();
  private final IntArrayList pathEnds = new IntArrayList();

  DerivedEdges(History history, DependencyGraph graph) {
    this.history = history;
    this.graph = graph;
    observedEdgeCount = graph.getEdgeCount();
  }

  /** Returns whether an edge from {@code access} is an rw edge without a write conflict. */
  boolean isVulnerable(int access) {
    return history.getVerb(access).isRead() && !graph.isUpdatingRead(access);
  }

  /** Adds a ww edge if {@code access} is a write, and otherwise an rw edge. */
  void addEdge(int access, int laterWrite, int pathStart, int pathEnd) {
    EdgeType type = history.getVerb(access).isWrite() ? EdgeType.WW : EdgeType.RW;
    graph.addDerivedEdge(
        history.getTransaction(access),
        history.getTransaction(laterWrite),
        type,
        access,
        laterWrite);
    pathStarts.add(pathStart);
    pathEnds.add(pathEnd);
  }

  /** Returns the earlier write of the order that gives derived edge {@code index}. */
  int getPathStart(int index) {
    return pathStarts.getInt(index);
  }

  /** Returns the later write of that order, or a read of it. */
  int getPathEnd(int index) {
    return pathEnds.getInt(index);
  }

  /** Returns how many edges the graph had before derived edge {@code index}. */
  int countPrecedingEdges(int index) {
    return observedEdgeCount + index;
  }
}
