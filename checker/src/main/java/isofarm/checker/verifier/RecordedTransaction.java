package isofarm.checker.verifier;

import isofarm.history.proof.Observation;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Statement;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the statements of one transaction say about a key. The checker gets the same facts from
 * {@code Effects}, which this class must not use.
 */
final class RecordedTransaction {
  private final long id;
  private final List<Statement> operations;

  /** The indexes of the operations that no ROLLBACKTO undid. */
  private final IntArrayList keptIndexes = new IntArrayList();

  /** Whether a savepoint statement failed, so that any write may or may not have been undone. */
  private final boolean hasFailedSavepoint;

  RecordedTransaction(long id, List<Statement> operations) {
    this.id = id;
    this.operations = operations;
    hasFailedSavepoint = !applyRollbacks();
    if (hasFailedSavepoint) {
      keptIndexes.clear();
      IntStream.range(0, operations.size())
          .filter(index -> getRequest(index).verb().isWrite())
          .forEach(keptIndexes::add);
    }
  }

  /** Fills {@link #keptIndexes}, and returns false at a savepoint statement that failed. */
  private boolean applyRollbacks() {
    for (int index = 0; index < operations.size(); index++) {
      Request request = getRequest(index);
      if (request.verb().namesSavepoint()
          && operations.get(index).reply() instanceof Reply.Failure) {
        return false;
      } else if (request.verb() != Verb.ROLLBACKTO) {
        keptIndexes.add(index);
        continue;
      }
      while (!keptIndexes.isEmpty() && !isSavepoint(keptIndexes.topInt(), request.first())) {
        keptIndexes.popInt();
      }
      if (keptIndexes.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private boolean isSavepoint(int index, String name) {
    return getRequest(index).verb() == Verb.SAVEPOINT && getRequest(index).first().equals(name);
  }

  private Request getRequest(int index) {
    return operations.get(index).request();
  }

  private Reply getReply(int index) {
    return hasFailedSavepoint ? Reply.CLOSED : operations.get(index).reply();
  }

  boolean hasFailedWrite() {
    return keptIndexes
        .intStream()
        .filter(index -> getRequest(index).verb().isWrite())
        .anyMatch(
            index ->
                getRequest(index).verb() == Verb.PUTIF
                    ? !getReply(index).equals(Reply.MATCHED)
                        && !getReply(index).equals(Reply.MISMATCHED)
                    : getReply(index) instanceof Reply.Failure);
  }

  List<Observation> listAccesses(String key) {
    List<Observation> accesses = new ArrayList<>();
    for (int index : keptIndexes) {
      Request request = getRequest(index);
      if (request.verb() == Verb.SCAN) {
        addScanAccess(index, key, accesses);
      } else if (request.coversKey(key)) {
        addAccesses(index, key, accesses);
      }
    }
    return accesses;
  }

  private void addAccesses(int index, String key, List<Observation> accesses) {
    Request request = getRequest(index);
    Reply reply = getReply(index);
    // A write of no row has read the state that it requested, a DELETE through a predicate.
    boolean isUnchanged = reply.equals(Reply.UNCHANGED);
    switch (request.verb()) {
      case PUT ->
          accesses.add(
              new Observation(id, index, isUnchanged ? Verb.GET : Verb.PUT, key, request.second()));
      case APPEND -> accesses.add(new Observation(id, index, Verb.APPEND, key, request.second()));
      case DELETE ->
          accesses.add(
              new Observation(id, index, isUnchanged ? Verb.SCAN : Verb.DELETE, key, null));
      case DELETERANGE -> accesses.add(new Observation(id, index, Verb.DELETE, key, null));
      case PUTIF -> {
        if (reply.equals(Reply.MATCHED)) {
          accesses.add(new Observation(id, index, Verb.GET, key, request.condition()));
        }
        if (!reply.equals(Reply.MISMATCHED)) {
          accesses.add(new Observation(id, index, Verb.PUT, key, request.second()));
        }
      }
      default ->
          accesses.add(
              new Observation(
                  id,
                  index,
                  request.verb(),
                  key,
                  reply instanceof Reply.Value value ? value.text() : null));
    }
  }

  private void addScanAccess(int index, String key, List<Observation> accesses) {
    Request scan = getRequest(index);
    List<String> cells =
        getReply(index) instanceof Reply.Rows rows ? rows.keysAndValues() : List.of();
    for (int cell = 0; cell + 1 < cells.size(); cell += 2) {
      if (cells.get(cell).equals(key)) {
        accesses.add(new Observation(id, index, Verb.SCAN, key, cells.get(cell + 1)));
        return;
      }
    }
    if (scan.coversKey(key) && !isBeyondLimit(scan, cells, key)) {
      accesses.add(new Observation(id, index, Verb.SCAN, key, null));
    }
  }

  /** Returns whether {@code scan} reached its limit before it came to {@code key}. */
  private static boolean isBeyondLimit(Request scan, List<String> cells, String key) {
    ScanOptions options = scan.getScanOptions();
    if (!options.hasLimit() || cells.size() / 2 < options.limit()) {
      return false;
    }
    String lastKey = cells.get(cells.size() - 2);
    return scan.coversKey(lastKey)
        && (options.isReverse() ? key.compareTo(lastKey) < 0 : key.compareTo(lastKey) > 0);
  }
}
