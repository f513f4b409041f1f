package isofarm.standin.replicated;

import isofarm.standin.engine.Bug;
import isofarm.standin.raft.LogEntry;
import isofarm.standin.raft.RaftHost;
import isofarm.standin.raft.RaftLeader;
import isofarm.standin.raft.RaftMessage;
import isofarm.standin.raft.RaftReplica;
import isofarm.standin.storage.RecordFile;
import isofarm.standin.storage.RecordReader;
import isofarm.standin.storage.RecordWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One node's copy of a shard. As leader, it serves calls and resolves expired locks. */
final class ShardReplica implements RaftHost {
  private static final int LOCK_TIMEOUT_TICKS = 16;
  private static final int RESOLUTION_TIMEOUT_TICKS = 8;

  /** The election timeouts under {@link Election#FIXED}, by distance from the preferred node. */
  private static final int[] ELECTION_TICKS = {6, 8, 12};

  /** An operation that node {@code caller} sent. */
  record IncomingCall(int caller, long callId, Operation operation) {}

  private record Proposal(long term, IncomingCall call) {}

  final RaftReplica raft;
  ShardState state;

  private final ReplicatedEngine engine;
  private final int shard;
  private final Map<Long, Proposal> proposalsByIndex = new HashMap<>();
  private final Map<Long, Integer> lockTicksByTransactionId = new HashMap<>();

  /** The calls that wait for a lock or for the first commit of the term. */
  private final List<IncomingCall> deferredCalls = new ArrayList<>();

  ShardReplica(ReplicatedEngine engine, int shard, RecordFile file) {
    this.engine = engine;
    this.shard = shard;
    state = new ShardState(engine.bugs);
    raft = new RaftReplica(engine.node, file, this, engine.bugs);
    raft.restoreState();
  }

  /** A follower ignores {@code call}, which its caller repeats. */
  void handleCall(IncomingCall call) {
    RaftLeader leader = raft.getLeader();
    if (leader == null) {
      return;
    }
    if (call.operation().isLogged()) {
      byte[] command = call.operation().writeTo(new RecordWriter()).toByteArray();
      proposalsByIndex.put(leader.proposeCommand(command), new Proposal(leader.getTerm(), call));
    } else if (leader.hasCommittedInTerm() || engine.bugs.contains(Bug.READ_BEFORE_TERM_COMMIT)) {
      OperationResult result = state.executeOperation(call.operation());
      if (!deferIfLocked(call, result)) {
        leader.confirmLeadership(() -> engine.sendResult(shard, call, result));
      }
    } else {
      deferredCalls.add(call);
    }
  }

  private boolean deferIfLocked(IncomingCall call, OperationResult result) {
    return result.status() == OperationResult.Status.LOCKED && deferredCalls.add(call);
  }

  @Override
  public void applyEntry(long index, LogEntry entry) {
    Operation operation =
        entry.command().length == 0 ? null : Operation.readFrom(new RecordReader(entry.command()));
    int oldPreparedCount = state.prepared.size();
    OperationResult result = state.applyEntry(index, operation);
    Proposal proposal = proposalsByIndex.remove(index);
    if (proposal != null
        && (proposal.term() == entry.term() || engine.bugs.contains(Bug.ACK_BY_INDEX))
        && !deferIfLocked(proposal.call(), result)) {
      engine.sendResult(shard, proposal.call(), result);
    }
    if (operation == null || state.prepared.size() < oldPreparedCount) {
      List<IncomingCall> calls = List.copyOf(deferredCalls);
      deferredCalls.clear();
      for (IncomingCall call : calls) {
        handleCall(call);
      }
    }
  }

  void advanceTick() {
    raft.advanceTick();
    if (raft.getLeader() == null) {
      lockTicksByTransactionId.clear();
      return;
    }
    lockTicksByTransactionId.keySet().retainAll(state.prepared.keySet());
    for (Operation transaction : state.prepared.values()) {
      int lockTicks = lockTicksByTransactionId.getOrDefault(transaction.transactionId(), 0) + 1;
      lockTicksByTransactionId.put(transaction.transactionId(), lockTicks);
      if (lockTicks % LOCK_TIMEOUT_TICKS == 0) {
        resolveLocks(transaction.transactionId(), transaction.primaryShard());
      }
    }
  }

  private void resolveLocks(long transactionId, int primaryShard) {
    engine.calls.startCall(
        primaryShard,
        Operation.forOutcome(transactionId, false),
        RESOLUTION_TIMEOUT_TICKS,
        outcome -> {
          if (shard != primaryShard
              && (!outcome.isTimeout() || engine.bugs.contains(Bug.UNILATERAL_ABORT))) {
            engine.calls.sendOutcome(shard, transactionId, outcome.isOk());
          }
        });
  }

  @Override
  public void sendMessage(int node, RaftMessage message) {
    engine.sendRaftMessage(node, shard, message);
  }

  @Override
  public int getPreferredNode() {
    return switch (engine.election) {
      case FIXED -> shard + 1;
      case SINGLE -> shard == 0 ? 0 : engine.replicas.get(0).raft.getLeaderNode();
      case SHARDED -> 0;
    };
  }

  @Override
  public int drawElectionTicks() {
    return engine.election == Election.FIXED
        ? ELECTION_TICKS[Math.floorMod(engine.node - getPreferredNode(), RaftReplica.GROUP_SIZE)]
        : engine.random.nextInt(ELECTION_TICKS[0], 2 * ELECTION_TICKS[0] + 1);
  }

  @Override
  public byte[] takeSnapshot() {
    return state.takeSnapshot();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot, boolean isFromLeader) {
    state = state.restoreSnapshot(snapshot, isFromLeader);
    proposalsByIndex.clear();
  }

  @Override
  public void handleLeaderChange() {
    engine.calls.resendCalls(shard);
  }
}
