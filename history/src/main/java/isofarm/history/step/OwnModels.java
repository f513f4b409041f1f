package isofarm.history.step;

import isofarm.config.ConsistencyModel;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that have weaker promises than the checked model's: those that declare a weaker
 * level, and those that write a key whose row was inserted and deleted during their lifetime.
 *
 * <p>Snapshot isolation in SQL detects write conflicts between versions of one row. The latter kind
 * never saw the row and inserts another, so it commits although it has concurrent writers of its
 * key (journal/sql-row-counts.md).
 */
public final class OwnModels {
  /** Bounds on the steps at which a key's rows were inserted; unknown outcomes raise them. */
  private static final class Row {
    boolean isCertainlyPresent;
    int insertIndex = -1;
    int deletedRowInsertIndex = -1;
    boolean hasWeakerWriter;
  }

  private final List<Step> steps;
  private final IntSet reinserterIds = new IntOpenHashSet();

  /** Those whose key also has a writer that declares a weaker level. */
  private final IntSet mixedReinserterIds = new IntOpenHashSet();

  private final Set<String> reinsertedKeys = new HashSet<>();

  public OwnModels(List<Step> steps, List<Transaction> transactions) {
    this(steps, transactions, new Effects(steps, transactions));
  }

  /** Shares {@code effects}, which must be those of {@code transactions}, and its index of keys. */
  public OwnModels(List<Step> steps, List<Transaction> transactions, Effects effects) {
    this.steps = steps;
    Map<String, Row> rows = new HashMap<>();
    for (Transaction transaction : transactions) {
      for (Statement operation : transaction.operations()) {
        if (operation.request().verb() == Verb.DELETE
            && operation.reply().equals(Reply.ROW_DELETED)) {
          rows.put(operation.request().first(), new Row());
        } else if (operation.request().verb() == Verb.DELETERANGE) {
          // It has no row count, so it may have removed rows as SQL does.
          effects.listDeletedKeys(operation).forEach(key -> rows.put(key, new Row()));
        }
      }
    }
    if (!rows.isEmpty()) {
      transactions.stream()
          .filter(transaction -> transaction.outcome() != Outcome.ABORTED)
          .sorted(Comparator.comparingInt(Transaction::endIndex))
          .forEachOrdered(
              transaction -> applyWrites(transaction, effects.listEffects(transaction), rows));
    }
  }

  private void applyWrites(Transaction transaction, List<Effect> effects, Map<String, Row> rows) {
    // The transaction's own deletes do not count, so its inserts are judged before any is applied.
    for (Effect operation : effects) {
      Request request = operation.request();
      Row row = request.verb().carriesValue() ? rows.get(request.first()) : null;
      if (row != null && !row.isCertainlyPresent && row.deletedRowInsertIndex >= transaction.id()) {
        reinserterIds.add(transaction.id());
        reinsertedKeys.add(request.first());
        if (row.hasWeakerWriter) {
          mixedReinserterIds.add(transaction.id());
        }
      }
    }
    for (Effect operation : effects) {
      Verb verb = operation.request().verb();
      Row row = verb.isWrite() ? rows.get(operation.request().first()) : null;
      if (row == null) {
        continue;
      }
      row.hasWeakerWriter |= findDeclaredModel(transaction) != null;
      if (verb == Verb.DELETE) {
        row.isCertainlyPresent = false;
        row.deletedRowInsertIndex = row.insertIndex;
      } else if (!row.isCertainlyPresent) {
        row.isCertainlyPresent = transaction.isCommitted();
        row.insertIndex = transaction.endIndex();
      }
    }
  }

  /** Returns the model of {@code transaction}, or null if the checked model applies. */
  public @Nullable ConsistencyModel findModel(Transaction transaction) {
    return reinsertsKey(transaction)
        ? ConsistencyModel.READ_COMMITTED
        : findDeclaredModel(transaction);
  }

  /**
   * Like {@link #findModel}, in a check of a serializable model. That does not rest on write
   * conflicts, so only a weaker writer of the key excuses a reinsertion.
   */
  public @Nullable ConsistencyModel findModelUnderSerializable(Transaction transaction) {
    return mixedReinserterIds.contains(transaction.id()) || findDeclaredModel(transaction) != null
        ? findModel(transaction)
        : null;
  }

  private @Nullable ConsistencyModel findDeclaredModel(Transaction transaction) {
    return TransactionMode.findOwnModel(steps.get(transaction.id()));
  }

  public boolean reinsertsKey(Transaction transaction) {
    return reinserterIds.contains(transaction.id());
  }

  /** Returns the keys that a transaction inserts after a concurrent insert and delete. */
  public Set<String> getReinsertedKeys() {
    return reinsertedKeys;
  }
}
