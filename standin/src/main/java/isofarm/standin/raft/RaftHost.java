package isofarm.standin.raft;

/** The state machine and the transport of one replica. */
public interface RaftHost {
  /** Sends {@code message} to {@code node}. It may be lost or delayed. */
  void sendMessage(int node, RaftMessage message);

  /** Applies a committed entry. A leader's first entry has an empty command. */
  void applyEntry(long index, LogEntry entry);

  /** Returns the node to which a leader transfers its leadership, or 0 for none. */
  int getPreferredNode();

  /** Returns the next election timeout. */
  int drawElectionTicks();

  byte[] takeSnapshot();

  /** Replaces the state; an empty {@code snapshot} is the initial state. */
  void restoreSnapshot(byte[] snapshot, boolean isFromLeader);

  /** Reports that {@link RaftReplica#getLeaderNode} has a new value other than 0. */
  void handleLeaderChange();
}
