package isofarm.standin.replicated;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.Engine;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.LockTable;
import isofarm.standin.engine.Transaction;
import isofarm.standin.raft.RaftMessage;
import isofarm.standin.raft.RaftReplica;
import isofarm.standin.replicated.ShardReplica.IncomingCall;
import isofarm.standin.storage.Disk;
import isofarm.standin.storage.RecordFile;
import isofarm.standin.storage.RecordReader;
import isofarm.standin.storage.RecordWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One node: a gateway, a replica of each shard, and the routing of their messages. */
public final class ReplicatedEngine implements Engine {
  /** The interval of {@link #advanceTick}. Every timeout is a number of ticks. */
  public static final int TICK_MILLIS = 25;

  static final int SHARD_COUNT = RaftReplica.GROUP_SIZE;

  private static final int RAFT_MESSAGE = 0;
  private static final int CALL_MESSAGE = 1;
  private static final int RESULT_MESSAGE = 2;

  final int node;
  final Election election;
  final SplittableRandom random;
  final Set<Bug> bugs;
  final List<ShardReplica> replicas = new ArrayList<>();
  final CallTable calls;
  final TransactionIds transactionIds;

  /** The absent key of the last single-read transaction, until the next commit on this node. */
  @Nullable String cachedAbsentKey;

  /** The number of writing transactions that began to commit through this gateway. */
  long commitCount;

  private final Transport transport;
  private final LockTable lockTable;

  /** Messages to this node, which are queued so that no handler is reentered. */
  private final Queue<byte[]> inbox = new ArrayDeque<>();

  private boolean isReady;

  /** Recovers node {@code node}, from 1 to 3, from {@code disk}, which may be empty. */
  public ReplicatedEngine(
      int node,
      Election election,
      Set<Bug> bugs,
      Disk disk,
      Transport transport,
      SplittableRandom random) {
    this.node = node;
    this.election = election;
    this.random = random;
    this.bugs = bugs;
    this.transport = transport;
    lockTable = new LockTable(bugs);
    calls = new CallTable(this, random.nextLong());
    transactionIds = new TransactionIds(node, new RecordFile(disk, "transaction-ids"), bugs);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      replicas.add(new ShardReplica(this, shard, new RecordFile(disk, "shard-" + shard)));
    }
  }

  static int findShard(String key) {
    return Math.floorMod(key.hashCode(), SHARD_COUNT);
  }

  public void advanceTick() {
    for (ShardReplica replica : replicas) {
      replica.advanceTick();
    }
    calls.advanceTick();
    drainInbox();
  }

  public void receiveMessage(byte[] message) {
    inbox.add(message);
    drainInbox();
  }

  void drainInbox() {
    while (!inbox.isEmpty()) {
      RecordReader input = new RecordReader(inbox.remove());
      int type = input.readInt();
      int sender = input.readInt();
      ShardReplica replica = replicas.get(input.readInt());
      switch (type) {
        case RAFT_MESSAGE -> replica.raft.handleMessage(sender, RaftMessage.readFrom(input));
        case CALL_MESSAGE ->
            replica.handleCall(
                new IncomingCall(sender, input.readLong(), Operation.readFrom(input)));
        default -> calls.completeCall(input.readLong(), OperationResult.readFrom(input));
      }
    }
  }

  void sendRaftMessage(int recipient, int shard, RaftMessage message) {
    sendMessage(recipient, message.writeTo(startMessage(RAFT_MESSAGE, shard)));
  }

  /** Sends nothing while this node knows no leader of {@code shard}. */
  void sendCall(int shard, long callId, Operation operation) {
    int leaderNode = replicas.get(shard).raft.getLeaderNode();
    if (leaderNode != 0) {
      sendMessage(
          leaderNode, operation.writeTo(startMessage(CALL_MESSAGE, shard).writeLong(callId)));
    }
  }

  void sendResult(int shard, IncomingCall call, OperationResult result) {
    sendMessage(
        call.caller(),
        result.writeTo(startMessage(RESULT_MESSAGE, shard).writeLong(call.callId())));
  }

  private RecordWriter startMessage(int type, int shard) {
    return new RecordWriter().writeInt(type).writeInt(node).writeInt(shard);
  }

  private void sendMessage(int recipient, RecordWriter message) {
    if (recipient == node) {
      inbox.add(message.toByteArray());
    } else {
      transport.sendMessage(recipient, message.toByteArray());
    }
  }

  /** Returns whether this process has ever known a leader of every shard. */
  @Override
  public boolean isReady() {
    boolean hasAllLeaders = true;
    for (ShardReplica replica : replicas) {
      hasAllLeaders &= replica.raft.getLeaderNode() != 0;
    }
    isReady |= hasAllLeaders;
    return isReady;
  }

  /** Every {@code level} runs as serializable. */
  @Override
  public Transaction beginTransaction(int sessionId, IsolationLevel level) {
    return new GatewayTransaction(this, sessionId);
  }

  /** Returns a table without locks, which only queues the statements that can continue. */
  @Override
  public LockTable getLockTable() {
    return lockTable;
  }

  @Override
  public List<String> getTaskNames() {
    return List.of("gc");
  }

  @Override
  public void runTask(String taskName) {
    for (ShardReplica replica : replicas) {
      replica.raft.compactLog();
    }
  }

  @Override
  public void removeAllKeys() {
    cachedAbsentKey = null;
  }

  @Override
  public Transaction beginRemoteReset(int sessionId) {
    return new ResetTransaction(this, sessionId);
  }
}
