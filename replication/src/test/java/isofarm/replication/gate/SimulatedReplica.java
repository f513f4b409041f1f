package isofarm.replication.gate;

import isofarm.replication.gate.SimulatedMessage.AppendReply;
import isofarm.replication.gate.SimulatedMessage.AppendRequest;
import isofarm.replication.gate.SimulatedMessage.Body;
import isofarm.replication.gate.SimulatedMessage.Entry;
import isofarm.replication.gate.SimulatedMessage.NonceRequest;
import isofarm.replication.gate.SimulatedMessage.PollReply;
import isofarm.replication.gate.SimulatedMessage.PollRequest;
import isofarm.replication.gate.SimulatedMessage.Reply;
import isofarm.replication.gate.SimulatedMessage.VoteReply;
import isofarm.replication.gate.SimulatedMessage.VoteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One start of a textbook Raft replica (Raft paper, figure 2) behind the real gate. */
final class SimulatedReplica {
  private static final int NOBODY = -1;

  private final GateSimulation simulation;
  private final int index;
  private final int start;
  private final long nonce;
  private final RecoveryGate gate;
  private final GateDefect defect;
  private final @Nullable StopRecord stopRecord;
  private final BitSet votes = new BitSet();
  private final int[] matchLengths;
  private final int[] pollNumbers;
  private Disk disk;
  private boolean leader;
  private int commitLength;
  private long highestReportedTerm;

  record Disk(long term, int votedFor, List<Entry> log) {
    static final Disk EMPTY = new Disk(0, NOBODY, List.of());
  }

  SimulatedReplica(
      GateSimulation simulation,
      int index,
      int start,
      Disk disk,
      @Nullable StopRecord stopRecord,
      GateDefect defect) {
    this.simulation = simulation;
    this.index = index;
    this.start = start;
    this.disk = disk;
    this.defect = defect;
    this.stopRecord = stopRecord;
    nonce = simulation.createValue();
    matchLengths = new int[simulation.getSize()];
    pollNumbers = new int[simulation.getSize()];
    gate = new RecoveryGate(Integer.toString(index), nonce, stopRecord);
    if (defect == GateDefect.NO_GATE) {
      gate.openGate();
    } else if (defect == GateDefect.COLD_START_WITH_MAJORITY) {
      gate.forceColdStart();
    }
  }

  Disk getDisk() {
    return disk;
  }

  boolean isOpen() {
    return gate.getState() == GateState.OPEN;
  }

  boolean isLeader() {
    return leader;
  }

  boolean isCandidate() {
    return !leader && votes.get(index);
  }

  int getCommitLength() {
    return commitLength;
  }

  void startElection() {
    if (gate.allowsPreVote(getLastEntry())) {
      adoptTerm(disk.term + 1);
      writeDisk(new Disk(disk.term, index, disk.log));
      if (gate.allowsVote(disk.term, getLastEntry())) {
        votes.set(index);
        broadcast(new VoteRequest(disk.term, getLastEntry()));
      } else {
        // Stands for the pre-vote of Ratis: nobody grants it, but the replies reveal their terms.
        broadcast(new VoteRequest(-1, getLastEntry()));
      }
    }
  }

  void appendCommand() {
    if (leader && isOpen() && commitLength > 0) {
      appendEntry(simulation.createValue());
    }
  }

  /** Sends the leader's log without its last {@code omittedCount} entries. */
  void sendEntries(int omittedCount) {
    if (leader) {
      int length = Math.max(0, disk.log.size() - omittedCount);
      broadcast(new AppendRequest(disk.term, disk.log.subList(0, length), commitLength));
    }
  }

  void advanceRecovery() {
    if (!isOpen()) {
      gate.recordReport(createReport());
      IntStream.range(0, simulation.getSize()).forEach(this::pollPeer);
      if (gate.allowsRegistration()) {
        broadcast(new NonceRequest(nonce));
        registerNonce(nonce);
      }
    }
  }

  /**
   * Acts as the operator. One erased replica and one that never received an entry look like an
   * erased majority, at which the gate stops on purpose.
   */
  void forceColdStartIfAdvised() {
    if (gate.describeObstacle().filter(text -> text.endsWith("force a cold start")).isPresent()) {
      gate.forceColdStart();
    }
  }

  /** Stops cleanly, with witnesses from reports of any age. */
  Optional<StopRecord> stopReplica() {
    gate.stopGate();
    return gate.createStopRecord(createReport());
  }

  void pollPeer(int peer) {
    sendRequest(peer, new PollRequest(gate.createRequest(), pollNumbers[peer]));
  }

  void timeOutReport(int peer) {
    if (peer != index) {
      gate.recordUnreachable(Integer.toString(peer));
    }
  }

  void receiveMessage(SimulatedMessage message) {
    Body body = message.body();
    if (body instanceof Reply && message.start() != start) {
      return;
    }
    if (body instanceof VoteRequest request) {
      sendReply(message, decideVote(message.from(), request));
    } else if (body instanceof VoteReply reply) {
      countVote(message.from(), reply);
    } else if (body instanceof AppendRequest request) {
      sendReply(message, acceptEntries(request));
    } else if (body instanceof AppendReply reply) {
      countAcknowledgement(message.from(), reply);
    } else if (body instanceof PollRequest poll) {
      sendReply(
          message,
          new PollReply(createReport(gate.recordRequest(poll.request())), poll.pollNumber()));
    } else if (body instanceof PollReply reply
        && reply.pollNumber() == pollNumbers[message.from()]) {
      highestReportedTerm = Math.max(highestReportedTerm, reply.report().term());
      gate.recordReport(applyDefect(reply.report()));
      pollNumbers[message.from()]++;
    } else if (body instanceof NonceRequest request) {
      registerNonce(request.nonce());
    }
  }

  /** Returns {@code report} as a witness with {@link GateDefect#IGNORES_OTHER_STARTS} sends it. */
  private ReplicaReport applyDefect(ReplicaReport report) {
    StartCounter recorded = stopRecord == null ? null : stopRecord.witnesses().get(report.id());
    return defect != GateDefect.IGNORES_OTHER_STARTS || recorded == null
        ? report
        : new ReplicaReport(
            report.id(),
            report.state(),
            report.term(),
            report.lastEntry(),
            report.memberIds(),
            false,
            recorded.recordRequest(nonce));
  }

  private VoteReply decideVote(int candidate, VoteRequest request) {
    if (!gate.allowsVote(request.term(), request.lastEntry())) {
      return new VoteReply(disk.term, false);
    }
    adoptTerm(request.term());
    boolean granted =
        request.term() == disk.term
            && (disk.votedFor == NOBODY || disk.votedFor == candidate)
            && request.lastEntry().compareTo(getLastEntry()) >= 0;
    if (granted) {
      writeDisk(new Disk(disk.term, candidate, disk.log));
    }
    return new VoteReply(disk.term, granted);
  }

  private void countVote(int voter, VoteReply reply) {
    adoptTerm(reply.term());
    if (isCandidate() && reply.granted() && reply.term() == disk.term) {
      votes.set(voter);
      if (votes.cardinality() > simulation.getSize() / 2) {
        leader = true;
        Arrays.fill(matchLengths, 0);
        simulation.getChecker().checkElection(disk.term, disk.log);
        appendEntry(simulation.createValue());
      }
    }
  }

  private AppendReply acceptEntries(AppendRequest request) {
    adoptTerm(request.term());
    if (request.term() < disk.term) {
      return new AppendReply(disk.term, 0, false);
    }
    votes.clear();
    List<Entry> prefix = request.prefix();
    // Like Raft, this relies on entries with equal terms and indexes being equal.
    int last = prefix.size() - 1;
    if (last >= disk.log.size()
        || (last >= 0 && disk.log.get(last).term() != prefix.get(last).term())) {
      writeDisk(new Disk(disk.term, disk.votedFor, prefix));
    }
    commitEntries(Math.min(request.commitLength(), prefix.size()));
    boolean countedByDefect =
        defect == GateDefect.COUNTS_CLOSED_ACKNOWLEDGEMENTS
            && gate.allowsRegistration()
            && request.term() >= highestReportedTerm;
    return new AppendReply(
        disk.term, prefix.size(), countedByDefect || gate.countsAcknowledgement(request.term()));
  }

  private void countAcknowledgement(int follower, AppendReply reply) {
    adoptTerm(reply.term());
    if (leader && reply.term() == disk.term && reply.counted()) {
      matchLengths[follower] = Math.max(matchLengths[follower], reply.matchLength());
      matchLengths[index] = disk.log.size();
      int[] sorted = Arrays.stream(matchLengths).sorted().toArray();
      int majorityLength = sorted[(sorted.length - 1) / 2];
      if (majorityLength > 0 && disk.log.get(majorityLength - 1).term() == disk.term) {
        commitEntries(majorityLength);
      }
    }
  }

  private void commitEntries(int length) {
    if (length > commitLength) {
      commitLength = length;
      List<Entry> committed = disk.log.subList(0, length);
      simulation.getChecker().checkCommit(disk.term, committed);
      if (!isOpen() && containsValue(committed, nonce)) {
        gate.openGate();
        simulation.recordOpening(index);
      }
    }
  }

  private void registerNonce(long value) {
    if (leader && commitLength > 0 && !containsValue(disk.log, value)) {
      appendEntry(value);
    }
  }

  private static boolean containsValue(List<Entry> log, long value) {
    return log.stream().anyMatch(entry -> entry.value() == value);
  }

  private void appendEntry(long value) {
    List<Entry> log = new ArrayList<>(disk.log);
    log.add(new Entry(disk.term, value));
    writeDisk(new Disk(disk.term, disk.votedFor, log));
    sendEntries(0);
  }

  private void adoptTerm(long term) {
    if (term > disk.term) {
      writeDisk(new Disk(term, NOBODY, disk.log));
      leader = false;
      votes.clear();
    }
  }

  private void writeDisk(Disk newDisk) {
    disk = newDisk;
    simulation.recordDisk(index, newDisk);
  }

  private LogPosition getLastEntry() {
    return getLastEntry(disk.log);
  }

  private static LogPosition getLastEntry(List<Entry> log) {
    int last = log.size() - 1;
    return last < 0 ? LogPosition.EMPTY : new LogPosition(log.get(last).term(), last);
  }

  private ReplicaReport createReport() {
    return createReport(StartCounter.NONE);
  }

  private ReplicaReport createReport(StartCounter startCounter) {
    return new ReplicaReport(
        Integer.toString(index),
        gate.getState(),
        disk.term,
        getLastEntry(),
        simulation.getMemberIds(),
        false,
        startCounter);
  }

  @Override
  public String toString() {
    return createReport() + (leader ? " leader" : "") + ", commit length " + commitLength;
  }

  private void broadcast(Body body) {
    IntStream.range(0, simulation.getSize()).forEach(peer -> sendRequest(peer, body));
  }

  private void sendRequest(int peer, Body body) {
    if (peer != index) {
      simulation.getNetwork().sendMessage(new SimulatedMessage(index, peer, start, body));
    }
  }

  private void sendReply(SimulatedMessage request, Reply reply) {
    simulation
        .getNetwork()
        .sendMessage(new SimulatedMessage(index, request.from(), request.start(), reply));
  }
}
