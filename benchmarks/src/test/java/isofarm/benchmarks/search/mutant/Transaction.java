package isofarm.benchmarks.search.mutant;

import isofarm.history.step.Request;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One transaction, with the facts that triggers depend on. */
final class Transaction {
  enum Outcome {
    OPEN,
    COMMITTED,
    ABORTED,
    ROLLED_BACK
  }

  final int session;
  final int beginTimestamp;

  /** Only triggers read this. The engine gives every transaction its strongest level. */
  final TransactionMode mode;

  /** The session's previous transaction. */
  final @Nullable Transaction predecessor;

  final List<Request> operations = new ArrayList<>();

  /** An empty value is a delete. */
  final Map<String, Optional<String>> writes = new LinkedHashMap<>();

  Outcome outcome = Outcome.OPEN;
  int snapshotTimestamp = -1;
  int commitTimestamp = Integer.MAX_VALUE;
  int scannedRowCount;
  int snapshotKeyCount;

  /** The longest time without any request while this transaction was open. */
  long idleMillis;

  boolean hasWaited;
  boolean hasOutgoingConflict;

  /** The statement that waits for {@link #blockers}. */
  @Nullable Request blockedRequest;

  List<Transaction> blockers = List.of();

  Transaction(
      int session, TransactionMode mode, int beginTimestamp, @Nullable Transaction predecessor) {
    this.session = session;
    this.mode = mode;
    this.beginTimestamp = beginTimestamp;
    this.predecessor = predecessor;
  }

  boolean hasRead(String key) {
    for (Request request : operations) {
      if (request.verb().isRead() && request.coversKey(key)) {
        return true;
      }
    }
    return false;
  }

  boolean hasAccessed(Verb verb, String key) {
    for (Request request : operations) {
      if (request.verb() == verb && request.coversKey(key)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the index of the first operation on {@code key}, or the operation count. */
  int findAccess(String key) {
    int index = 0;
    while (index < operations.size() && !operations.get(index).coversKey(key)) {
      index++;
    }
    return index;
  }

  long countOperations(boolean isWrite) {
    return operations.stream().filter(request -> request.verb().isWrite() == isWrite).count();
  }

  boolean waitsFor(Transaction holder) {
    return blockers.stream().anyMatch(blocker -> blocker == holder || blocker.waitsFor(holder));
  }
}
