package isofarm.standin.replicated;

import isofarm.standin.engine.BufferedWrite;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.KeyRange;
import isofarm.standin.engine.Reply;
import isofarm.standin.engine.Savepoints;
import isofarm.standin.engine.Statement;
import isofarm.standin.replicated.Operation.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An optimistic transaction on its session's node. */
final class GatewayTransaction extends AsynchronousTransaction {
  private final List<List<Read>> readsByShard = new ArrayList<>();
  private final SortedMap<String, BufferedWrite> writes = new TreeMap<>();
  private final Savepoints<BufferedWrite> savepoints = new Savepoints<>();
  private final long initialCommitCount;
  private int readCount;
  private int pendingCallCount;
  private boolean isCommitting;
  private @Nullable String lastAbsentKey;

  GatewayTransaction(ReplicatedEngine engine, int sessionId) {
    super(engine, sessionId);
    initialCommitCount = engine.commitCount;
    for (int shard = 0; shard < ReplicatedEngine.SHARD_COUNT; shard++) {
      readsByShard.add(new ArrayList<>());
    }
  }

  @Override
  void startStatement(Statement statement) {
    String key = statement.getKey();
    switch (statement.getKind()) {
      case GET, GET_FOR_UPDATE, PUT_IF -> readKey(statement);
      case SCAN, DELETE_RANGE -> scanRange(statement);
      case SAVEPOINT -> completeStatement(savepoints.addSavepoint(key, writes));
      case ROLLBACK_TO -> completeStatement(rollBackToSavepoint(key));
      case PUT, APPEND, DELETE -> {
        writes.put(key, BufferedWrite.mergeStatement(writes.get(key), statement));
        completeStatement(Reply.Line.OK);
      }
      case COMMIT -> commitTransaction();
      case ROLLBACK -> rollBack();
    }
  }

  private Reply rollBackToSavepoint(String name) {
    Map<String, BufferedWrite> earlierWrites = savepoints.rollBackTo(name);
    if (earlierWrites == null) {
      return Savepoints.UNKNOWN_NAME;
    }
    writes.clear();
    writes.putAll(earlierWrites);
    return Reply.Line.OK;
  }

  /** Completes {@code statement} on the {@code rows} that it has read, and returns its reply. */
  private Reply applyStatement(Statement statement, SortedMap<String, String> rows) {
    String value = rows.get(statement.getKey());
    return switch (statement.getKind()) {
      case SCAN -> Reply.Array.ofRows(statement.selectRows(rows));
      case DELETE_RANGE -> {
        for (String key : rows.keySet()) {
          writes.put(key, BufferedWrite.mergeStatement(null, statement));
        }
        yield Reply.Line.OK;
      }
      case PUT_IF -> {
        if (statement.expectsValue(value)) {
          writes.put(statement.getKey(), BufferedWrite.mergeStatement(null, statement));
        }
        yield Reply.Line.ofInteger(statement.expectsValue(value) ? 1 : 0);
      }
      default -> new Reply.Bulk(value);
    };
  }

  private void readKey(Statement statement) {
    String key = statement.getKey();
    if (key.equals(engine.cachedAbsentKey) && writes.isEmpty()) {
      completeStatement(applyStatement(statement, new TreeMap<>()));
      return;
    }
    readShard(
        ReplicatedEngine.findShard(key), new KeyRange(key, key + '\0'), new TreeMap<>(), statement);
  }

  private void scanRange(Statement statement) {
    SortedMap<String, String> rows = new TreeMap<>();
    for (int shard = 0; shard < ReplicatedEngine.SHARD_COUNT; shard++) {
      readShard(shard, statement.getRange(), rows, statement);
    }
  }

  /** Adds the rows of {@code shard} to {@code rows}. The statement's last call replies. */
  private void readShard(
      int shard, KeyRange range, SortedMap<String, String> rows, Statement statement) {
    boolean isScan = statement.getKind() == Statement.Kind.SCAN;
    pendingCallCount++;
    engine.calls.startCall(
        shard,
        Operation.forReads(Operation.Kind.READ, List.of(new Read(range, 0))),
        result -> {
          if (result.isOk()) {
            readCount++;
            readsByShard.get(shard).add(new Read(range, result.version()));
            rows.putAll(result.rows());
          } else if (!(isScan && engine.bugs.contains(Bug.PARTIAL_SCAN))) {
            abortTransaction("timeout");
          }
          if (--pendingCallCount == 0) {
            lastAbsentKey = rows.isEmpty() ? range.start() : null;
            applyOwnWrites(range, rows);
            completeStatement(applyStatement(statement, rows));
          }
        });
  }

  private void applyOwnWrites(KeyRange range, SortedMap<String, String> rows) {
    for (Map.Entry<String, BufferedWrite> write : range.selectEntries(writes).entrySet()) {
      String value = write.getValue().applyTo(rows.remove(write.getKey()));
      if (value != null) {
        rows.put(write.getKey(), value);
      }
    }
  }

  private void commitTransaction() {
    if (writes.isEmpty()) {
      if (readCount == 1 && engine.bugs.contains(Bug.STALE_NEGATIVE_CACHE)) {
        engine.cachedAbsentKey = lastAbsentKey;
      }
      validateReads();
      return;
    }
    if (engine.bugs.contains(Bug.SCAN_VALIDATED_LOCALLY)
        && engine.commitCount == initialCommitCount) {
      for (List<Read> reads : readsByShard) {
        reads.removeIf(read -> !read.range().end().equals(read.range().start() + '\0'));
      }
    }
    isCommitting = true;
    engine.commitCount++;
    engine.cachedAbsentKey = null;
    new CommitCoordinator(engine, readsByShard, writes, this::completeCommit).startCommit();
  }

  private void completeCommit(OperationResult outcome) {
    if (outcome.isOk()) {
      completeTransaction(Reply.Line.OK);
    } else if (outcome.isTimeout() && !engine.bugs.contains(Bug.TIMEOUT_REPORTED_ABORTED)) {
      completeTransaction(new Reply.Line("-UNKNOWN timeout"));
    } else {
      completeTransaction(new Reply.Line("-ABORTED commit failed"));
    }
  }

  /** Commits a read-only transaction. A single read is linearizable without validation. */
  private void validateReads() {
    for (int shard = 0; readCount > 1 && shard < ReplicatedEngine.SHARD_COUNT; shard++) {
      Operation validation = Operation.forReads(Operation.Kind.VALIDATE, readsByShard.get(shard));
      if (!validation.reads().isEmpty() && !isValidOnFollower(shard, validation)) {
        pendingCallCount++;
        engine.calls.startCall(shard, validation, this::handleValidation);
      }
    }
    if (pendingCallCount == 0) {
      completeTransaction(Reply.Line.OK);
    }
  }

  private boolean isValidOnFollower(int shard, Operation validation) {
    ShardReplica replica = engine.replicas.get(shard);
    return engine.bugs.contains(Bug.FOLLOWER_VALIDATION)
        && replica.raft.getLeader() == null
        && replica.state.executeOperation(validation).isOk();
  }

  private void handleValidation(OperationResult result) {
    if (!result.isOk()) {
      abortTransaction("commit failed");
    } else if (--pendingCallCount == 0) {
      completeTransaction(Reply.Line.OK);
    }
  }

  @Override
  public boolean isPastCommitPoint() {
    return isCommitting;
  }
}
