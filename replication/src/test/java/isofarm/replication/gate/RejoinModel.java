package isofarm.replication.gate;

import static isofarm.replication.gate.Promises.NO_RECORD;

import isofarm.replication.gate.GateSimulation.Violation;
import isofarm.replication.gate.RejoinState.Entry;
import isofarm.replication.gate.RejoinState.Machine;
import isofarm.replication.gate.RejoinState.Node;
import isofarm.replication.gate.RejoinState.Permissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The transitions of three Raft replicas, with the real gate, promises and witnesses.
 *
 * <p>Replica 0 has two machines, keeps promises and suffers the disk faults. Its peers only reboot.
 * An exchange between replicas is atomic or lost, which includes every partition; only the reply
 * that establishes a confirmation can be delayed. {@link GateSimulation} delays all messages.
 *
 * <p>Two reductions bound the search. Only replica 2 has a witness: replica 1 confirms every record
 * that is in fact current, which by symmetry hides no first violation. After the last fault, only
 * polls follow, which decide the rejoin.
 */
record RejoinModel(Defect defect, int maxFaultCount, int maxTerm, int maxLogLength) {
  private static final List<String> IDS = List.of("0", "1", "2");
  private static final int WITNESS_INDEX = 2;
  private static final Set<String> MEMBER_IDS = Set.copyOf(IDS);

  /** A deliberate deviation, which the search must detect. */
  enum Defect {
    NONE,
    /** A peer confirms the latest nonce of replica 0 that it can have applied. */
    CONFIRMS_APPLIED_NONCE,
    /** A peer confirms the latest nonce of replica 0 in its log, committed or not. */
    CONFIRMS_LOGGED_NONCE,
    /** A delayed reply establishes a confirmation although another start has polled meanwhile. */
    TRUSTS_DELAYED_REPLY,
    /** A start offers its inherited record before it is open. */
    OFFERS_INHERITED_RECORD,
    /** The acknowledgement is sent before it is recorded, with a crash in between. */
    RECORDS_AFTER_REPLY
  }

  /** Every replica is open with one committed entry, and both peers confirm replica 0. */
  static RejoinState createInitialState(int leaderIndex) {
    List<Entry> log = List.of(new Entry(1, 1));
    Machine machine = new Machine(1, log, Promises.UNKNOWN);
    Promises promises = new Promises(1, 1, machine.getLastEntry());
    List<Node> nodes = new ArrayList<>();
    for (int index = 0; index < IDS.size(); index++) {
      Machine own = index == 0 ? machine.replacePromises(promises) : machine;
      RecordWitness witness = index == WITNESS_INDEX ? new RecordWitness(1, 1) : RecordWitness.NONE;
      nodes.add(new Node(own, 1, Permissions.OPEN, index == leaderIndex, witness, NO_RECORD));
    }
    return new RejoinState(nodes, Machine.EMPTY, List.of(), promises, 0).commitLog(machine);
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
    return node.permissions().state() == GateState.CLOSED
        && node.machine().promises().recordId() != NO_RECORD;
  }

  private void visitPolls(
      RejoinState state, int index, int peer, BiConsumer<String, RejoinState> output) {
    if (index == WITNESS_INDEX && peer == 0) {
      output.accept(
          state.getNode(index).offerInFlight() == NO_RECORD
              ? "%d requests the record id"
              : "%d receives the record id",
          advanceWitness(state, index));
    }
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
    visitReplication("%d sends its log to %d", state, index, peer, output);
    visitReplication("%d sends a command to %d", appendEntry(state, index, 0), index, peer, output);
    for (Node registrant : state.nodes()) {
      if (registrant.permissions().allowsRegistration()) {
        visitReplication(
            "%d sends a nonce to %d",
            appendEntry(state, index, registrant.nonce()), index, peer, output);
      }
    }
  }

  private void visitReplication(
      String action,
      RejoinState state,
      int index,
      int peer,
      BiConsumer<String, RejoinState> output) {
    RejoinState replicated = replicateLog(state, index, peer);
    output.accept(action, replicated);
    if (peer == 0) {
      Machine before = state.getNode(0).machine();
      Machine after = replicated.getNode(0).machine();
      output.accept(
          "%d replicates to %d, which crashes before the record write",
          startReplica(
              defect == Defect.RECORDS_AFTER_REPLY ? replicated : state,
              0,
              after.replacePromises(before.promises()),
              state.idleMachine()));
      output.accept(
          "%d replicates to %d, which crashes before the disk write",
          startReplica(state, 0, before.replacePromises(after.promises()), state.idleMachine()));
    }
  }

  private static void visitFaults(
      RejoinState state, int index, BiConsumer<String, RejoinState> output) {
    Machine machine = state.getNode(index).machine();
    Machine idle = state.idleMachine();
    output.accept(
        "%d reboots", startReplica(state, index, machine.replacePromises(Promises.UNKNOWN), idle));
    if (index != 0) {
      return;
    }
    output.accept("%d restarts", startReplica(state, 0, machine, idle));
    output.accept("%d moves", startReplica(state, 0, idle, machine));
    output.accept(
        "%d moves with a copy of its disk",
        startReplica(state, 0, machine.replacePromises(idle.promises()), machine));
    // This includes the empty disk, and a leader's crash between sending an entry and its fsync.
    for (int length = 0; length <= machine.log().size(); length++) {
      List<Entry> prefix = List.copyOf(machine.log().subList(0, length));
      for (long term = length == 0 ? 0 : prefix.get(length - 1).term();
          term <= machine.term();
          term++) {
        output.accept(
            "%d restarts on an old disk",
            startReplica(state, 0, new Machine(term, prefix, machine.promises()), idle));
      }
    }
  }

  private static RejoinState startReplica(
      RejoinState state, int index, Machine machine, Machine idle) {
    Node node =
        new Node(
            machine,
            state.faultCount() + 2L,
            Permissions.CLOSED,
            false,
            RecordWitness.NONE,
            NO_RECORD);
    Promises valid = createGate(index, node).validatePromises(createReport(index, node, NO_RECORD));
    return new RejoinState(
            state.nodes(), idle, state.commits(), state.promised(), state.faultCount() + 1)
        .replaceNode(index, node.replaceMachine(machine.replacePromises(valid), false));
  }

  private RejoinState pollPeers(RejoinState state, int index, int... peers) {
    Node node = state.getNode(index);
    if (node.isOpen()) {
      return state;
    }
    RejoinState next = state;
    RecoveryGate gate = createGate(index, node);
    ReplicaReport ownReport = createReport(index, node, NO_RECORD);
    gate.validatePromises(ownReport);
    Promises recorded = node.machine().promises();
    boolean current =
        recorded.recordId() == state.promised().recordId()
            && state.promised().areCoveredBy(ownReport)
            && isUpperBound(recorded, state.promised());
    for (int peer : peers) {
      long confirmedId = current ? recorded.recordId() : NO_RECORD;
      Node polled = state.getNode(peer);
      if (index == 0 && peer == WITNESS_INDEX) {
        polled =
            polled.replaceWitness(
                polled.witness().recordRequest(gate.createRequest().recordId()),
                polled.offerInFlight());
        next = next.replaceNode(peer, polled);
        confirmedId = getConfirmedId(polled);
      }
      gate.recordReport(createReport(peer, polled, confirmedId));
    }
    gate.recordReport(ownReport);
    if (index == 0
        && gate.getState() == GateState.RESTRICTED
        && recorded.recordId() != state.promised().recordId()) {
      next = next.replaceCurrentRecord(NO_RECORD);
    }
    boolean rejoined = peers.length == 1 && gate.getState() == GateState.RESTRICTED;
    if (rejoined && !current) {
      throw new Violation("0 rejoins through " + peers[0] + " with an outdated disk or record");
    }
    return next.replaceNode(
        index, node.replacePermissions(node.permissions().addPermissions(gate)));
  }

  private static boolean isUpperBound(Promises recorded, Promises actual) {
    return recorded.raiseBounds(actual.term(), actual.lastEntry()).equals(recorded);
  }

  private long getConfirmedId(Node peer) {
    List<Entry> log = peer.machine().log();
    return switch (defect) {
      case CONFIRMS_APPLIED_NONCE -> findLatestNonce(log.subList(0, Math.max(1, log.size() - 1)));
      case CONFIRMS_LOGGED_NONCE -> findLatestNonce(log);
      default -> peer.witness().getConfirmedId();
    };
  }

  private static long findLatestNonce(List<Entry> log) {
    return log.stream().mapToLong(Entry::nonce).max().orElseThrow();
  }

  private RejoinState advanceWitness(RejoinState state, int index) {
    Node node = state.getNode(index);
    if (node.offerInFlight() == NO_RECORD) {
      RecoveryGate gate = createGate(0, state.getNode(0));
      long offer =
          defect == Defect.OFFERS_INHERITED_RECORD
              ? gate.createRequest().recordId()
              : gate.getOfferedRecordId();
      return state.replaceNode(index, node.replaceWitness(node.witness().startPoll(), offer));
    }
    RecordWitness witness =
        defect == Defect.TRUSTS_DELAYED_REPLY ? RecordWitness.NONE : node.witness();
    return state.replaceNode(
        index, node.replaceWitness(witness.recordReply(node.offerInFlight()), NO_RECORD));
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

  /** Writes the disk and the record. A vote promises no entry: its log ends in an older term. */
  private static RejoinState writeDisk(
      RejoinState state, int index, long term, List<Entry> log, boolean leader) {
    Node node = state.getNode(index);
    Promises recorded = node.machine().promises();
    Machine written = new Machine(term, log, recorded);
    LogPosition entry =
        written.getLastEntry().term() == term ? written.getLastEntry() : LogPosition.EMPTY;
    if (recorded.recordId() != NO_RECORD) {
      written = written.replacePromises(recorded.raiseBounds(term, entry));
    }
    Promises promised =
        index == 0 && node.permissions().countsAcknowledgement(term)
            ? state.promised().raiseBounds(term, entry)
            : state.promised();
    return new RejoinState(
            state.nodes(), state.idleMachine(), state.commits(), promised, state.faultCount())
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
    RejoinState next = state;
    if (index == 0) {
      Promises promises =
          machine.promises().recordOpening(node.nonce(), createReport(0, node, NO_RECORD));
      machine = machine.replacePromises(promises);
      next = state.replaceCurrentRecord(node.nonce());
    }
    return next.replaceNode(
        index, node.replaceMachine(machine, node.leader()).replacePermissions(Permissions.OPEN));
  }

  private static RecoveryGate createGate(int index, Node node) {
    RecoveryGate gate = new RecoveryGate(IDS.get(index), node.nonce(), node.machine().promises());
    if (node.isOpen()) {
      gate.openGate();
    }
    return gate;
  }

  private static ReplicaReport createReport(int index, Node node, long confirmedRecordId) {
    return new ReplicaReport(
        IDS.get(index),
        node.permissions().state(),
        node.machine().term(),
        node.machine().getLastEntry(),
        MEMBER_IDS,
        false,
        NO_RECORD,
        confirmedRecordId);
  }

  private static boolean containsNonce(List<Entry> log, long nonce) {
    return log.stream().anyMatch(entry -> entry.nonce() == nonce);
  }

  private static boolean hasPrefix(List<Entry> log, List<Entry> prefix) {
    return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
  }
}
