package isofarm.standin.replicated;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.KeyRange;
import isofarm.standin.raft.RaftReplica;
import isofarm.standin.storage.RecordReader;
import isofarm.standin.storage.RecordWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The deterministic state machine of one shard. */
final class ShardState {
  /** A value, null for a tombstone, with the index of the entry that wrote it. */
  private record Row(@Nullable String value, long version) {}

  /** The prepared transactions by identifier. Their reads and writes are the shard's locks. */
  final Map<Long, Operation> prepared = new TreeMap<>();

  private final Set<Bug> bugs;
  private SortedMap<String, Row> rows = new TreeMap<>();

  /** Whether each transaction that ended since the last reset committed. */
  private final Map<Long, Boolean> outcomes = new HashMap<>();

  /** For each gateway, the greatest identifier whose state a reset has discarded. */
  private final long[] discardedIds = new long[RaftReplica.GROUP_SIZE];

  private long version;
  private long resetVersion;

  ShardState(Set<Bug> bugs) {
    this.bugs = bugs;
  }

  /** Executes a committed log entry; {@code operation} is null for a leader's first entry. */
  OperationResult applyEntry(long index, @Nullable Operation operation) {
    version = index;
    if (operation != null) {
      return executeOperation(operation);
    }
    if (bugs.contains(Bug.READ_LOCKS_LOST)) {
      for (Operation transaction : prepared.values()) {
        transaction.reads().clear();
      }
    }
    return OperationResult.OK;
  }

  OperationResult executeOperation(Operation operation) {
    return switch (operation.kind()) {
      case READ ->
          isLocked(operation)
              ? OperationResult.LOCKED
              : readRange(operation.reads().get(0).range());
      case VALIDATE -> validateOperation(operation);
      case RESET -> removeAllKeys(operation.reads().get(0).version());
      case COMMIT_ONE_PHASE, PREPARE, COMMIT, ABORT -> advanceTransaction(operation);
    };
  }

  private OperationResult readRange(KeyRange range) {
    Map<String, String> values = new HashMap<>();
    for (Map.Entry<String, Row> row : range.selectEntries(rows).entrySet()) {
      String value = row.getValue().value();
      if (value != null) {
        values.put(row.getKey(), value);
      }
    }
    return new OperationResult(OperationResult.Status.OK, version, values);
  }

  private OperationResult validateOperation(Operation operation) {
    for (Operation.Read read : operation.reads()) {
      for (Row row : read.range().selectEntries(rows).values()) {
        if (row.version() > read.version()) {
          return OperationResult.ABORTED;
        }
      }
    }
    return isLocked(operation) ? OperationResult.LOCKED : OperationResult.OK;
  }

  private boolean isLocked(Operation operation) {
    for (Operation holder : prepared.values()) {
      if (operation.accessesWritesOf(holder) || holder.accessesWritesOf(operation)) {
        return true;
      }
    }
    return false;
  }

  private OperationResult advanceTransaction(Operation operation) {
    long id = operation.transactionId();
    Boolean isCommitted = outcomes.get(id);
    if (isCommitted != null) {
      boolean isTakenForRetry =
          bugs.contains(Bug.LATE_COMMIT_ACCEPTED) && operation.kind() == Operation.Kind.COMMIT;
      return isCommitted || isTakenForRetry ? OperationResult.OK : OperationResult.ABORTED;
    }
    if (id <= discardedIds[TransactionIds.getGatewayIndex(id)]) {
      return OperationResult.ABORTED;
    }
    if (operation.kind() == Operation.Kind.COMMIT || operation.kind() == Operation.Kind.ABORT) {
      Operation transaction = prepared.remove(id);
      if (transaction != null && operation.kind() == Operation.Kind.COMMIT) {
        return commitWrites(transaction);
      }
      outcomes.put(id, false);
      return OperationResult.ABORTED;
    }
    if (prepared.containsKey(id)) {
      return OperationResult.OK;
    }
    OperationResult result = validateOperation(operation);
    if (result.isOk() && operation.kind() == Operation.Kind.PREPARE) {
      prepared.put(id, operation);
      return result;
    }
    return result.isOk() ? commitWrites(operation) : result;
  }

  private OperationResult commitWrites(Operation transaction) {
    for (var write : transaction.writes().entrySet()) {
      Row oldRow = rows.get(write.getKey());
      String value = write.getValue().applyTo(oldRow == null ? null : oldRow.value());
      rows.put(write.getKey(), new Row(value, version));
    }
    outcomes.put(transaction.transactionId(), true);
    return OperationResult.OK;
  }

  private OperationResult removeAllKeys(long requestVersion) {
    if (resetVersion <= requestVersion) {
      resetVersion = version;
      rows.clear();
      discardTransactions(outcomes.keySet());
      discardTransactions(prepared.keySet());
    }
    return OperationResult.OK;
  }

  private void discardTransactions(Set<Long> ids) {
    for (long id : ids) {
      int gatewayIndex = TransactionIds.getGatewayIndex(id);
      discardedIds[gatewayIndex] = Math.max(discardedIds[gatewayIndex], id);
    }
    ids.clear();
  }

  byte[] takeSnapshot() {
    RecordWriter output = new RecordWriter().writeLong(version).writeLong(resetVersion);
    for (long id : discardedIds) {
      output.writeLong(id);
    }
    output.writeInt(rows.size());
    for (Map.Entry<String, Row> row : rows.entrySet()) {
      output.writeString(row.getKey()).writeString(row.getValue().value());
      output.writeLong(row.getValue().version());
    }
    output.writeInt(outcomes.size());
    for (Map.Entry<Long, Boolean> outcome : outcomes.entrySet()) {
      output.writeLong(outcome.getKey()).writeBoolean(outcome.getValue());
    }
    Map<Long, Operation> locks = bugs.contains(Bug.SNAPSHOT_OMITS_LOCKS) ? Map.of() : prepared;
    output.writeInt(locks.size());
    for (Operation transaction : locks.values()) {
      transaction.writeTo(output);
    }
    return output.toByteArray();
  }

  /** Returns the state in {@code snapshot}, which is the initial state if it is empty. */
  ShardState restoreSnapshot(byte[] snapshot, boolean isFromLeader) {
    ShardState state = new ShardState(bugs);
    if (snapshot.length > 0) {
      state.readSnapshot(new RecordReader(snapshot));
    }
    if (isFromLeader && bugs.contains(Bug.RECEIVED_ROWS_IGNORED)) {
      state.rows = rows;
    }
    return state;
  }

  private void readSnapshot(RecordReader input) {
    version = input.readLong();
    resetVersion = input.readLong();
    for (int gatewayIndex = 0; gatewayIndex < discardedIds.length; gatewayIndex++) {
      discardedIds[gatewayIndex] = input.readLong();
    }
    for (int rowCount = input.readInt(); rowCount > 0; rowCount--) {
      rows.put(input.readString(), new Row(input.readNullableString(), input.readLong()));
    }
    for (int outcomeCount = input.readInt(); outcomeCount > 0; outcomeCount--) {
      outcomes.put(input.readLong(), input.readBoolean());
    }
    for (int preparedCount = input.readInt(); preparedCount > 0; preparedCount--) {
      Operation transaction = Operation.readFrom(input);
      prepared.put(transaction.transactionId(), transaction);
    }
  }
}
