package isofarm.standin.replicated;

import isofarm.standin.engine.BufferedWrite;
import isofarm.standin.replicated.Operation.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The commit of one writing transaction. It stores nothing: the primary shard has the outcome. */
final class CommitCoordinator {
  private record Participant(
      int shard, List<Read> reads, SortedMap<String, BufferedWrite> writes) {}

  private final CallTable calls;
  private final long transactionId;
  private final Consumer<OperationResult> callback;

  /** In ascending order of shard; the first is the primary. */
  private final List<Participant> participants = new ArrayList<>();

  private int preparedCount;

  /** {@code callback} gets a timeout only if the transaction may have committed. */
  CommitCoordinator(
      ReplicatedEngine engine,
      List<List<Read>> readsByShard,
      Map<String, BufferedWrite> writes,
      Consumer<OperationResult> callback) {
    this.calls = engine.calls;
    this.transactionId = engine.transactionIds.allocateId();
    this.callback = callback;
    for (int shard = 0; shard < ReplicatedEngine.SHARD_COUNT; shard++) {
      SortedMap<String, BufferedWrite> shardWrites = new TreeMap<>();
      for (Map.Entry<String, BufferedWrite> write : writes.entrySet()) {
        if (ReplicatedEngine.findShard(write.getKey()) == shard) {
          shardWrites.put(write.getKey(), write.getValue());
        }
      }
      if (!shardWrites.isEmpty() || !readsByShard.get(shard).isEmpty()) {
        participants.add(new Participant(shard, readsByShard.get(shard), shardWrites));
      }
    }
  }

  void startCommit() {
    if (participants.size() == 1) {
      callNextParticipant(Operation.Kind.COMMIT_ONE_PHASE, callback);
    } else {
      callNextParticipant(Operation.Kind.PREPARE, this::handleVote);
    }
  }

  private void callNextParticipant(Operation.Kind kind, Consumer<OperationResult> resultHandler) {
    Participant next = participants.get(preparedCount);
    calls.startCall(
        next.shard(),
        new Operation(kind, transactionId, getPrimaryShard(), next.reads(), next.writes()),
        resultHandler);
  }

  private int getPrimaryShard() {
    return participants.get(0).shard();
  }

  private void handleVote(OperationResult vote) {
    if (!vote.isOk()) {
      sendOutcome(participants.subList(0, preparedCount + (vote.isTimeout() ? 1 : 0)), false);
      callback.accept(OperationResult.ABORTED);
    } else if (++preparedCount < participants.size()) {
      callNextParticipant(Operation.Kind.PREPARE, this::handleVote);
    } else {
      calls.startCall(
          getPrimaryShard(), Operation.forOutcome(transactionId, true), this::handleOutcome);
    }
  }

  private void handleOutcome(OperationResult outcome) {
    if (!outcome.isTimeout()) {
      sendOutcome(participants.subList(1, participants.size()), outcome.isOk());
    }
    callback.accept(outcome);
  }

  private void sendOutcome(List<Participant> recipients, boolean isCommit) {
    for (Participant recipient : recipients) {
      calls.sendOutcome(recipient.shard(), transactionId, isCommit);
    }
  }
}
