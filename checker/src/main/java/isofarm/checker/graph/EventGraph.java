package isofarm.checker.graph;

import static isofarm.history.table.History.NONE;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * The order of events that a dependency graph implies under one model. Under snapshot isolation a
 * transaction has a snapshot event and a later commit event: a {@linkplain Dependency#isVulnerable
 * vulnerable} edge leads from a snapshot to a commit, and any other from a commit to a snapshot.
 * Under the other models both are one event. The model forbids exactly the cycles of events.
 */
public final class EventGraph {
  /** Stands for the edge from a transaction's snapshot to its commit. */
  static final int INTERNAL_EDGE = -2;

  private final DependencyGraph graph;

  /** 1 if a transaction has two events, and otherwise 0. */
  private final int shift;

  // The arcs that leave each event, in compressed sparse row form.
  private final int[] arcStarts;
  private final int[] arcTargets;
  private final int[] arcEdges;
  private int arcCount;

  /** Copies the edges that {@code graph} has now. */
  public EventGraph(DependencyGraph graph, ModelRules rules, BitSet excludedTransactions) {
    this.graph = graph;
    shift = rules.allowsAdjacentRw() ? 1 : 0;
    arcStarts = new int[(graph.getVertexCount() << shift) + 1];
    arcTargets =
        new int
            [graph.getEdgeCount() + (graph.getRelayEdgeCount() + graph.getVertexCount()) * shift];
    arcEdges = new int[arcTargets.length];
    Subgraph subgraph = rules.createSubgraph(graph, rules.getOrderMask());
    for (int event = 0; event < getEventCount(); event++) {
      int vertex = getVertex(event);
      if (graph.isRelay(vertex) || !excludedTransactions.get(vertex)) {
        addArcs(subgraph, vertex, event & shift);
      }
      arcStarts[event + 1] = arcCount;
    }
  }

  /** A relay has two events too: one leads on to snapshots, and the other to commits. */
  private void addArcs(Subgraph subgraph, int vertex, int commitBit) {
    boolean takesAllEdges = shift == 0 || graph.isRelay(vertex);
    if (!takesAllEdges && commitBit == 0) {
      addArc(getCommit(vertex), INTERNAL_EDGE);
    }
    for (int edge = graph.getFirstEdge(vertex); edge != NONE; edge = graph.getNextEdge(edge)) {
      int state = subgraph.followEdge(2 * vertex + commitBit, edge);
      if (state != NONE && (takesAllEdges || (state & 1) != commitBit)) {
        addArc(state >> (1 - shift), edge);
      }
    }
  }

  private void addArc(int target, int edge) {
    arcTargets[arcCount] = target;
    arcEdges[arcCount++] = edge;
  }

  public int getEventCount() {
    return arcStarts.length - 1;
  }

  public int getArcCount() {
    return arcCount;
  }

  public int getSnapshot(int vertex) {
    return vertex << shift;
  }

  public int getCommit(int vertex) {
    return vertex << shift | shift;
  }

  public int getVertex(int event) {
    return event >> shift;
  }

  /** The arcs of {@code event} end at the first arc of {@code event + 1}. */
  int getFirstArc(int event) {
    return arcStarts[event];
  }

  int getTarget(int arc) {
    return arcTargets[arc];
  }

  int getEdge(int arc) {
    return arcEdges[arc];
  }

  /**
   * Returns a shortest path between two events over the first {@code edgeLimit} edges. It must
   * exist.
   */
  public List<Dependency> findPath(int source, int target, int edgeLimit) {
    Int2IntOpenHashMap arcOfEvent = new Int2IntOpenHashMap();
    Int2IntOpenHashMap parentOfEvent = new Int2IntOpenHashMap();
    IntArrayList queue = IntArrayList.of(source);
    for (int head = 0; !arcOfEvent.containsKey(target); head++) {
      int event = queue.getInt(head);
      // The oldest edges come last, and need the fewest derivations.
      for (int arc = arcStarts[event + 1] - 1; arc >= arcStarts[event]; arc--) {
        if (arcEdges[arc] < edgeLimit && !arcOfEvent.containsKey(arcTargets[arc])) {
          arcOfEvent.put(arcTargets[arc], arc);
          parentOfEvent.put(arcTargets[arc], event);
          queue.add(arcTargets[arc]);
        }
      }
    }
    List<Dependency> path = new ArrayList<>();
    int lastEdge = NONE;
    for (int event = target; event != source; event = parentOfEvent.get(event)) {
      int edge = arcEdges[arcOfEvent.get(event)];
      int from = getVertex(parentOfEvent.get(event));
      lastEdge = graph.isRelay(getVertex(event)) ? lastEdge : edge;
      if (edge != INTERNAL_EDGE && !graph.isRelay(from)) {
        path.add(graph.describePath(from, edge, lastEdge));
      }
    }
    Collections.reverse(path);
    return path;
  }
}
