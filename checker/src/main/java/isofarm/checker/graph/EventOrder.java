package isofarm.checker.graph;

import static isofarm.history.table.History.NONE;

import isofarm.history.table.History;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A topological order of an {@link EventGraph}. Events keep the order of their recorded times where
 * no edge contradicts it, so the order is usually close to the one that the database used.
 */
public final class EventOrder {
  private static final int UNVISITED = -1;
  private static final int OPEN = -2;

  private final EventGraph graph;
  private final int[] positions;
  private final int[] events;
  private int firstPosition;
  private int cycleEvent = NONE;
  private int cycleEdge = NONE;

  /** Sorts by a depth-first search from each of {@code eventsByTime}, starting with the last. */
  public EventOrder(EventGraph graph, int[] eventsByTime) {
    this.graph = graph;
    firstPosition = graph.getEventCount();
    events = new int[firstPosition];
    positions = new int[firstPosition];
    Arrays.fill(positions, UNVISITED);
    int[] nextArcs = new int[events.length];
    for (int index = eventsByTime.length - 1; index >= 0 && !hasCycle(); index--) {
      if (positions[eventsByTime[index]] == UNVISITED) {
        visitEvents(eventsByTime[index], nextArcs);
      }
    }
  }

  /**
   * Returns the events of the committed transactions by the time of their first request or final
   * reply.
   */
  public static int[] sortByTime(History history, EventGraph graph) {
    LongArrayList entries = new LongArrayList();
    for (int transaction = 0; transaction < history.getTransactionCount(); transaction++) {
      if (!history.isCommitted(transaction)) {
        continue;
      }
      long start = history.getStartPosition(transaction);
      long end = history.getEndPosition(transaction);
      if (graph.getSnapshot(transaction) != graph.getCommit(transaction)) {
        entries.add((start == NONE ? end : start) << Integer.SIZE | graph.getSnapshot(transaction));
      }
      entries.add(end << Integer.SIZE | graph.getCommit(transaction));
    }
    Arrays.sort(entries.elements(), 0, entries.size());
    int[] events = new int[entries.size()];
    for (int index = 0; index < events.length; index++) {
      events[index] = (int) entries.getLong(index);
    }
    return events;
  }

  /** The path of open events occupies the start of {@code events}, which is filled from its end. */
  private void visitEvents(int root, int[] nextArcs) {
    int depth = 0;
    openEvent(root, depth, nextArcs);
    while (depth >= 0) {
      int event = events[depth];
      if (nextArcs[depth] == graph.getFirstArc(event + 1)) {
        positions[event] = --firstPosition;
        events[firstPosition] = event;
        depth--;
        continue;
      }
      int target = graph.getTarget(nextArcs[depth]++);
      if (positions[target] == UNVISITED) {
        openEvent(target, ++depth, nextArcs);
      } else if (positions[target] == OPEN) {
        recordCycle(target, depth, nextArcs);
        return;
      }
    }
  }

  private void openEvent(int event, int depth, int[] nextArcs) {
    positions[event] = OPEN;
    events[depth] = event;
    nextArcs[depth] = graph.getFirstArc(event);
  }

  private void recordCycle(int firstEvent, int lastDepth, int[] nextArcs) {
    int depth = lastDepth;
    do {
      int edge = graph.getEdge(nextArcs[depth] - 1);
      if (edge > cycleEdge) {
        cycleEdge = edge;
        cycleEvent = events[depth];
      }
    } while (events[depth--] != firstEvent);
  }

  /** Returns whether sorting failed, in which case positions are undefined. */
  public boolean hasCycle() {
    return cycleEdge != NONE;
  }

  /** Returns the most recently added edge of one cycle. It must not lead to a relay. */
  public Dependency describeCycleEdge(DependencyGraph dependencies) {
    return dependencies.describePath(graph.getVertex(cycleEvent), cycleEdge, cycleEdge);
  }

  public EventGraph getGraph() {
    return graph;
  }

  /** Events that no committed transaction reaches have no position. */
  public int getPositionCount() {
    return events.length - firstPosition;
  }

  public int getPosition(int event) {
    return positions[event] - firstPosition;
  }

  public int getEvent(int position) {
    return events[firstPosition + position];
  }
}
