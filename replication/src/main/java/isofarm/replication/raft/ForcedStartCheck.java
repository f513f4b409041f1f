package isofarm.replication.raft;

import isofarm.replication.gate.LogPosition;
import isofarm.replication.state.LogCodec;
import isofarm.replication.state.LogCommand.RecordForcedStart;
import isofarm.replication.state.ReplicatedState;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Finds local entries that a forced cold start has left out, before a leader replaces them. Terms
 * cannot show this: the forced start can reuse them, and the leader can have compacted its log.
 *
 * <p>The monitor of {@link RaftReceiver} guards it.
 */
final class ForcedStartCheck {
  private final RaftServer.Division division;
  private final RatisStateMachine stateMachine;
  private final ReplicatedState state;
  private final Supplier<LogPosition> lastEntry;
  private final Set<RecordForcedStart> checkedStarts = new HashSet<>();
  private String leadership = "";

  /** The end of the local log at the first request of {@link #leadership}. */
  private LogPosition previousLastEntry = LogPosition.EMPTY;

  ForcedStartCheck(
      RaftServer.Division division,
      RatisStateMachine stateMachine,
      ReplicatedState state,
      Supplier<LogPosition> lastEntry) {
    this.division = division;
    this.stateMachine = stateMachine;
    this.state = state;
    this.lastEntry = lastEntry;
  }

  /**
   * Fails the replica if it has missed one of {@code forcedStarts} and has a newer log than that.
   */
  void checkLog(RaftRpcRequestProto header, long leaderTerm, List<RecordForcedStart> forcedStarts)
      throws IOException {
    if (leaderTerm < division.getInfo().getCurrentTerm()) {
      return;
    }
    String requestLeadership = header.getRequestorId().toStringUtf8() + "/" + leaderTerm;
    if (!requestLeadership.equals(leadership)) {
      leadership = requestLeadership;
      previousLastEntry = lastEntry.get();
    }
    for (RecordForcedStart start : forcedStarts) {
      boolean isNewer =
          previousLastEntry.term() > start.lastEntry().term()
              || previousLastEntry.index() > start.lastEntry().index();
      if (isNewer
          && previousLastEntry.term() <= start.term()
          && !checkedStarts.contains(start)
          && !isStored(start)) {
        DivergenceException failure =
            new DivergenceException(
                "its log ends at %s, and a forced cold start continued after %s"
                    .formatted(previousLastEntry, start.lastEntry()));
        stateMachine.recordFailure(failure);
        throw failure;
      }
      checkedStarts.add(start);
    }
  }

  /** Reads the state last, because entries are applied during the scan of the log. */
  private boolean isStored(RecordForcedStart start) throws IOException {
    RaftLog log = division.getRaftLog();
    long appliedIndex = stateMachine.getLastAppliedTermIndex().getIndex();
    for (long index = appliedIndex + 1; index < log.getNextIndex(); index++) {
      LogEntryProto entry = log.get(index);
      if (entry != null
          && entry.hasStateMachineLogEntry()
          && LogCodec.readForcedStarts(entry.getStateMachineLogEntry().getLogData().newInput())
              .contains(start)) {
        return true;
      }
    }
    return state.listForcedStarts().contains(start);
  }
}
