package isofarm.checker.derivation;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.Dependency;
import isofarm.checker.graph.DependencyGraph;
import isofarm.checker.graph.EventGraph;
import isofarm.checker.graph.EventOrder;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.Inference;
import isofarm.checker.inference.RegisterVersions;
import isofarm.history.proof.EdgeType;
import isofarm.history.table.History;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Adds the edges of forced version orders to a graph, until it has a forbidden cycle or no order is
 * left. Closing it removes them again.
 */
public final class Saturation implements AutoCloseable {
  /** Each round sorts the whole graph, so their limit is this budget divided by the edge count. */
  private static final int EDGE_BUDGET = 1 << 20;

  /** A fractured read of two distant writers needs one round for each key. */
  private static final int MINIMUM_ROUND_LIMIT = 2;

  /** A window of 512 events covers several times the concurrency of a run. */
  private static final int MINIMUM_WINDOW_WORDS = 8;

  private final History history;
  private final DependencyGraph graph;
  private final RegisterVersions versions;
  private final ModelRules rules;
  private final DerivedEdges edges;
  private EventOrder order;

  /**
   * Saturates the graph without {@code excludedTransactions}.
   *
   * @param closureWords the memory in words up to which windows are widened
   */
  public Saturation(
      History history,
      Inference inference,
      ModelRules rules,
      BitSet excludedTransactions,
      int closureWords) {
    this.history = history;
    this.rules = rules;
    graph = inference.getGraph();
    versions = inference.getRegisterVersions();
    edges = new DerivedEdges(history, graph);
    EventGraph events = new EventGraph(graph, rules, excludedTransactions);
    int[] eventsByTime = EventOrder.sortByTime(history, events);
    order = new EventOrder(events, eventsByTime);
    int windowWords = Math.max(MINIMUM_WINDOW_WORDS, closureWords / (order.getPositionCount() + 1));
    int roundLimit = Math.max(MINIMUM_ROUND_LIMIT, EDGE_BUDGET / (graph.getEdgeCount() + 1));
    boolean mayForceOrders = rules.includesAntiDependency(EdgeType.RW);
    for (int count = 0; count < roundLimit && mayForceOrders && !order.hasCycle(); count++) {
      KeyTimelines timelines =
          new KeyTimelines(history, versions, rules, excludedTransactions, order);
      if (timelines.isExecution()) {
        break;
      }
      SaturationRound round =
          new SaturationRound(history, versions, rules, order, timelines, edges, windowWords);
      round.addForcedOrders();
      if (round.hasBackwardEdge()) {
        order = new EventOrder(new EventGraph(graph, rules, excludedTransactions), eventsByTime);
      }
      mayForceOrders = round.hasDistantBackwardEdge();
    }
  }

  public boolean hasCycle() {
    return order.hasCycle();
  }

  /** Returns an order of events that agrees with every edge. Requires that there is no cycle. */
  public EventOrder getEventOrder() {
    return order;
  }

  /**
   * Returns a short closed walk that the model forbids. Requires a cycle, and that every cycle has
   * a derived edge.
   */
  public List<Dependency> findWalk() {
    List<Dependency> walk = closeWalk(order.describeCycleEdge(graph));
    // The last anti-dependency of that walk often lies on a shorter one.
    return walk.stream()
        .filter(edge -> edge.derivedIndex() != NONE && edge.type() == EdgeType.RW)
        .reduce((first, second) -> second)
        .map(this::closeWalk)
        .orElse(walk);
  }

  private List<Dependency> closeWalk(Dependency edge) {
    List<Dependency> walk =
        findPath(edge.to(), edge.from(), edge.isVulnerable(), graph.getEdgeCount());
    walk.add(edge);
    return walk;
  }

  /** Returns the order that gives derived edge {@code index}. Its path cites only lower indexes. */
  public ForcedOrder explainOrder(int index) {
    int earlier = edges.getPathStart(index);
    int end = edges.getPathEnd(index);
    int later = history.getVerb(end).isWrite() ? end : versions.getSource(end);
    boolean isObserver = end != later || versions.isBlindDelete(end);
    List<Dependency> path =
        findPath(
            history.getTransaction(earlier),
            history.getTransaction(end),
            isObserver,
            edges.countPrecedingEdges(index));
    return new ForcedOrder(earlier, later, end == later ? NONE : end, path);
  }

  private List<Dependency> findPath(int from, int to, boolean isCommitToSnapshot, int edgeLimit) {
    EventGraph events = order.getGraph();
    return bypassOrderedSegments(
        isCommitToSnapshot
            ? events.findPath(events.getCommit(from), events.getSnapshot(to), edgeLimit)
            : events.findPath(events.getSnapshot(from), events.getCommit(to), edgeLimit));
  }

  /**
   * Replaces each longest segment of several edges by one session or real-time edge, if that
   * exists.
   */
  private List<Dependency> bypassOrderedSegments(List<Dependency> path) {
    if (!rules.includesProcessOrder()) {
      return path;
    }
    List<Dependency> shorter = new ArrayList<>();
    for (int first = 0; first < path.size(); ) {
      int from = path.get(first).from();
      int last = path.size() - 1;
      while (last > first && !isOrdered(from, path.get(last).to())) {
        last--;
      }
      int to = path.get(last).to();
      EdgeType type = history.precedesInSession(from, to) ? EdgeType.PROCESS : EdgeType.REALTIME;
      shorter.add(
          last == first
              ? path.get(first)
              : new Dependency(from, to, type, NONE, NONE, false, NONE));
      first = last + 1;
    }
    return shorter;
  }

  private boolean isOrdered(int from, int to) {
    return history.precedesInSession(from, to)
        || (rules.includesRealTimeOrder() && history.precedesInRealTime(from, to));
  }

  @Override
  public void close() {
    graph.removeDerivedEdges();
  }
}
