package isofarm.standin.raft;

import isofarm.standin.engine.Bug;
import isofarm.standin.raft.RaftMessage.Kind;
import isofarm.standin.storage.RecordFile;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One node's replica of one group: its elections, and its duties as a follower. */
public final class RaftReplica {
  public static final int GROUP_SIZE = 3;

  /** A replica that heard from its leader this recently refuses pre-votes for other nodes. */
  private static final int LEADER_ALIVE_TICKS = 5;

  private static final int MIN_COMPACTION_BYTES = 1 << 18;

  final Set<Bug> bugs;
  final RaftHost host;

  final int[] peerNodes;

  /** The last index that is known to be committed; all entries up to it are applied. */
  long commitIndex;

  private final int node;

  private final RaftLog log;
  private @Nullable RaftLeader leader;
  private boolean isCandidate;
  private int leaderNode;
  private int idleTicks;
  private int electionTicks;

  /** Reads {@code file}. The caller must then call {@link #restoreState}. */
  public RaftReplica(int node, RecordFile file, RaftHost host, Set<Bug> bugs) {
    this.node = node;

    this.host = host;
    this.bugs = bugs;
    peerNodes = new int[] {node % GROUP_SIZE + 1, (node + 1) % GROUP_SIZE + 1};
    electionTicks = host.drawElectionTicks();
    idleTicks = node == host.getPreferredNode() ? electionTicks : 0;
    log = new RaftLog(file);
  }

  /** Gives the stored snapshot to the host. */
  public void restoreState() {
    commitIndex = log.snapshotIndex;
    host.restoreSnapshot(log.snapshot.command(), false);
  }

  /** Returns null unless this replica believes that it is the leader. */
  public @Nullable RaftLeader getLeader() {
    return leader;
  }

  /** Returns the leader of the current term, or 0 if it is unknown. */
  public int getLeaderNode() {
    return leaderNode;
  }

  public void advanceTick() {
    if (leader != null) {
      leader.advanceTick();
    } else if (++idleTicks >= electionTicks) {
      requestVotes(Kind.PRE_VOTE_REQUEST);
    }
    if (log.countEntryBytes() > Math.max(MIN_COMPACTION_BYTES, log.snapshot.command().length)) {
      compactLog();
    }
  }

  /** Replaces the applied entries with a snapshot. */
  public void compactLog() {
    if (commitIndex > log.snapshotIndex) {
      log.saveSnapshot(
          commitIndex,
          new LogEntry(log.getEntry(commitIndex).term(), host.takeSnapshot()),
          log.listEntriesAfter(commitIndex, (int) (log.getLastIndex() - commitIndex)));
    }
  }

  public void handleMessage(int sender, RaftMessage message) {
    if (message.term() > log.term) {
      log.saveVote(message.term(), 0);
      stepDown();
    } else if (message.term() < log.term) {
      // The sender learns the term from the next heartbeat or pre-vote request.
      return;
    }
    switch (message.kind()) {
      case PRE_VOTE_REQUEST -> handlePreVoteRequest(sender, message);
      case VOTE_REQUEST -> handleVoteRequest(sender, message);
      case PRE_VOTE_GRANT -> {
        if (idleTicks >= electionTicks) {
          startElection();
        }
      }
      case VOTE_GRANT -> {
        if (isCandidate) {
          becomeLeader();
        }
      }
      case APPEND -> handleAppend(sender, message);
      case APPEND_ACCEPT, APPEND_REJECT -> {
        if (leader != null) {
          leader.handleResponse(sender, message);
        }
      }
      case TRANSFER -> startElection();
    }
  }

  void transferLeadership() {
    stepDown();
    sendMessage(host.getPreferredNode(), Kind.TRANSFER, 0, 0);
  }

  private void stepDown() {
    leader = null;
    isCandidate = false;
    leaderNode = 0;
    electionTicks = host.drawElectionTicks();
  }

  private void startElection() {
    stepDown();
    log.saveVote(log.term + 1, node);
    isCandidate = true;
    idleTicks = 0;
    requestVotes(Kind.VOTE_REQUEST);
  }

  private void requestVotes(Kind kind) {
    long lastIndex = log.getLastIndex();
    for (int peer : peerNodes) {
      host.sendMessage(
          peer, RaftMessage.create(kind, log.term, lastIndex, log.getEntry(lastIndex).term(), 0));
    }
  }

  private void handlePreVoteRequest(int candidate, RaftMessage request) {
    boolean hasLiveLeader =
        leaderNode != 0 && leaderNode != candidate && idleTicks < LEADER_ALIVE_TICKS;
    if (!hasLiveLeader && isLogUpToDate(request)) {
      sendMessage(candidate, Kind.PRE_VOTE_GRANT, 0, 0);
    }
  }

  private void handleVoteRequest(int candidate, RaftMessage request) {
    if ((log.votedNode == 0 || log.votedNode == candidate) && isLogUpToDate(request)) {
      log.saveVote(log.term, candidate);
      idleTicks = 0;
      sendMessage(candidate, Kind.VOTE_GRANT, 0, 0);
    }
  }

  private boolean isLogUpToDate(RaftMessage request) {
    long lastTerm = log.getEntry(log.getLastIndex()).term();
    return request.indexTerm() > lastTerm
        || (request.indexTerm() == lastTerm && request.index() >= log.getLastIndex());
  }

  private void becomeLeader() {
    leader = new RaftLeader(this, log);
    leader.proposeCommand(new byte[0]);
    recordLeader(node);
  }

  private void recordLeader(int newLeaderNode) {
    isCandidate = false;
    idleTicks = 0;
    if (leaderNode != newLeaderNode) {
      leaderNode = newLeaderNode;
      host.handleLeaderChange();
    }
  }

  private void handleAppend(int sender, RaftMessage request) {
    long index = request.index();
    if (request.snapshot().length > 0 && !containsEntry(index, request.indexTerm())) {
      installSnapshot(index, new LogEntry(request.indexTerm(), request.snapshot()));
    }
    if (bugs.contains(Bug.LOG_GAP_PADDED)
        && commitIndex > log.snapshotIndex
        && log.getEntry(commitIndex).term() == log.term) {
      while (log.getLastIndex() < index) {
        log.bufferEntry(log.getLastIndex() + 1, LogEntry.createEmpty(log.term));
      }
    }
    if (containsEntry(index, request.indexTerm()) && appendEntries(index, request.entries())) {
      long matchIndex = index + request.entries().size();
      sendMessage(sender, Kind.APPEND_ACCEPT, matchIndex, request.round());
      commitEntries(Math.min(request.commitIndex(), matchIndex));
    } else {
      if (index <= commitIndex) {
        // Only a bug lets a leader contradict a committed entry. The replica then starts again
        // from the leader's log, so that the group stays available.
        log.saveSnapshot(0, LogEntry.createEmpty(0), List.of());
        restoreState();
      }
      long resendIndex = index > log.getLastIndex() ? log.getLastIndex() : commitIndex;
      sendMessage(sender, Kind.APPEND_REJECT, resendIndex, request.round());
    }
    recordLeader(sender);
  }

  /** Entries inside the snapshot are committed, so they equal those of any leader. */
  private boolean containsEntry(long index, long term) {
    return index < log.snapshotIndex
        || (index <= log.getLastIndex() && log.getEntry(index).term() == term);
  }

  /** Returns false if one of {@code entries} contradicts a committed entry. */
  private boolean appendEntries(long previousIndex, List<LogEntry> entries) {
    long index = previousIndex;
    for (LogEntry entry : entries) {
      if (!containsEntry(++index, entry.term())) {
        if (index <= commitIndex) {
          return false;
        }
        if (bugs.contains(Bug.UNFLUSHED_LOG_TAIL)) {
          log.flushEntries();
        }
        log.bufferEntry(index, entry);
      }
    }
    if (!bugs.contains(Bug.UNFLUSHED_LOG_TAIL)) {
      log.flushEntries();
    }
    return true;
  }

  private void installSnapshot(long index, LogEntry snapshot) {
    log.saveSnapshot(index, snapshot, List.of());
    commitIndex = index;
    host.restoreSnapshot(snapshot.command(), true);
  }

  void commitEntries(long newCommitIndex) {
    while (commitIndex < newCommitIndex) {
      commitIndex++;
      host.applyEntry(commitIndex, log.getEntry(commitIndex));
    }
  }

  private void sendMessage(int recipient, Kind kind, long index, long round) {
    host.sendMessage(recipient, RaftMessage.create(kind, log.term, index, 0, round));
  }
}
