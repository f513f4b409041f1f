package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.DependencyGraph;
import isofarm.history.proof.EdgeType;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Adds session order and real-time order between committed transactions. */
public final class OrderInference {
  private static final long END_EVENT_BIT = 1L << Integer.SIZE;

  private OrderInference() {}

  public static void addProcessEdges(History history, DependencyGraph graph) {
    Int2IntOpenHashMap lastOfSession = new Int2IntOpenHashMap();
    lastOfSession.defaultReturnValue(NONE);
    for (int transaction = 0; transaction < history.getTransactionCount(); transaction++) {
      if (history.isOrdered(transaction) && history.getSession(transaction) != NONE) {
        int previous = lastOfSession.put(history.getSession(transaction), transaction);
        if (previous != NONE) {
          graph.addEdge(previous, transaction, EdgeType.PROCESS, NONE, NONE);
        }
      }
    }
  }

  /** Encodes the order as a chain of relays, one per instant between an end and a start. */
  public static void addRealTimeEdges(History history, DependencyGraph graph) {
    LongArrayList events = new LongArrayList();
    for (int transaction = 0; transaction < history.getTransactionCount(); transaction++) {
      if (history.isOrdered(transaction)) {
        events.add((long) history.getStartPosition(transaction) << 33 | transaction);
        events.add((long) history.getEndPosition(transaction) << 33 | END_EVENT_BIT | transaction);
      }
    }
    Arrays.sort(events.elements(), 0, events.size());
    IntArrayList ended = new IntArrayList();
    int relay = NONE;
    for (int index = 0; index < events.size(); index++) {
      int transaction = (int) events.getLong(index);
      if ((events.getLong(index) & END_EVENT_BIT) != 0) {
        ended.add(transaction);
        continue;
      }
      if (!ended.isEmpty()) {
        int nextRelay = graph.addRelay();
        if (relay != NONE) {
          graph.addRelayEdge(relay, nextRelay, NONE);
        }
        relay = nextRelay;
        while (!ended.isEmpty()) {
          graph.addEdge(ended.popInt(), relay, EdgeType.REALTIME, NONE, NONE);
        }
      }
      if (relay != NONE) {
        graph.addRelayEdge(relay, transaction, NONE);
      }
    }
  }
}
