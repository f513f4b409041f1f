package isofarm.history.jepsen;

import isofarm.history.step.Action;
import isofarm.history.step.Effect;
import isofarm.history.step.Effects;
import isofarm.history.step.Outcome;
import isofarm.history.step.OwnModels;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Selects the operations that have the same meaning in a Jepsen history. A valid history stays
 * valid without some reads, without a whole key, and with a commit's outcome unknown.
 */
final class JepsenSubset {
  private final OwnModels ownModels;
  private final Effects effects;
  private final Map<String, Set<Integer>> writersByKey = new HashMap<>();

  /** The keys with appends that do not form a list. */
  private final Set<String> textKeys = new HashSet<>();

  /** The keys with a writer at a weaker level, or with one of whose writes some may have failed. */
  private final Set<String> unreadableKeys = new HashSet<>();

  private final Set<String> losses = new TreeSet<>();

  JepsenSubset(List<Step> steps, List<Transaction> transactions) {
    effects = new Effects(steps, transactions);
    ownModels = new OwnModels(steps, transactions, effects);
    Set<String> appendedKeys = new HashSet<>();
    for (Transaction transaction : transactions) {
      List<Effect> writes =
          effects.listEffects(transaction).stream()
              .filter(each -> each.request().verb().isWrite())
              .toList();
      boolean hidesReads =
          transaction.outcome() != Outcome.ABORTED
              && (ownModels.findModel(transaction) != null
                  || writes.stream().anyMatch(write -> write.reply() instanceof Reply.Failure));
      for (Effect write : writes) {
        String key = write.request().first();
        writersByKey.computeIfAbsent(key, unused -> new HashSet<>()).add(transaction.id());
        if (hidesReads) {
          unreadableKeys.add(key);
        }
        if (write.request().verb() == Verb.APPEND) {
          appendedKeys.add(key);
        }
        if (!write.request().appendsElement()) {
          textKeys.add(key);
        }
      }
    }
    textKeys.retainAll(appendedKeys);
    var unused =
        recordLoss(
            !effects.listKeysWithOmittedDeletes().isEmpty(),
            "range deletes of a key that are far from its other accesses");
    unused =
        recordLoss(
            steps.stream().anyMatch(step -> step.action() instanceof Action.Quiesce),
            "the quiet periods, which show that a commit is lost");
  }

  /** Returns what the calls so far have omitted. */
  List<String> listLosses() {
    return List.copyOf(losses);
  }

  /** A transaction at a weaker level becomes one whose reads are not checked. */
  Outcome selectOutcome(Transaction transaction) {
    return recordLoss(
            transaction.isCommitted() && ownModels.findModel(transaction) != null,
            "the outcomes and reads of transactions at weaker levels")
        ? Outcome.UNKNOWN
        : transaction.outcome();
  }

  /** Returns the writes and item reads of {@code transaction}. A scan is a read of each row. */
  List<Statement> selectOperations(Transaction transaction) {
    List<Statement> operations = new ArrayList<>();
    for (Effect effect : effects.listEffects(transaction)) {
      Statement statement = effect.source();
      Statement operation =
          new Statement(
              statement.stepIndex(), statement.replyStepIndex(), effect.request(), effect.reply());
      var unused =
          recordLoss(
              statement.request().verb() == Verb.DELETE && Reply.isRowCount(statement.reply()),
              "the row counts of deletes");
      if (!recordLoss(
          operation.request().verb() == Verb.SCAN,
          "the keys that scans and deletes did not find")) {
        operations.add(operation);
      } else if (operation.reply() instanceof Reply.Rows rows) {
        List<String> cells = rows.keysAndValues();
        for (int index = 0; index + 1 < cells.size(); index += 2) {
          operations.add(
              new Statement(
                  operation.stepIndex(),
                  operation.replyStepIndex(),
                  new Request(Verb.GET, cells.get(index), ""),
                  new Reply.Value(cells.get(index + 1))));
        }
      }
    }
    return operations.stream().filter(operation -> !isOmitted(operation, operations)).toList();
  }

  private boolean isOmitted(Statement operation, List<Statement> operations) {
    Request request = operation.request();
    return recordLoss(
            textKeys.contains(request.first()), "the keys with appends that do not form a list")
        || recordLoss(
            request.verb().isRead() && unreadableKeys.contains(request.first()),
            "the reads of keys with a failed write or a writer at a weaker level")
        || recordLoss(
            request.verb() == Verb.GETFORUPDATE
                && operation.reply().equals(Reply.NIL)
                && mayObserveWriter(operations, request.first()),
            "some locking reads that found no row");
  }

  /**
   * The atomic models allow a locking read, but no other, to lack the row of an observed writer.
   */
  private boolean mayObserveWriter(List<Statement> operations, String key) {
    Set<Integer> writers = writersByKey.getOrDefault(key, Set.of());
    return operations.stream()
        .anyMatch(
            read ->
                read.reply() instanceof Reply.Value
                    && !Collections.disjoint(
                        writers, writersByKey.getOrDefault(read.request().first(), Set.of())));
  }

  private boolean recordLoss(boolean isLost, String description) {
    if (isLost) {
      losses.add(description);
    }
    return isLost;
  }
}
