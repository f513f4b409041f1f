package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.ModelRules;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Objects;

/**
 * Finds the deletes that may have done nothing although their transaction had read the row. Below
 * repeatable read and snapshot isolation, another transaction can remove the row in between.
 */
public final class DeleteEffects {
  private static final int SEVERAL_DELETERS = -2;

  private DeleteEffects() {}

  /** Returns every write to a key by a transaction whose last write to it is such a delete. */
  public static BitSet findUncertainWrites(
      History history, KeyAccesses keys, ConsistencyModel model) {
    BitSet writes = new BitSet();
    for (int key = 0; key < history.getSymbols().getKeyCount(); key++) {
      if (findDeleter(history, keys, key) != SEVERAL_DELETERS) {
        continue;
      }
      IntArrayList ownWrites = new IntArrayList();
      for (int rank = keys.getStart(key); rank < keys.getEnd(key); rank++) {
        int access = keys.getAccess(rank);
        if (history.getVerb(access).isWrite()) {
          ownWrites.add(access);
        }
        if (rank + 1 == keys.getEnd(key)
            || history.getTransaction(keys.getAccess(rank + 1)) != history.getTransaction(access)) {
          if (isUncertain(history, ownWrites, model)) {
            ownWrites.intStream().forEach(writes::set);
          }
          ownWrites.clear();
        }
      }
    }
    return writes;
  }

  private static int findDeleter(History history, KeyAccesses keys, int key) {
    int deleter = NONE;
    for (int rank = keys.getStart(key); rank < keys.getEnd(key); rank++) {
      int access = keys.getAccess(rank);
      int transaction = history.getTransaction(access);
      if (history.getVerb(access) == Verb.DELETE
          && history.getOutcome(transaction) != Outcome.ABORTED) {
        deleter = deleter == NONE || deleter == transaction ? transaction : SEVERAL_DELETERS;
      }
    }
    return deleter;
  }

  private static boolean isUncertain(
      History history, IntArrayList ownWrites, ConsistencyModel model) {
    if (ownWrites.isEmpty()
        || history.getValue(ownWrites.topInt()) != NONE
        || history.isRowDelete(ownWrites.getInt(0))) {
      return false;
    }
    ConsistencyModel level =
        Objects.requireNonNullElse(
            history.getOwnModel(history.getTransaction(ownWrites.topInt())), model);
    return ModelRules.forModel(level).rwMask() == 0;
  }
}
