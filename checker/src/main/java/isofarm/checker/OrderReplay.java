package isofarm.checker;

import isofarm.checker.graph.EventGraph;
import isofarm.checker.graph.EventOrder;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Executes the writes to some keys in one order of events, and compares the reads. The edges say
 * little about an ambiguous read, so only an order that reproduces it shows that it is valid.
 */
final class OrderReplay {
  private final History history;
  private final BitSet keys;
  private final boolean allowsStaleReads;
  private final Map<Integer, Optional<String>> committedValues = new HashMap<>();
  private final Set<Map.Entry<Integer, Optional<String>>> overwrittenValues = new HashSet<>();
  private final BitSet unexplainedKeys = new BitSet();

  /** The keys of the writers that are between their snapshot and their commit. */
  private final BitSet lockedKeys = new BitSet();

  private OrderReplay(History history, BitSet keys, boolean allowsStaleReads) {
    this.history = history;
    this.keys = keys;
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
    Map<Integer, Optional<String>> ownValues = new HashMap<>();
    for (int access = history.getAccessStart(transaction);
        access < history.getAccessEnd(transaction);
        access++) {
      int key = history.getKey(access);
      if (!keys.get(key)) {
        continue;
      }
      Optional<String> current = ownValues.getOrDefault(key, getCommittedValue(key));
      Optional<String> text = Optional.ofNullable(history.formatValue(access));
      if (history.getVerb(access).isWrite()) {
        ownValues.put(
            key,
            history.getVerb(access) == Verb.APPEND ? text.map(current.orElse("")::concat) : text);
      } else if (comparesReads
          && !text.equals(current)
          && !overwrittenValues.contains(Map.entry(key, text))) {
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

  private Optional<String> getCommittedValue(int key) {
    return committedValues.getOrDefault(key, Optional.empty());
  }

  private void commitValue(int key, Optional<String> value) {
    if (allowsStaleReads) {
      overwrittenValues.add(Map.entry(key, getCommittedValue(key)));
    }
    committedValues.put(key, value);
  }
}
