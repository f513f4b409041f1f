package isofarm.checker.verifier;

import isofarm.checker.verifier.RecordedHistory.Scan;
import isofarm.checker.verifier.RecordedHistory.Summary;
import isofarm.history.proof.Observation;
import isofarm.history.step.FaultLog;
import isofarm.history.step.OwnModels;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Answers the verifier's questions from requests and replies. */
final class RecordedSteps implements RecordedHistory {
  private final List<Step> steps;
  private final OwnModels ownModels;
  private final Transactions transactions;

  /** The transactions that write each key, ascending. */
  private final Map<String, List<Transaction>> writersOfKey = new HashMap<>();

  RecordedSteps(List<Step> steps) {
    this.steps = steps;
    transactions = Transactions.splitSteps(steps);
    ownModels = new OwnModels(steps, transactions.listTransactions());
    for (Transaction transaction : transactions.listTransactions()) {
      for (Statement operation : transaction.operations()) {
        if (operation.request().verb().isWrite()) {
          List<Transaction> writers =
              writersOfKey.computeIfAbsent(operation.request().first(), key -> new ArrayList<>());
          if (writers.isEmpty() || writers.get(writers.size() - 1).id() != transaction.id()) {
            writers.add(transaction);
          }
        }
      }
    }
  }

  @Override
  public FaultLog getFaults() {
    return transactions.getFaults();
  }

  @Override
  public @Nullable Summary findTransaction(long id) {
    Transaction found = transactions.findTransaction(id);
    if (found == null) {
      return null;
    }
    boolean hasFailedWrite =
        found.operations().stream()
            .anyMatch(
                operation ->
                    operation.request().verb().isWrite()
                        && operation.reply() instanceof Reply.Failure);
    return new Summary(
        found.session(),
        found.id(),
        found.endIndex(),
        found.outcome(),
        hasFailedWrite,
        ownModels.findModel(found));
  }

  @Override
  public List<Observation> listAccesses(long id, String key) {
    List<Observation> accesses = new ArrayList<>();
    addAccesses(transactions.getTransaction(id), key, true, accesses);
    return accesses;
  }

  @Override
  public List<Observation> listWrites(String key) {
    List<Observation> writes = new ArrayList<>();
    for (Transaction transaction : writersOfKey.getOrDefault(key, List.of())) {
      addAccesses(transaction, key, false, writes);
    }
    return writes;
  }

  private static void addAccesses(
      Transaction transaction, String key, boolean includesReads, List<Observation> accesses) {
    for (int index = 0; index < transaction.operations().size(); index++) {
      Statement operation = transaction.operations().get(index).toEffect();
      Verb verb = operation.request().verb();
      if ((includesReads || verb.isWrite()) && coversKey(operation, key)) {
        accesses.add(
            new Observation(transaction.id(), index, verb, key, findValue(operation, key)));
      }
    }
  }

  private static boolean coversKey(Statement operation, String key) {
    Request request = operation.request();
    return request.coversKey(key)
        || (request.verb() == Verb.SCAN && findValue(operation, key) != null);
  }

  private static @Nullable String findValue(Statement operation, String key) {
    Verb verb = operation.request().verb();
    if (verb.isWrite()) {
      return verb == Verb.DELETE ? null : operation.request().second();
    } else if (operation.reply() instanceof Reply.Rows rows) {
      for (int index = 0; index + 1 < rows.keysAndValues().size(); index += 2) {
        if (rows.keysAndValues().get(index).equals(key)) {
          return rows.keysAndValues().get(index + 1);
        }
      }
    }
    return operation.reply() instanceof Reply.Value value ? value.text() : null;
  }

  @Override
  public Optional<Scan> findScan(long id, int operation) {
    List<Statement> operations = transactions.getTransaction(id).operations();
    if (operation < 0
        || operation >= operations.size()
        || !(operations.get(operation).reply() instanceof Reply.Rows reply)) {
      return Optional.empty();
    }
    Request request = operations.get(operation).request();
    List<String> cells = reply.keysAndValues();
    List<Observation> rows = new ArrayList<>();
    for (int index = 0; index + 1 < cells.size(); index += 2) {
      rows.add(
          new Observation(id, operation, request.verb(), cells.get(index), cells.get(index + 1)));
    }
    return Optional.of(new Scan(request, rows));
  }

  @Override
  public boolean isUnchangedWrite(long id, int operation) {
    return transactions.getTransaction(id).operations().get(operation).isUnchangedWrite();
  }

  @Override
  public boolean isRowDelete(Observation write) {
    return write.verb() == Verb.DELETE
        && transactions.getStatement(write).reply().equals(Reply.ROW_DELETED);
  }

  @Override
  public boolean isAtRepeatableRead(long id) {
    return TransactionMode.requestsRepeatableRead(steps.get((int) id));
  }

  @Override
  public List<String> listWrittenKeys(long id) {
    return transactions.getTransaction(id).operations().stream()
        .map(operation -> operation.toEffect().request())
        .filter(request -> request.verb().isWrite())
        .map(Request::first)
        .distinct()
        .toList();
  }
}
