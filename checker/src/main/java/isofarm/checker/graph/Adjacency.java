package isofarm.checker.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The successors or predecessors of each ordered event, as mutable lists. A search visits few
 * events, so a list is copied from compressed sparse rows only at its first use.
 */
final class Adjacency {
  private final int[] starts;
  private final int[] neighbors;
  private final @Nullable IntArrayList[] lists;

  /** The events from the graph's count up to {@code eventCount} start without neighbors. */
  Adjacency(EventOrder order, int eventCount, boolean isForward) {
    EventGraph graph = order.getGraph();
    starts = new int[eventCount + 1];
    neighbors = new int[graph.getArcCount()];
    lists = new IntArrayList[eventCount];
    visitArcs(order, isForward, (event, neighbor) -> starts[event + 1]++);
    for (int event = 0; event < eventCount; event++) {
      starts[event + 1] += starts[event];
    }
    int[] ends = Arrays.copyOf(starts, eventCount);
    visitArcs(order, isForward, (event, neighbor) -> neighbors[ends[event]++] = neighbor);
  }

  private interface ArcVisitor {
    void visitArc(int event, int neighbor);
  }

  private static void visitArcs(EventOrder order, boolean isForward, ArcVisitor visitor) {
    EventGraph graph = order.getGraph();
    for (int position = 0; position < order.getPositionCount(); position++) {
      int source = order.getEvent(position);
      for (int arc = graph.getFirstArc(source); arc < graph.getFirstArc(source + 1); arc++) {
        int target = graph.getTarget(arc);
        visitor.visitArc(isForward ? source : target, isForward ? target : source);
      }
    }
  }

  IntArrayList getNeighbors(int event) {
    IntArrayList list = lists[event];
    if (list == null) {
      list = new IntArrayList(neighbors, starts[event], starts[event + 1] - starts[event]);
      lists[event] = list;
    }
    return list;
  }
}
