package isofarm.checker.verifier;

import isofarm.history.proof.Observation;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers the verifier's questions from requests and replies. */
final class RecordedSteps implements RecordedHistory {
  private final Transactions transactions;

  RecordedSteps(List<Step> steps) {
    transactions = Transactions.splitSteps(steps);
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
        found.session(), found.id(), found.endIndex(), found.outcome(), hasFailedWrite);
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
    for (Transaction transaction : transactions.listTransactions()) {
      addAccesses(transaction, key, false, writes);
    }
    return writes;
  }

  private static void addAccesses(
      Transaction transaction, String key, boolean includesReads, List<Observation> accesses) {
    for (int index = 0; index < transaction.operations().size(); index++) {
      Statement operation = transaction.operations().get(index);
      Verb verb = operation.request().verb();
      if ((includesReads || verb.isWrite()) && coversKey(operation, key)) {
        accesses.add(
            new Observation(transaction.id(), index, verb, key, findValue(operation, key)));
      }
    }
  }

  private static boolean coversKey(Statement operation, String key) {
    Request request = operation.request();
    if (request.verb() != Verb.SCAN) {
      return request.first().equals(key);
    }
    return (request.first().compareTo(key) <= 0 && key.compareTo(request.second()) < 0)
        || findValue(operation, key) != null;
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
}
