package isofarm.history.step;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lowers the statements of a history, whose replies are known, to their {@link Effect}s. A
 * statement keeps only what every correct engine promises for it (journal/key-value-operations.md).
 */
public final class Effects {
  private final List<Step> steps;
  private final List<Transaction> transactions;
  private @Nullable RangeDeletes rangeDeletes;

  public Effects(List<Step> steps, List<Transaction> transactions) {
    this.steps = steps;
    this.transactions = transactions;
  }

  /** Returns the effects of {@code transaction} in order, without those that it rolled back. */
  public List<Effect> listEffects(Transaction transaction) {
    List<Statement> operations = transaction.operations();
    List<Effect> effects = new ArrayList<>(operations.size());
    boolean hasSavepoint = false;
    for (int index = 0; index < operations.size(); index++) {
      Statement statement = operations.get(index);
      if (statement.request().verb().namesSavepoint()) {
        hasSavepoint = true;
      } else {
        addEffects(index, statement, effects);
      }
    }
    if (hasSavepoint) {
      BitSet undoneIndexes = findUndoneOperations(transaction);
      if (undoneIndexes == null) {
        return listPossibleWrites(operations);
      }
      // The reads go too, because an engine may release their locks.
      effects.removeIf(effect -> undoneIndexes.get(effect.operation()));
    }
    return effects;
  }

  /** Returns the operations that ROLLBACKTO undid, or null if a savepoint statement failed. */
  public static @Nullable BitSet findUndoneOperations(Transaction transaction) {
    BitSet undoneIndexes = new BitSet();
    SavepointStack savepoints = new SavepointStack();
    for (int index = 0; index < transaction.operations().size(); index++) {
      Statement statement = transaction.operations().get(index);
      Request request = statement.request();
      if (request.verb() == Verb.SAVEPOINT) {
        savepoints.addSavepoint(request.first(), index);
      }
      if (request.verb().namesSavepoint()) {
        int savepointIndex = savepoints.rollBackTo(request.first());
        if (savepointIndex == SavepointStack.NOT_FOUND
            || statement.reply() instanceof Reply.Failure) {
          return null;
        }
        undoneIndexes.set(savepointIndex, index);
      }
    }
    return undoneIndexes;
  }

  /** Returns the effects that operation {@code index} had until any rollback. */
  public List<Effect> lowerStatement(int index, Statement statement) {
    List<Effect> effects = new ArrayList<>();
    addEffects(index, statement, effects);
    return effects;
  }

  /** After a failed savepoint statement, any of the writes may have been undone. */
  private List<Effect> listPossibleWrites(List<Statement> operations) {
    List<Effect> effects = new ArrayList<>();
    for (int index = 0; index < operations.size(); index++) {
      Statement statement = operations.get(index);
      if (statement.request().verb().isWrite()) {
        addEffects(
            index,
            new Statement(
                statement.stepIndex(),
                statement.replyStepIndex(),
                statement.request(),
                Reply.CLOSED),
            effects);
      }
    }
    return effects;
  }

  private void addEffects(int index, Statement statement, List<Effect> effects) {
    Request request = statement.request();
    Reply reply = statement.reply();
    String key = request.first();
    if (statement.isUnchangedWrite()) {
      // It created no version, and read the state that it requested; a DELETE through a predicate.
      effects.add(
          request.verb() == Verb.PUT
              ? createRead(index, statement, request.second())
              : new Effect(
                  index,
                  statement,
                  new Request(Verb.SCAN, key, key + '\0'),
                  new Reply.Rows(List.of())));
    } else if (request.verb() == Verb.PUTIF) {
      // A mismatch does not tell which version it saw, and an engine need not lock or track it.
      if (reply.equals(Reply.MATCHED)) {
        effects.add(createRead(index, statement, request.condition()));
      }
      if (!reply.equals(Reply.MISMATCHED)) {
        effects.add(
            new Effect(
                index,
                statement,
                new Request(Verb.PUT, key, request.second()),
                reply.equals(Reply.MATCHED) ? Reply.OK : Reply.CLOSED));
      }
    } else if (request.verb() == Verb.DELETERANGE) {
      // Without a row count, each of these deletes may have found no row.
      Reply deleteReply = reply instanceof Reply.Failure ? reply : Reply.OK;
      for (String deletedKey : listDeletedKeys(statement)) {
        effects.add(
            new Effect(index, statement, new Request(Verb.DELETE, deletedKey, ""), deleteReply));
      }
    } else {
      effects.add(
          new Effect(
              index,
              statement,
              request.condition().isEmpty() ? request : findScannedRange(request, reply),
              reply));
    }
  }

  private static Effect createRead(int index, Statement statement, String value) {
    return new Effect(
        index,
        statement,
        new Request(Verb.GET, statement.request().first(), ""),
        new Reply.Value(value));
  }

  /**
   * Returns a plain scan of the range that {@code scan} read: up to its last row, if it reached its
   * limit.
   */
  private static Request findScannedRange(Request scan, Reply reply) {
    ScanOptions options = scan.getScanOptions();
    String lastKey = findLimitKey(scan, reply);
    if (lastKey == null) {
      return scan.withScanOptions(ScanOptions.NONE);
    }
    return options.isReverse()
        ? new Request(Verb.SCAN, lastKey, scan.second())
        : new Request(Verb.SCAN, scan.first(), lastKey + '\0');
  }

  /** Returns the key at which the limit ended {@code scan}, or null if it read its whole range. */
  public static @Nullable String findLimitKey(Request scan, Reply reply) {
    ScanOptions options = scan.getScanOptions();
    if (!options.hasLimit()
        || !(reply instanceof Reply.Rows rows)
        || rows.keysAndValues().size() / 2 < options.limit()) {
      return null;
    }
    String lastKey = rows.keysAndValues().get(rows.keysAndValues().size() - 2);
    return scan.coversKey(lastKey) ? lastKey : null;
  }

  /** Returns the keys of which {@code rangeDelete} counts as a delete. */
  List<String> listDeletedKeys(Statement rangeDelete) {
    if (rangeDeletes == null) {
      rangeDeletes = new RangeDeletes(steps, transactions);
    }
    return rangeDeletes.listKeys(rangeDelete);
  }

  /** Returns the keys of which the effects so far lack a range delete; see {@link RangeDeletes}. */
  public List<String> listKeysWithOmittedDeletes() {
    return rangeDeletes == null ? List.of() : rangeDeletes.listOmittedKeys();
  }
}
