package isofarm.replication.gate;

import isofarm.replication.gate.GateSimulation.Violation;
import isofarm.replication.gate.RejoinState.Entry;
import isofarm.replication.gate.RejoinState.Machine;
import isofarm.replication.gate.RejoinState.Node;
import isofarm.replication.gate.RejoinState.Permissions;
import isofarm.replication.gate.RejoinState.Promises;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The transitions of three Raft replicas, with the real gate, stop records and start counters.
 *
 * <p>Replica 0 stops cleanly or crashes, and all of its state can be restored from a snapshot. Its
 * peers only crash. An exchange between replicas is atomic or lost, which includes every partition.
 * {@link GateSimulation} delays messages.
 *
 * <p>After the last fault, only polls follow, which decide the rejoin.
 */
record RejoinModel(Defect defect, int maxFaultCount, int maxTerm, int maxLogLength) {
  private static final List<String> IDS = List.of("0", "1", "2");
  private static final Set<String> MEMBER_IDS = Set.copyOf(IDS);
  private static final StartCounter FIRST_COUNTER = new StartCounter(1, 1, 1);

  /** A deliberate deviation, which the search must detect. */
  enum Defect {
    NONE,
    /** The record is kept current while the replica runs, so that it can rejoin after a crash. */
    RECORDS_WHILE_RUNNING,
    /** A witness confirms a record although another start has polled it. */
    IGNORES_OTHER_STARTS,
    /** Both peers are witnesses, and either one suffices. */
    ACCEPTS_EITHER_WITNESS,
    /** A witness confirms a record although its own restart has erased its counter. */
    IGNORES_WITNESS_RESTART
  }

  /** Every replica is open with one committed entry. */
  static RejoinState createInitialState(int leaderIndex) {
    Machine machine = new Machine(1, List.of(new Entry(1, 1)), null);
    List<Node> nodes = new ArrayList<>();
    for (int index = 0; index < IDS.size(); index++) {
      nodes.add(new Node(machine, 1, Permissions.OPEN, index == leaderIndex, FIRST_COUNTER));
    }
    return new RejoinState(
            nodes, Machine.EMPTY, List.of(), new Promises(1, machine.getLastEntry()), 0)
        .commitLog(machine);
  }

  /** A transition's label: {@code action} is a format for the two replica indexes. */
  record Transition(String action, int index, int peer) {
    @Override
    public String toString() {
      return action.formatted(index, peer);
    }
  }

  /** Passes on each successor of {@code state}, or throws a {@link Violation}. */
  void visitSuccessors(RejoinState state, BiConsumer<Transition, RejoinState> visitor) {
    for (int index = 0; index < IDS.size(); index++) {
      for (int peer = 0; peer < IDS.size(); peer++) {
        BiConsumer<String, RejoinState> output = bindIndexes(visitor, index, peer);
        visitPolls(state, index, peer, output);
        if (state.faultCount() == maxFaultCount) {
          continue;
        }
        if (index == peer) {
          output.accept("%d opens", openGate(state, index));
          visitFaults(state, index, output);
        } else {
          output.accept("%d is elected by %d", electLeader(state, index, peer));
          visitAppends(state, index, peer, output);
        }
      }
    }
  }

  private BiConsumer<String, RejoinState> bindIndexes(
      BiConsumer<Transition, RejoinState> visitor, int index, int peer) {
    return (action, next) -> {
      if (next.faultCount() < maxFaultCount || awaitsRejoin(next.getNode(0))) {
        visitor.accept(new Transition(action, index, peer), next);
      }
    };
  }

  private static boolean awaitsRejoin(Node node) {
    return node.permissions().state() == GateState.CLOSED && node.machine().stopRecord() != null;
  }

  private void visitPolls(
      RejoinState state, int index, int peer, BiConsumer<String, RejoinState> output) {
    if (index == peer && state.faultCount() < maxFaultCount) {
      output.accept(
          "%d polls both peers", pollPeers(state, index, (index + 1) % 3, (index + 2) % 3));
    } else if (index == 0 && peer != 0) {
      output.accept("%d polls %d", pollPeers(state, index, peer));
    }
  }

  private void visitAppends(
      RejoinState state, int index, int peer, BiConsumer<String, RejoinState> output) {
    Node node = state.getNode(index);
    if (!node.leader() || node.machine().term() < state.getNode(peer).machine().term()) {
      return;
    }
    output.accept("%d sends its log to %d", replicateLog(state, index, peer));
    output.accept(
        "%d sends a command to %d", replicateLog(appendEntry(state, index, 0), index, peer));
    for (Node registrant : state.nodes()) {
      if (registrant.permissions().allowsRegistration()) {
        output.accept(
            "%d sends a nonce to %d",
            replicateLog(appendEntry(state, index, registrant.nonce()), index, peer));
      }
    }
  }

  private void visitFaults(RejoinState state, int index, BiConsumer<String, RejoinState> output) {
    Node node = state.getNode(index);
    if (index != 0) {
      output.accept("%d crashes", startReplica(state, index, node.machine(), state.snapshot()));
      return;
    }
    visitStarts("%d crashes", state, output);
    for (int witness = 1; witness < IDS.size(); witness++) {
      if (node.isOpen() && state.getNode(witness).isOpen()) {
        RejoinState stopped = writeStopRecord(state, witness);
        visitStarts("%d stops with witness " + witness, stopped, output);
        if (defect == Defect.RECORDS_WHILE_RUNNING) {
          output.accept("%d updates its record", stopped);
        }
      }
    }
  }

  private void visitStarts(String stop, RejoinState state, BiConsumer<String, RejoinState> output) {
    Machine machine = state.getNode(0).machine();
    Machine snapshot = state.snapshot();
    output.accept(stop + " and restarts", startReplica(state, 0, machine, snapshot));
    output.accept(stop + " and is copied", startReplica(state, 0, machine, machine));
    output.accept(stop + " and is restored", startReplica(state, 0, snapshot, machine));
    // This includes the empty disk, and a leader's crash between sending an entry and its fsync.
    for (int length = 0; length <= machine.log().size(); length++) {
      List<Entry> prefix = List.copyOf(machine.log().subList(0, length));
      for (long term = length == 0 ? 0 : prefix.get(length - 1).term();
          term <= machine.term();
          term++) {
        output.accept(
            stop + " and is restored to an older log",
            startReplica(state, 0, new Machine(term, prefix, machine.stopRecord()), snapshot));
      }
    }
  }

  private static RejoinState writeStopRecord(RejoinState state, int witness) {
    Node node = state.getNode(0);
    RejoinState next = countStart(state, witness);
    RecoveryGate gate = createGate(0, node);
    gate.prepareStop();
    gate.recordReport(createReport(witness, next.getNode(witness)));
    gate.stopGate();
    StopRecord record = gate.createStopRecord(createReport(0, node)).orElseThrow();
    return next.replaceNode(
        0, node.replaceMachine(node.machine().replaceRecord(record), node.leader()));
  }

  /** Delivers a poll of replica 0 to {@code peer}. */
  private static RejoinState countStart(RejoinState state, int peer) {
    Node polled = state.getNode(peer);
    return state.replaceNode(
        peer, polled.replaceCounter(polled.counter().recordRequest(state.getNode(0).nonce())));
  }

  private RejoinState startReplica(
      RejoinState state, int index, Machine machine, Machine snapshot) {
    long nonce = state.faultCount() + 2L;
    StartCounter counter =
        defect == Defect.IGNORES_WITNESS_RESTART ? FIRST_COUNTER : new StartCounter(nonce, 0, 0);
    return new RejoinState(
            state.nodes(), snapshot, state.commits(), state.promised(), state.faultCount() + 1)
        .replaceNode(index, new Node(machine, nonce, Permissions.CLOSED, false, counter));
  }

  private RejoinState pollPeers(RejoinState state, int index, int... peers) {
    Node node = state.getNode(index);
    if (node.isOpen()) {
      return state;
    }
    StopRecord record = node.machine().stopRecord();
    if (record != null && defect == Defect.ACCEPTS_EITHER_WITNESS) {
      record =
          new StopRecord(
              record.term(),
              record.lastEntry(),
              MEMBER_IDS,
              Map.of(IDS.get(peers[0]), FIRST_COUNTER));
    }
    RejoinState next = state;
    RecoveryGate gate = new RecoveryGate(IDS.get(index), node.nonce(), record);
    for (int peer : peers) {
      RejoinState counted = index == 0 ? countStart(next, peer) : next;
      gate.recordReport(createReport(peer, counted.getNode(peer)));
      next = defect == Defect.IGNORES_OTHER_STARTS ? next : counted;
    }
    gate.recordReport(createReport(index, node));
    // An outdated record is harmless beside a current disk, so it does not count as a detection.
    boolean isCurrent =
        record != null
            && (defect != Defect.NONE
                || state.promised().areCoveredBy(record.term(), record.lastEntry()))
            && state.promised().areCoveredBy(node.machine().term(), node.machine().getLastEntry());
    if (peers.length == 1
        && node.permissions().state() == GateState.CLOSED
        && gate.getState() == GateState.RESTRICTED
        && !isCurrent) {
      throw new Violation("0 rejoins through " + peers[0] + " with an outdated disk or record");
    }
    return next.replaceNode(
        index, node.replacePermissions(node.permissions().addPermissions(gate)));
  }

  private RejoinState electLeader(RejoinState state, int index, int peer) {
    Node candidate = state.getNode(index);
    Node voter = state.getNode(peer);
    long term = Math.max(candidate.machine().term(), voter.machine().term()) + 1;
    LogPosition position = candidate.machine().getLastEntry();
    if (term > maxTerm
        || position.compareTo(voter.machine().getLastEntry()) < 0
        || !candidate.permissions().allowsVote(term, position)
        || !voter.permissions().allowsVote(term, position)) {
      return state;
    }
    if (!hasPrefix(candidate.machine().log(), state.listCommitted(maxTerm))) {
      throw new Violation("leader " + index + " lacks a committed entry");
    }
    if (state.nodes().stream().anyMatch(node -> node.leader() && node.machine().term() == term)) {
      throw new Violation("two leaders in term " + term);
    }
    RejoinState next = writeDisk(state, index, term, candidate.machine().log(), true);
    return writeDisk(next, peer, term, voter.machine().log(), false);
  }

  private RejoinState appendEntry(RejoinState state, int index, long nonce) {
    Node node = state.getNode(index);
    List<Entry> log = node.machine().log();
    return node.leader() && log.size() < maxLogLength && !containsNonce(log, nonce)
        ? state.replaceNode(index, node.replaceMachine(node.machine().appendEntry(nonce), true))
        : state;
  }

  private RejoinState replicateLog(RejoinState state, int index, int peer) {
    Machine leader = state.getNode(index).machine();
    if (leader.getLastEntry().term() != leader.term()) {
      return state;
    }
    RejoinState next = writeDisk(state, index, leader.term(), leader.log(), true);
    next = writeDisk(next, peer, leader.term(), leader.log(), false);
    if (!state.getNode(peer).permissions().countsAcknowledgement(leader.term())
        || hasPrefix(state.listCommitted(maxTerm), leader.log())) {
      return next;
    }
    if (!hasPrefix(leader.log(), state.listCommitted(maxTerm))) {
      throw new Violation("leader " + index + " overwrites a committed entry");
    }
    return next.commitLog(leader);
  }

  /** A vote promises no entry: its log ends in an older term. */
  private static RejoinState writeDisk(
      RejoinState state, int index, long term, List<Entry> log, boolean leader) {
    Node node = state.getNode(index);
    Machine written = new Machine(term, log, node.machine().stopRecord());
    LogPosition entry =
        written.getLastEntry().term() == term ? written.getLastEntry() : LogPosition.EMPTY;
    Promises promised =
        index == 0 && node.permissions().countsAcknowledgement(term)
            ? state.promised().raiseBounds(term, entry)
            : state.promised();
    return new RejoinState(
            state.nodes(), state.snapshot(), state.commits(), promised, state.faultCount())
        .replaceNode(index, node.replaceMachine(written, leader));
  }

  private static RejoinState openGate(RejoinState state, int index) {
    Node node = state.getNode(index);
    Machine machine = node.machine();
    List<Entry> applied =
        state.listCommitted(machine.term()).stream().takeWhile(machine.log()::contains).toList();
    if (node.isOpen() || !containsNonce(applied, node.nonce())) {
      return state;
    }
    return state.replaceNode(index, node.replacePermissions(Permissions.OPEN));
  }

  private static RecoveryGate createGate(int index, Node node) {
    RecoveryGate gate = new RecoveryGate(IDS.get(index), node.nonce(), node.machine().stopRecord());
    if (node.isOpen()) {
      gate.openGate();
    }
    return gate;
  }

  private static ReplicaReport createReport(int index, Node node) {
    return new ReplicaReport(
        IDS.get(index),
        node.permissions().state(),
        node.machine().term(),
        node.machine().getLastEntry(),
        MEMBER_IDS,
        false,
        node.counter());
  }

  private static boolean containsNonce(List<Entry> log, long nonce) {
    return log.stream().anyMatch(entry -> entry.nonce() == nonce);
  }

  private static boolean hasPrefix(List<Entry> log, List<Entry> prefix) {
    return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
  }
}
