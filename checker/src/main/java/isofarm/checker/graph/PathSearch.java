package isofarm.checker.graph;

import static isofarm.history.table.History.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A reusable breadth-first search for the shortest closed walk through one edge. */
final class PathSearch {
  private static final int STATE = 0;
  private static final int EDGE = 1;
  private static final int PARENT = 2;
  private static final int FIELD_COUNT = 3;

  private final DependencyGraph graph;
  private final int[] visitEpochs;
  private int epoch;
  private int stepCount;

  /** Per entry: a state, the edge that reached it, and the offset of the entry that it leaves. */
  private int[] queue = new int[16 * FIELD_COUNT];

  private int queueEnd;

  /**
   * What a search may use.
   *
   * @param secondMask the types that may follow the seed edge
   * @param laterMask the types of the remaining edges
   */
  record Scope(Subgraph subgraph, Components components, int secondMask, int laterMask) {}

  PathSearch(DependencyGraph graph) {
    this.graph = graph;
    visitEpochs = new int[2 * graph.getVertexCount()];
  }

  /** Returns a closed walk that starts with {@code seedEdge}, or an empty list. */
  List<Dependency> findWalk(Scope scope, int origin, int seedEdge, int stepLimit) {
    epoch++;
    queueEnd = 0;
    enqueueState(scope.subgraph().followEdge(origin, seedEdge), seedEdge, NONE);
    stepCount = 0;
    for (int head = 0; head < queueEnd; head += FIELD_COUNT) {
      int state = queue[head + STATE];
      int mask = (head == 0 ? scope.secondMask() : scope.laterMask()) | DependencyGraph.RELAY_BIT;
      for (int edge = graph.getFirstEdge(state >> 1);
          edge != NONE;
          edge = graph.getNextEdge(edge)) {
        if (stepCount++ == stepLimit) {
          return List.of();
        }
        int next =
            (graph.getTypeBit(edge) & mask) == 0 ? NONE : scope.subgraph().followEdge(state, edge);
        if (next == NONE
            || visitEpochs[next] == epoch
            || !scope.components().areConnected(origin, next)) {
          continue;
        }
        enqueueState(next, edge, head);
        if (next == origin) {
          return traceWalk(origin >> 1);
        }
      }
    }
    return List.of();
  }

  /** Returns the edge visits of the latest search; above its limit if the limit ended it. */
  int getStepCount() {
    return stepCount;
  }

  private void enqueueState(int state, int edge, int parent) {
    visitEpochs[state] = epoch;
    if (queueEnd == queue.length) {
      queue = Arrays.copyOf(queue, 2 * queueEnd);
    }
    queue[queueEnd + STATE] = state;
    queue[queueEnd + EDGE] = edge;
    queue[queueEnd + PARENT] = parent;
    queueEnd += FIELD_COUNT;
  }

  private List<Dependency> traceWalk(int originVertex) {
    IntArrayList edges = new IntArrayList();
    for (int entry = queueEnd - FIELD_COUNT; entry != NONE; entry = queue[entry + PARENT]) {
      edges.push(queue[entry + EDGE]);
    }
    List<Dependency> walk = new ArrayList<>(edges.size());
    int from = originVertex;
    while (!edges.isEmpty()) {
      int firstEdge = edges.popInt();
      int lastEdge = firstEdge;
      while (graph.isRelay(graph.getTarget(lastEdge))) {
        lastEdge = edges.popInt();
      }
      walk.add(graph.describePath(from, firstEdge, lastEdge));
      from = graph.getTarget(lastEdge);
    }
    return walk;
  }
}
