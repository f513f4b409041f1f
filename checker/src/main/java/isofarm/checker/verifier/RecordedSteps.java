package isofarm.checker.verifier;

import isofarm.checker.verifier.RecordedHistory.Scan;
import isofarm.checker.verifier.RecordedHistory.Summary;
import isofarm.config.ConsistencyModel;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the verifier's questions from requests and replies. */
final class RecordedSteps implements RecordedHistory {
  private final List<Step> steps;
  private final OwnModels ownModels;
  private final Transactions transactions;

  /** The transactions with a request to write each key, ascending, apart from range deletes. */
  private final Map<String, List<Transaction>> writersOfKey = new HashMap<>();

  private final Set<String> valueKeys = new HashSet<>();
  private final List<RangeDelete> rangeDeletes = new ArrayList<>();
  private final Map<Long, RecordedTransaction> recordedById = new HashMap<>();

  private record RangeDelete(Transaction transaction, Request request) {}

  RecordedSteps(List<Step> steps) {
    this.steps = steps;
    transactions = Transactions.splitSteps(steps);
    ownModels = new OwnModels(steps, transactions.listTransactions());
    for (Transaction transaction : transactions.listTransactions()) {
      for (Statement operation : transaction.operations()) {
        if (operation.request().verb() == Verb.DELETERANGE) {
          rangeDeletes.add(new RangeDelete(transaction, operation.request()));
        } else if (operation.request().verb().isWrite()) {
          if (operation.request().verb().carriesValue()) {
            valueKeys.add(operation.request().first());
          }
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
    return new Summary(
        found.session(),
        found.id(),
        found.endIndex(),
        found.outcome(),
        getRecorded(id).hasFailedWrite(),
        ownModels.findModel(found));
  }

  @Override
  public List<Observation> listAccesses(long id, String key) {
    return getRecorded(id).listAccesses(key);
  }

  @Override
  public List<Statement> listStatements(long id) {
    return transactions.getTransaction(id).operations();
  }

  @Override
  public @Nullable ConsistencyModel findModelUnderSerializable(long id) {
    return ownModels.findModelUnderSerializable(transactions.getTransaction(id));
  }

  private RecordedTransaction getRecorded(long id) {
    return recordedById.computeIfAbsent(
        id, unused -> new RecordedTransaction(id, listStatements(id)));
  }

  @Override
  public List<Observation> listWrites(String key) {
    // A range delete does nothing to a key that never has a row.
    return Stream.concat(
            writersOfKey.getOrDefault(key, List.of()).stream(),
            rangeDeletes.stream()
                .filter(each -> each.request.coversKey(key) && valueKeys.contains(key))
                .map(RangeDelete::transaction))
        .map(Transaction::id)
        .distinct()
        .sorted()
        .flatMap(id -> listAccesses(id, key).stream())
        .filter(access -> access.verb().isWrite())
        .toList();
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
    Statement statement = transactions.getStatement(write);
    return statement.request().verb() == Verb.DELETE && statement.reply().equals(Reply.ROW_DELETED);
  }

  @Override
  public boolean isAtRepeatableRead(long id) {
    return TransactionMode.requestsRepeatableRead(steps.get((int) id));
  }

  @Override
  public List<String> listWrittenKeys(long id) {
    return transactions.getTransaction(id).operations().stream()
        .map(Statement::request)
        .filter(request -> request.verb().isWrite())
        .flatMap(
            request ->
                request.verb().hasRange()
                    ? writersOfKey.keySet().stream().filter(request::coversKey).sorted()
                    : Stream.of(request.first()))
        .distinct()
        .filter(key -> listAccesses(id, key).stream().anyMatch(access -> access.verb().isWrite()))
        .toList();
  }
}
