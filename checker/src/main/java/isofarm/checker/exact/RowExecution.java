package isofarm.checker.exact;

import static isofarm.history.table.History.NONE;

import isofarm.checker.exact.GuessedExecution.ExternalRead;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.MixingRule;
import isofarm.config.ConsistencyModel;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Tests the order of the commits' replies against snapshot isolation on rows: a key that is absent
 * at the snapshot and at the commit has no write conflict. A failure proves nothing.
 */
public final class RowExecution {
  private final History history;
  private final ModelRules rules;
  private final GuessedExecution execution;

  /** {@code model} must be one of the snapshot models. */
  public RowExecution(History history, ConsistencyModel model, MixingRule mixingRule) {
    this.history = history;
    rules = ModelRules.forModel(model);
    execution = new GuessedExecution(history, model, mixingRule, new BitSet());
  }

  /**
   * Returns whether each transaction has a snapshot, if those of {@code observedTransactions}
   * committed too. Call it once. The reads of a weaker level are not tested.
   */
  public boolean explainsHistory(BitSet observedTransactions) {
    int[] order =
        IntStream.range(0, history.getTransactionCount())
            .filter(each -> history.isCommitted(each) || observedTransactions.get(each))
            .toArray();
    IntArrays.stableSort(
        order,
        (first, second) ->
            Integer.compare(history.getEndPosition(first), history.getEndPosition(second)));
    Int2IntOpenHashMap oldestSnapshotsBySession = new Int2IntOpenHashMap();
    for (int position = 0; position < order.length; position++) {
      int transaction = order[position];
      int snapshot = runTransaction(transaction, position);
      if (snapshot == NONE) {
        return false;
      } else if (history.isOrdered(transaction)) {
        int oldest = oldestSnapshotsBySession.put(history.getSession(transaction), position + 1);
        if ((rules.includesProcessOrder() && snapshot < oldest)
            || (rules.includesRealTimeOrder()
                && history.getEndPosition(order[snapshot])
                    < history.getStartPosition(transaction))) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Installs the writes of {@code transaction}, and returns its latest snapshot or {@code NONE}.
   */
  private int runTransaction(int transaction, int position) {
    Map<Integer, IntArrayList> writesByKey = new HashMap<>();
    List<ExternalRead> reads = execution.collectReads(transaction, writesByKey);
    int snapshot =
        execution.getLevel(transaction).implies(ConsistencyModel.SNAPSHOT_ISOLATION)
            ? findSnapshot(reads, List.copyOf(writesByKey.values()), position)
            : position;
    if (snapshot != NONE) {
      for (IntArrayList writes : writesByKey.values()) {
        VersionChain chain = execution.getChain(writes.topInt());
        long state = computeNextState(writes);
        if (!chain.staysAbsent(snapshot, state)) {
          chain.addVersion(position, state, writes.topInt());
        }
      }
    }
    return snapshot;
  }

  /** Adds to {@code reads} that each key with a concurrent version is absent at the snapshot. */
  private int findSnapshot(List<ExternalRead> reads, List<IntArrayList> keyWrites, int position) {
    int snapshot = execution.findSnapshot(reads, position);
    for (int previous = NONE; snapshot != previous && snapshot != NONE; ) {
      for (IntArrayList writes : keyWrites) {
        VersionChain chain = execution.getChain(writes.topInt());
        if (chain.positions.topInt() < snapshot) {
          continue;
        } else if (chain.states.topLong() != StateHashes.ABSENT
            && computeNextState(writes) != StateHashes.ABSENT) {
          return NONE;
        }
        reads.add(new ExternalRead(writes.topInt(), state -> state == StateHashes.ABSENT));
      }
      previous = snapshot;
      snapshot = execution.findSnapshot(reads, previous);
    }
    return snapshot;
  }

  private long computeNextState(IntArrayList writes) {
    return execution.applyWrites(
        execution.getChain(writes.topInt()).states.topLong(), writes, writes.size());
  }
}
