package isofarm.checker;

import isofarm.checker.exact.StateHashes;
import isofarm.checker.graph.EventGraph;
import isofarm.checker.graph.EventOrder;
import isofarm.config.ConsistencyModel;
import isofarm.history.table.History;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Executes the writes to some keys in one order of events, and compares the reads. The edges say
 * little about an ambiguous read, so only an order that reproduces it shows that it is valid.
 */
final class OrderReplay {
  private final History history;
  private final BitSet keys;
  private final boolean allowsStaleReads;
  private final StateHashes states;
  private final Map<Integer, Long> committedValues = new HashMap<>();
  private final Set<Map.Entry<Integer, Long>> overwrittenValues = new HashSet<>();
  private final BitSet unexplainedKeys = new BitSet();

  /** The keys of the writers that are between their snapshot and their commit. */
  private final BitSet lockedKeys = new BitSet();

  private OrderReplay(History history, BitSet keys, boolean allowsStaleReads) {
    this.history = history;
    this.keys = keys;
    states = new StateHashes(history);
    this.allowsStaleReads = allowsStaleReads;
  }

  /** Returns the members of {@code keys} with a read that {@code order} does not reproduce. */
  static BitSet findUnexplainedKeys(
      History history, BitSet keys, ConsistencyModel model, EventOrder order) {
    OrderReplay replay = new OrderReplay(history, keys, model == ConsistencyModel.READ_COMMITTED);
    EventGraph graph = order.getGraph();
    for (int position = 0; position < order.getPositionCount(); position++) {
      int event = order.getEvent(position);
      int vertex = graph.getVertex(event);
      if (vertex < history.getTransactionCount()) {
        replay.runTransaction(
            vertex, event == graph.getSnapshot(vertex), event == graph.getCommit(vertex));
      }
    }
    return replay.unexplainedKeys;
  }

  private void runTransaction(int transaction, boolean comparesReads, boolean commitsWrites) {
    Map<Integer, Long> ownValues = new HashMap<>();
    for (int access = history.getAccessStart(transaction);
        access < history.getAccessEnd(transaction);
        access++) {
      int key = history.getKey(access);
      if (!keys.get(key)) {
        continue;
      }
      long current = ownValues.getOrDefault(key, getCommittedValue(key));
      if (comparesReads
          && history.isRowDelete(access)
          && current == StateHashes.ABSENT
          && !allowsStaleReads) {
        unexplainedKeys.set(key);
      }
      if (history.getVerb(access).isWrite()) {
        ownValues.put(key, states.applyWrite(current, access));
      } else if (comparesReads
          && states.hashResult(access) != current
          && !overwrittenValues.contains(Map.entry(key, states.hashResult(access)))) {
        unexplainedKeys.set(key);
      }
    }
    for (int key : ownValues.keySet()) {
      if (comparesReads && lockedKeys.get(key)) {
        unexplainedKeys.set(key);
      }
      lockedKeys.set(key, !commitsWrites);
    }
    if (commitsWrites) {
      ownValues.forEach(this::commitValue);
    }
  }

  private long getCommittedValue(int key) {
    return committedValues.getOrDefault(key, StateHashes.ABSENT);
  }

  private void commitValue(int key, long value) {
    if (allowsStaleReads) {
      overwrittenValues.add(Map.entry(key, getCommittedValue(key)));
    }
    committedValues.put(key, value);
  }
}
