package isofarm.standin.replicated;

import isofarm.standin.engine.KeyRange;
import isofarm.standin.engine.Reply;
import isofarm.standin.engine.Statement;
import java.util.List;
import java.util.function.Consumer;

/**
 * Executes {@code RESET}. It first reads each shard's version, so that a late copy of its request
 * cannot remove rows written after it. The protocol has no reply for an unknown outcome of {@code
 * RESET}, so it retries until the client disconnects.
 */
final class ResetTransaction extends AsynchronousTransaction {
  private int remainingShardCount = ReplicatedEngine.SHARD_COUNT;

  ResetTransaction(ReplicatedEngine engine, int sessionId) {
    super(engine, sessionId);
  }

  @Override
  void startStatement(Statement statement) {
    for (int shard = 0; shard < ReplicatedEngine.SHARD_COUNT; shard++) {
      resetShard(shard);
    }
  }

  private void resetShard(int shard) {
    Consumer<OperationResult> countShard =
        result -> {
          if (--remainingShardCount == 0) {
            completeTransaction(Reply.Line.OK);
          }
        };
    callUntilAnswered(
        shard,
        Operation.Kind.READ,
        0,
        read -> callUntilAnswered(shard, Operation.Kind.RESET, read.version(), countShard));
  }

  private void callUntilAnswered(
      int shard, Operation.Kind kind, long version, Consumer<OperationResult> callback) {
    if (isFinished()) {
      return;
    }
    engine.calls.startCall(
        shard,
        Operation.forReads(kind, List.of(new Operation.Read(new KeyRange("", ""), version))),
        result -> {
          if (result.isTimeout()) {
            callUntilAnswered(shard, kind, version, callback);
          } else {
            callback.accept(result);
          }
        });
  }
}
