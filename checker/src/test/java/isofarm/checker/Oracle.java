package isofarm.checker;

import isofarm.checker.SimulatedRun.SimulatedTransaction;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Outcome;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides validity with no dependency graph, by trying every commit order of the committed
 * transactions and any subset of the unknown ones. The definitions follow Crooks et al., "Seeing is
 * Believing" (2017): a model says which earlier states a transaction may read.
 */
final class Oracle {
  private final List<SimulatedTransaction> transactions;
  private final ConsistencyModel model;
  private final ConsistencyModel orderModel;
  private final List<SimulatedTransaction> order = new ArrayList<>();
  private final List<Map<String, String>> states = new ArrayList<>(List.of(Map.of()));

  private Oracle(
      List<SimulatedTransaction> transactions,
      ConsistencyModel model,
      ConsistencyModel orderModel) {
    this.orderModel = orderModel;
    this.transactions = transactions;
    this.model = model;
  }

  static boolean isValid(SimulatedRun run, ConsistencyModel model) {
    return isValid(run, model, model);
  }

  /** Takes the session and real-time order from {@code orderModel}. */
  static boolean isValid(SimulatedRun run, ConsistencyModel model, ConsistencyModel orderModel) {
    return new Oracle(run.transactions, model, orderModel).extendOrder();
  }

  private static List<Request> listWrites(SimulatedTransaction transaction, String key) {
    return transaction.operations.stream()
        .filter(step -> writesKey(step, key))
        .map(Step::request)
        .toList();
  }

  private static boolean writesKey(Step step, String key) {
    return step.request().verb().isWrite()
        && step.request().coversKey(key)
        && !step.reply().equals(Reply.MISMATCHED);
  }

  private boolean extendOrder() {
    if (transactions.stream().allMatch(r -> r.outcome != Outcome.COMMITTED || order.contains(r))) {
      return true;
    }
    for (SimulatedTransaction next : transactions) {
      if (next.outcome == Outcome.ABORTED
          || order.contains(next)
          || !hasAllPredecessors(next)
          || (next.outcome == Outcome.COMMITTED && !mayCommitNext(next))) {
        continue;
      }
      states.add(SimulatedRun.applyWrites(states.get(order.size()), next.operations));
      order.add(next);
      if (extendOrder()) {
        return true;
      }
      states.remove(order.size());
      order.remove(next);
    }
    return false;
  }

  /** A transaction with an unknown outcome may commit late, but not before it began. */
  private boolean hasAllPredecessors(SimulatedTransaction transaction) {
    return transactions.stream()
        .allMatch(other -> !mustPrecede(other, transaction) || order.contains(other));
  }

  private boolean mayCommitNext(SimulatedTransaction transaction) {
    int oldest = 0;
    for (SimulatedTransaction other : transactions) {

      if (mustPrecede(other, transaction) || haveWriteConflict(other, transaction)) {
        oldest = Math.max(oldest, order.indexOf(other) + 1);
      }
    }
    int latest = order.size();
    ConsistencyModel model =
        transaction.ownModel == null
            ? this.model
            : this.model.findCommonModel(transaction.ownModel);
    if (model == ConsistencyModel.READ_COMMITTED) {
      return areReadsExplained(transaction, 0, 0, latest);
    } else if (model.promisesOnlyAtomicVisibility()) {
      return hasAtomicReads(transaction, model, 0, List.of());
    } else if (model == ConsistencyModel.REPEATABLE_READ) {
      return areReadsExplained(transaction, latest, 0, latest);
    }
    int first = model.toString().endsWith("snapshot-isolation") ? oldest : latest;
    for (int snapshot = first; snapshot <= latest; snapshot++) {
      if (areReadsExplained(transaction, snapshot, snapshot, snapshot)) {
        return true;
      }
    }
    return false;
  }

  /** A read of {@code key} from {@code states[version]}, which is initial or follows its write. */
  private record VersionRead(int operation, String key, int version, boolean mayMissRow) {}

  /**
   * Tries every version for each remaining pair of an operation and a key, from {@code cell} on.
   */
  private boolean hasAtomicReads(
      SimulatedTransaction reader, ConsistencyModel model, int cell, List<VersionRead> reads) {
    int operation = cell / SimulatedRun.KEYS.size();
    String key = SimulatedRun.KEYS.get(cell % SimulatedRun.KEYS.size());
    if (operation == reader.operations.size()) {
      return reads.stream()
          .noneMatch(witness -> reads.stream().anyMatch(read -> isFractured(model, witness, read)));
    }
    Step step = reader.operations.get(operation);
    if (!readsKey(step, key)) {
      return hasAtomicReads(reader, model, cell + 1, reads);
    }
    List<Step> earlier = reader.operations.subList(0, operation);
    boolean readsOwnVersion =
        earlier.stream().anyMatch(own -> !own.hasVerb(Verb.APPEND) && writesKey(own, key));
    for (int version = 0; version <= (readsOwnVersion ? 0 : order.size()); version++) {
      List<VersionRead> extended = new ArrayList<>(reads);
      if (!readsOwnVersion) {
        extended.add(
            new VersionRead(
                operation,
                key,
                version,
                step.hasVerb(Verb.GETFORUPDATE) && step.reply().equals(Reply.NIL)));
      }
      String value = SimulatedRun.applyWrites(states.get(version), earlier).get(key);
      if ((version == 0 || writesKey(order.get(version - 1), key))
          && Objects.equals(value, getResult(step, key))
          && hasAtomicReads(reader, model, cell + 1, extended)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code witness} shows a write of a transaction that {@code read} precedes. */
  private boolean isFractured(ConsistencyModel model, VersionRead witness, VersionRead read) {
    if (model == ConsistencyModel.READ_ATOMIC && witness.key.equals(read.key)) {
      return witness.version != read.version;
    } else if (read.mayMissRow
        || (model == ConsistencyModel.MONOTONIC_ATOMIC_VIEW
            && witness.operation >= read.operation)) {
      return false;
    }
    for (int version = witness.version; version > read.version; version--) {
      List<Request> writes = listWrites(order.get(version - 1), witness.key);
      if (!writes.isEmpty() && writesKey(order.get(version - 1), read.key)) {
        return true;
      } else if (writes.stream().anyMatch(write -> write.verb() != Verb.APPEND)) {
        return false;
      }
    }
    return false;
  }

  private boolean mustPrecede(SimulatedTransaction first, SimulatedTransaction second) {
    boolean isEarlier =
        first.outcome == Outcome.COMMITTED
            && first.end < second.start
            && first.ownModel == null
            && second.ownModel == null;
    return orderModel.toString().startsWith("strong-session")
        ? isEarlier && first.session == second.session
        : isEarlier && orderModel.toString().startsWith("str");
  }

  private static boolean haveWriteConflict(
      SimulatedTransaction first, SimulatedTransaction second) {
    return SimulatedRun.KEYS.stream()
        .anyMatch(key -> writesKey(first, key) && writesKey(second, key));
  }

  private static boolean writesKey(SimulatedTransaction transaction, String key) {
    return !listWrites(transaction, key).isEmpty();
  }

  /**
   * An item read may use the states from {@code firstItem}, an absent row those from {@code
   * firstAbsent}.
   */
  private boolean areReadsExplained(
      SimulatedTransaction transaction, int firstItem, int firstAbsent, int last) {
    for (int index = 0; index < transaction.operations.size(); index++) {
      Step read = transaction.operations.get(index);
      for (String key : SimulatedRun.KEYS) {
        if (!readsKey(read, key)) {
          continue;
        }
        String value = getResult(read, key);
        boolean isExplained = false;
        boolean isAbsentRow = value == null && read.request().verb() == Verb.SCAN;
        for (int state = isAbsentRow ? firstAbsent : firstItem; state <= last; state++) {
          List<Step> ownOperations = transaction.operations.subList(0, index);
          isExplained |=
              Objects.equals(
                  value, SimulatedRun.applyWrites(states.get(state), ownOperations).get(key));
        }
        if (!isExplained) {
          return false;
        }
      }
    }
    return true;
  }

  /** A scan visits the keys in its order until it has its limit of rows. */
  private static boolean readsKey(Step step, String key) {
    Request request = step.request();
    if (!(step.reply() instanceof Reply.Rows)) {
      return (request.verb().isRead()
              || (step.hasVerb(Verb.PUTIF) && step.reply().equals(Reply.MATCHED)))
          && request.first().equals(key);
    }
    ScanOptions options = request.getScanOptions();
    long earlierRowCount =
        SimulatedRun.KEYS.stream()
            .filter(other -> options.isInOrder(other, key) && getResult(step, other) != null)
            .count();
    return request.first().compareTo(key) <= 0
        && key.compareTo(request.second()) < 0
        && (!options.hasLimit() || earlierRowCount < options.limit());
  }

  private static String getResult(Step step, String key) {
    if (step.hasVerb(Verb.PUTIF)) {
      return step.request().condition();
    }
    Reply reply = step.reply();
    if (reply instanceof Reply.Rows rows && rows.keysAndValues().contains(key)) {
      return rows.keysAndValues().get(rows.keysAndValues().indexOf(key) + 1);
    }
    return reply instanceof Reply.Value value ? value.text() : null;
  }
}
