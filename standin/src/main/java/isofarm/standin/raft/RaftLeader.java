package isofarm.standin.raft;

import isofarm.standin.engine.Bug;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** The state and duties of a replica during one term as leader. */
public final class RaftLeader {
  private static final int HEARTBEAT_TICKS = 2;
  private static final int LEASE_TICKS = 4;
  private static final int ISOLATION_TICKS = 8;
  private static final int MAX_ENTRIES_PER_MESSAGE = 512;

  private record Confirmation(long round, Runnable callback) {}

  private final RaftReplica replica;
  private final RaftLog log;

  /** The index of this term's first entry. */
  private final long firstIndex;

  /** The last index sent to each node. A rejection moves it back. */
  private final long[] sentIndexes = new long[RaftReplica.GROUP_SIZE + 1];

  private final Queue<Confirmation> confirmations = new ArrayDeque<>();
  private long round;
  private int ticksSinceSend;
  private int ticksSinceResponse;

  RaftLeader(RaftReplica replica, RaftLog log) {
    this.replica = replica;
    this.log = log;
    firstIndex = log.getLastIndex() + 1;
    Arrays.fill(sentIndexes, log.getLastIndex());
  }

  public long getTerm() {
    return log.term;
  }

  /** Returns whether every entry that an earlier leader committed is applied. */
  public boolean hasCommittedInTerm() {
    return replica.commitIndex >= firstIndex;
  }

  /** Appends and replicates {@code command}, and returns its index. */
  public long proposeCommand(byte[] command) {
    log.bufferEntry(log.getLastIndex() + 1, new LogEntry(log.term, command));
    log.flushEntries();
    broadcastEntries();
    return log.getLastIndex();
  }

  /** Runs {@code callback} once a peer shows that no newer leader existed at this call. */
  public void confirmLeadership(Runnable callback) {
    if (replica.bugs.contains(Bug.LEASE_COUNTS_TICKS) && ticksSinceResponse < LEASE_TICKS) {
      callback.run();
    } else {
      confirmations.add(new Confirmation(++round, callback));
      broadcastEntries();
    }
  }

  void advanceTick() {
    if (++ticksSinceSend >= HEARTBEAT_TICKS) {
      broadcastEntries();
    }
    if (++ticksSinceResponse >= ISOLATION_TICKS
        && replica.bugs.contains(Bug.ISOLATED_LEADER_READS)) {
      completeConfirmations(round);
    }
  }

  void handleResponse(int follower, RaftMessage response) {
    ticksSinceResponse = 0;
    completeConfirmations(response.round());
    if (response.kind() == RaftMessage.Kind.APPEND_REJECT) {
      sentIndexes[follower] = Math.min(sentIndexes[follower], response.index());
    } else if (response.index() >= firstIndex) {
      replica.commitEntries(response.index());
      if (follower == replica.host.getPreferredNode() && response.index() == log.getLastIndex()) {
        replica.transferLeadership();
      }
    }
    if (sentIndexes[follower] < log.getLastIndex()) {
      sendEntries(follower);
    }
  }

  private void completeConfirmations(long confirmedRound) {
    while (!confirmations.isEmpty() && confirmations.element().round() <= confirmedRound) {
      confirmations.remove().callback().run();
    }
  }

  private void broadcastEntries() {
    ticksSinceSend = 0;
    for (int follower : replica.peerNodes) {
      sendEntries(follower);
    }
  }

  private void sendEntries(int follower) {
    byte[] snapshot =
        sentIndexes[follower] < log.snapshotIndex ? log.snapshot.command() : new byte[0];
    long previousIndex = Math.max(sentIndexes[follower], log.snapshotIndex);
    List<LogEntry> entries = log.listEntriesAfter(previousIndex, MAX_ENTRIES_PER_MESSAGE);
    sentIndexes[follower] = previousIndex + entries.size();
    replica.host.sendMessage(
        follower,
        new RaftMessage(
            RaftMessage.Kind.APPEND,
            log.term,
            previousIndex,
            log.getEntry(previousIndex).term(),
            round,
            replica.commitIndex,
            snapshot,
            entries));
  }
}
