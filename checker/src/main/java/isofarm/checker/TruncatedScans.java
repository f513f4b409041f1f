package isofarm.checker;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.DependencyGraph;
import isofarm.checker.graph.EventGraph;
import isofarm.checker.graph.EventOrder;
import isofarm.checker.graph.ModelRules;
import isofarm.history.proof.EdgeType;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.TruncatedScan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Decides whether the edges that {@link TruncatedScan}s lack could close a forbidden cycle. */
final class TruncatedScans {
  private static final int ROUND_LIMIT = 16;

  /** About 0.2 s. */
  private static final int STEP_LIMIT = 1 << 24;

  private final History history;
  private final DependencyGraph graph;
  private int stepCount;

  private TruncatedScans(History history, DependencyGraph graph) {
    this.history = history;
    this.graph = graph;
  }

  /**
   * Sorts the graph, and adds the missing edges that contradict that order, until there are none.
   */
  static boolean mayHideCycle(History history, DependencyGraph graph, ModelRules rules) {
    // Real-time order already has an edge to every later writer.
    if (history.listTruncatedScans().isEmpty()
        || rules.includesRealTimeOrder()
        || !rules.includesAntiDependency(EdgeType.PREDICATE_RW)) {
      return false;
    }
    TruncatedScans scans = new TruncatedScans(history, graph);
    try {
      for (int round = 0; round < ROUND_LIMIT; round++) {
        EventGraph events = new EventGraph(graph, rules, new BitSet());
        EventOrder order = new EventOrder(events, EventOrder.sortByTime(history, events));
        if (order.hasCycle()) {
          return true;
        }
        int edgeCount = graph.getEdgeCount();
        scans.addBackwardEdges(order);
        if (graph.getEdgeCount() == edgeCount) {
          return scans.stepCount > STEP_LIMIT;
        }
      }
      return true;
    } finally {
      graph.removeDerivedEdges();
    }
  }

  private void addBackwardEdges(EventOrder order) {
    int[] writers =
        IntStream.range(0, order.getPositionCount())
            .map(position -> findCommittedWriter(order, position))
            .toArray();
    int[] latestEnds =
        IntStream.of(writers)
            .map(writer -> writer == NONE ? NONE : history.getEndPosition(writer))
            .toArray();
    Arrays.parallelPrefix(latestEnds, Math::max);
    BitSet deletedKeys = new BitSet();
    IntStream.range(0, history.getAccessCount())
        .filter(access -> history.getVerb(access) == Verb.DELETE)
        .map(history::getKey)
        .forEach(deletedKeys::set);
    for (TruncatedScan scan : history.listTruncatedScans()) {
      int end = history.getEndPosition(scan.transaction());
      for (int position = order.getPosition(order.getGraph().getSnapshot(scan.transaction()));
          history.isOrdered(scan.transaction())
              && position >= 0
              && latestEnds[position] > end
              && stepCount <= STEP_LIMIT;
          position--, stepCount++) {
        if (writers[position] != NONE && history.getEndPosition(writers[position]) > end) {
          addEdge(scan, writers[position], deletedKeys);
        }
      }
    }
  }

  private int findCommittedWriter(EventOrder order, int position) {
    int vertex = order.getGraph().getVertex(order.getEvent(position));
    return !graph.isRelay(vertex) && order.getEvent(position) == order.getGraph().getCommit(vertex)
        ? vertex
        : NONE;
  }

  private void addEdge(TruncatedScan scan, int writer, BitSet deletedKeys) {
    for (int write = history.getAccessStart(writer);
        write < history.getAccessEnd(writer);
        write++, stepCount++) {
      int key = history.getKey(write);
      String name = history.getSymbols().formatKey(key);
      if (history.getVerb(write).isWrite()
          && !deletedKeys.get(key)
          && scan.startKey().compareTo(name) <= 0
          && name.compareTo(scan.endKey()) < 0
          && IntStream.range(
                  history.getAccessStart(scan.transaction()),
                  history.getAccessEnd(scan.transaction()))
              .noneMatch(access -> history.getKey(access) == key)) {
        // The scan has no access to cite, and no proof is built from this edge.
        graph.addDerivedEdge(scan.transaction(), writer, EdgeType.PREDICATE_RW, write, write);
        return;
      }
    }
  }
}
