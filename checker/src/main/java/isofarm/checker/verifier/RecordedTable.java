package isofarm.checker.verifier;

import isofarm.checker.verifier.RecordedHistory.Scan;
import isofarm.checker.verifier.RecordedHistory.Summary;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Observation;
import isofarm.history.step.FaultLog;
import isofarm.history.step.Statement;
import isofarm.history.step.Transaction;
import isofarm.history.table.HiddenRead;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers the verifier's questions from a parsed history file. */
final class RecordedTable implements RecordedHistory {
  private final History history;
  private final Long2IntOpenHashMap transactionOfId;
  private final Map<String, IntArrayList> writesOfKey = new HashMap<>();

  RecordedTable(History history) {
    this.history = history;
    transactionOfId = new Long2IntOpenHashMap(history.getTransactionCount());
    for (int transaction = 0; transaction < history.getTransactionCount(); transaction++) {
      transactionOfId.put(history.getTransactionId(transaction), transaction);
    }
    IntArrayList[] writes = new IntArrayList[history.getSymbols().getKeyCount()];
    for (int key = 0; key < writes.length; key++) {
      writes[key] = new IntArrayList();
      writesOfKey.put(history.getSymbols().formatKey(key), writes[key]);
    }
    for (int access = 0; access < history.getAccessCount(); access++) {
      if (history.getVerb(access).isWrite()) {
        writes[history.getKey(access)].add(access);
      }
    }
  }

  @Override
  public FaultLog getFaults() {
    return history.getFaults();
  }

  @Override
  public @Nullable Summary findTransaction(long id) {
    if (!transactionOfId.containsKey(id)) {
      return null;
    }
    int transaction = transactionOfId.get(id);
    return new Summary(
        history.getSession(transaction),
        history.getStartPosition(transaction),
        history.getEndPosition(transaction),
        history.getOutcome(transaction),
        history.isPartial(transaction),
        history.getOwnModel(transaction));
  }

  @Override
  public List<Observation> listAccesses(long id, String key) {
    int transaction = transactionOfId.get(id);
    return IntStream.range(history.getAccessStart(transaction), history.getAccessEnd(transaction))
        .filter(access -> history.getSymbols().formatKey(history.getKey(access)).equals(key))
        .mapToObj(history::describeAccess)
        .toList();
  }

  @Override
  public List<Observation> listWrites(String key) {
    return writesOfKey
        .getOrDefault(key, IntArrayList.of())
        .intStream()
        .mapToObj(history::describeAccess)
        .toList();
  }

  @Override
  public Optional<Scan> findScan(long id, int operation) {
    return history.listMalformedScans().stream()
        .filter(
            scan ->
                scan.rows().get(0).transaction() == id
                    && scan.rows().get(0).operation() == operation)
        .map(scan -> new Scan(scan.request(), scan.rows()))
        .findFirst();
  }

  @Override
  public List<Statement> listStatements(long id) {
    return history.listHiddenReads().stream()
        .map(HiddenRead::transaction)
        .filter(transaction -> transaction.id() == id)
        .findFirst()
        .map(Transaction::operations)
        .orElse(List.of());
  }

  @Override
  public @Nullable ConsistencyModel findModelUnderSerializable(long id) {
    return history.getModelUnderSerializable(transactionOfId.get(id));
  }

  @Override
  public boolean isUnchangedWrite(long id, int operation) {
    return history.isUnchangedWrite(transactionOfId.get(id), operation);
  }

  @Override
  public boolean isRowDelete(Observation write) {
    int transaction = transactionOfId.get(write.transaction());
    return IntStream.range(history.getAccessStart(transaction), history.getAccessEnd(transaction))
        .anyMatch(
            access ->
                history.getOperation(access) == write.operation() && history.isRowDelete(access));
  }

  @Override
  public boolean isAtRepeatableRead(long id) {
    return history.isAtRepeatableRead(transactionOfId.get(id));
  }

  @Override
  public List<String> listWrittenKeys(long id) {
    int transaction = transactionOfId.get(id);
    return IntStream.range(history.getAccessStart(transaction), history.getAccessEnd(transaction))
        .filter(access -> history.getVerb(access).isWrite())
        .map(history::getKey)
        .distinct()
        .mapToObj(history.getSymbols()::formatKey)
        .toList();
  }
}
