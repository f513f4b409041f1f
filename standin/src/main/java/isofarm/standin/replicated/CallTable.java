package isofarm.standin.replicated;

import isofarm.standin.engine.Bug;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A node's unanswered calls to shard leaders. Each is repeated until it times out. */
final class CallTable {
  private static final int TIMEOUT_TICKS = 40;
  private static final int RETRY_TICKS = 5;

  private record Call(
      long id,
      int shard,
      Operation operation,
      long startTick,
      int timeoutTicks,
      Consumer<OperationResult> callback) {}

  private final ReplicatedEngine engine;
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private long nextId;
  private long tick;

  /** {@code firstId} is random, so that no response to an earlier process matches a call. */
  CallTable(ReplicatedEngine engine, long firstId) {
    this.engine = engine;
    nextId = firstId;
  }

  /** {@code callback} runs exactly once, and never before this method returns. */
  void startCall(int shard, Operation operation, Consumer<OperationResult> callback) {
    startCall(shard, operation, TIMEOUT_TICKS, callback);
  }

  void startCall(
      int shard, Operation operation, int timeoutTicks, Consumer<OperationResult> callback) {
    Call call = new Call(nextId++, shard, operation, tick, timeoutTicks, callback);
    calls.put(call.id(), call);
    sendCall(call);
  }

  /** Tells {@code shard} a transaction's outcome. If that fails, its locks expire instead. */
  void sendOutcome(int shard, long transactionId, boolean isCommit) {
    startCall(shard, Operation.forOutcome(transactionId, isCommit), result -> {});
  }

  void completeCall(long callId, OperationResult result) {
    Call call = calls.remove(callId);
    if (call != null) {
      call.callback().accept(result);
    }
  }

  void resendCalls(int shard) {
    for (Call call : calls.values()) {
      if (call.shard() == shard) {
        sendCall(call);
      }
    }
  }

  void advanceTick() {
    tick++;
    for (Call call : List.copyOf(calls.values())) {
      long elapsedTicks = tick - call.startTick();
      if (elapsedTicks >= call.timeoutTicks()) {
        completeCall(call.id(), OperationResult.TIMEOUT);
      } else if (elapsedTicks % RETRY_TICKS == 0) {
        retryCall(call);
      }
    }
  }

  private void retryCall(Call call) {
    Operation operation = call.operation();
    if (engine.bugs.contains(Bug.RETRY_APPLIED_TWICE)
        && operation.kind() == Operation.Kind.COMMIT_ONE_PHASE) {
      long newId = engine.transactionIds.allocateId();
      operation =
          new Operation(
              operation.kind(), newId, call.shard(), operation.reads(), operation.writes());
    }
    engine.sendCall(call.shard(), call.id(), operation);
  }

  private void sendCall(Call call) {
    engine.sendCall(call.shard(), call.id(), call.operation());
  }
}
