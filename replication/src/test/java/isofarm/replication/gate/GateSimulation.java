package isofarm.replication.gate;

import isofarm.replication.gate.SimulatedReplica.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A seeded execution of a Raft group under restarts, rollbacks, one-way partitions, and delayed,
 * reordered, duplicated and lost messages. There is no clock: any timeout can fire at any step.
 *
 * <p>At most a minority is rolled back and not yet open. Each seed draws its own fault rates.
 */
final class GateSimulation {
  private static final int STEP_COUNT = 4000;
  private static final int MAX_RECOVERY_ROUNDS = 100;

  private final int size;
  private final GateDefect defect;
  private final SplittableRandom random;
  private final Set<String> memberIds;
  private final SimulatedReplica[] replicas;
  private final List<List<Machine>> diskHistories = new ArrayList<>();
  private final SimulatedNetwork network;
  private final SafetyChecker checker = new SafetyChecker();
  private final BitSet rolledBack = new BitSet();
  private final int[] committedCountsAtStart;
  private final @Nullable StopRecord[] stopRecords;
  private final Machine[] idleMachines;
  private int startCount;
  private long valueCount;
  private int recoveredRollbackCount;

  private record Machine(Disk disk, @Nullable StopRecord stopRecord) {}

  private enum Action {
    DELIVER_MESSAGE(100, 600),
    ADVANCE_RECOVERY(10, 60),
    POLL_PEER(0, 10),
    SEND_ENTRIES(2, 30),
    APPEND_COMMAND(0, 6),
    START_ELECTION(0, 1),
    START_ELECTION_IF_CUT_OFF(2, 20),
    ROLL_BACK(0, 4),
    ROLL_BACK_VOTE(0, 30),
    RESTART(0, 1),
    SWITCH_MACHINE(0, 2),
    MOVE_ACROSS_PARTITION(2, 16),
    CHANGE_ONE_WAY_BLOCKS(0, 3),
    TIME_OUT_REPORT(0, 10);

    private final int minWeight;
    private final int maxWeight;

    Action(int minWeight, int maxWeight) {
      this.minWeight = minWeight;
      this.maxWeight = maxWeight;
    }

    int drawWeight(SplittableRandom random) {
      return random.nextInt(minWeight, maxWeight + 1);
    }
  }

  /** A broken guarantee. */
  static final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    Violation(String message) {
      super(message);
    }
  }

  GateSimulation(int size, GateDefect defect, long seed) {
    this.size = size;
    this.defect = defect;
    random = new SplittableRandom(seed);
    memberIds = IntStream.range(0, size).mapToObj(Integer::toString).collect(Collectors.toSet());
    network = new SimulatedNetwork(size, random);
    replicas = new SimulatedReplica[size];
    committedCountsAtStart = new int[size];
    stopRecords = new StopRecord[size];
    idleMachines = new Machine[size];
    Arrays.fill(idleMachines, new Machine(Disk.EMPTY, null));
    for (int index = 0; index < size; index++) {
      diskHistories.add(new ArrayList<>());
      startReplica(index, idleMachines[index]);
    }
  }

  /** Runs the faults, heals them, and returns how many rollbacks recovered during the faults. */
  int runSimulation() {
    if (random.nextInt(4) > 0) {
      recoverGroup();
    }
    List<Action> actions = new ArrayList<>();
    for (Action action : Action.values()) {
      actions.addAll(Collections.nCopies(action.drawWeight(random), action));
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(actions.get(random.nextInt(actions.size())), random.nextInt(size));
    }
    int count = recoveredRollbackCount;
    recoverGroup();
    return count;
  }

  private void runStep(Action action, int index) {
    SimulatedReplica replica = replicas[index];
    switch (action) {
      case DELIVER_MESSAGE -> deliverMessage();
      case ADVANCE_RECOVERY -> replica.advanceRecovery();
      case POLL_PEER -> replica.pollPeer(random.nextInt(size));
      case SEND_ENTRIES -> replica.sendEntries(random.nextInt(2));
      case APPEND_COMMAND -> replica.appendCommand();
      case START_ELECTION -> replica.startElection();
      case START_ELECTION_IF_CUT_OFF -> startElectionIfCutOff(index);
      case ROLL_BACK -> rollBackReplica(index, random.nextInt(diskHistories.get(index).size()));
      case ROLL_BACK_VOTE -> rollBackVote(index);
      case RESTART -> startReplica(index, stopReplica(index));
      case SWITCH_MACHINE -> switchMachine(index);
      case MOVE_ACROSS_PARTITION -> network.moveReplica(index);
      case CHANGE_ONE_WAY_BLOCKS -> network.changeOneWayBlocks();
      case TIME_OUT_REPORT -> replica.timeOutReport(random.nextInt(size));
    }
  }

  private boolean deliverMessage() {
    Optional<SimulatedMessage> message = network.takeMessage();
    message.ifPresent(taken -> replicas[taken.to()].receiveMessage(taken));
    return message.isPresent();
  }

  private void startElectionIfCutOff(int index) {
    if (IntStream.range(0, size)
        .noneMatch(
            peer ->
                (replicas[peer].isLeader() || replicas[peer].isCandidate())
                    && network.isConnected(peer, index))) {
      replicas[index].startElection();
    }
  }

  /** Makes a replica forget a vote in an undecided election, and meet other peers afterwards. */
  private void rollBackVote(int index) {
    int votedFor = replicas[index].getDisk().votedFor();
    if (votedFor >= 0 && votedFor != index && replicas[votedFor].isCandidate()) {
      rollBackReplica(index, Math.min(2, diskHistories.get(index).size() - 1));
      network.moveReplica(index);
    }
  }

  /** Restarts the replica on the disk and the stop record that it had {@code age} writes ago. */
  private void rollBackReplica(int index, int age) {
    if (allowsRollback(index)) {
      List<Machine> history = diskHistories.get(index);
      rolledBack.set(index);
      startReplica(index, history.get(history.size() - 1 - age));
    }
  }

  /** Starts the replica on its other machine, with the disk and the record that it left there. */
  private void switchMachine(int index) {
    if (allowsRollback(index)) {
      Machine target = idleMachines[index];
      idleMachines[index] = stopReplica(index);
      rolledBack.set(index);
      startReplica(index, target);
    }
  }

  private boolean allowsRollback(int index) {
    return rolledBack.get(index) || rolledBack.cardinality() < size / 2;
  }

  /** Half of the stops are crashes, which leave the record of an earlier stop. */
  private Machine stopReplica(int index) {
    Optional<StopRecord> record =
        random.nextBoolean() ? Optional.empty() : replicas[index].stopReplica();
    return new Machine(replicas[index].getDisk(), record.orElse(stopRecords[index]));
  }

  private void startReplica(int index, Machine machine) {
    committedCountsAtStart[index] = checker.countCommitted();
    stopRecords[index] = machine.stopRecord();
    recordDisk(index, machine.disk());
    replicas[index] =
        new SimulatedReplica(
            this, index, startCount++, machine.disk(), machine.stopRecord(), defect);
  }

  /** Liveness: without faults, every replica opens and commits a new entry. */
  private void recoverGroup() {
    network.healLinks();
    int committedCount = checker.countCommitted();
    for (int round = 0; round < MAX_RECOVERY_ROUNDS; round++) {
      if (round % 4 == 0) {
        // Each replica campaigns twice in a row; the first attempt stands for its pre-vote.
        replicas[round / 8 % size].startElection();
      }
      for (SimulatedReplica replica : replicas) {
        replica.advanceRecovery();
        replica.sendEntries(0);
        replica.forceColdStartIfAdvised();
        while (deliverMessage()) {}
      }
      if (Stream.of(replicas).allMatch(r -> r.isOpen() && r.getCommitLength() > committedCount)) {
        return;
      }
    }
    throw new Violation(
        "the group does not recover after the faults have ended: " + List.of(replicas));
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  SafetyChecker getChecker() {
    return checker;
  }

  /** A replica opens only with everything that was committed before it started. */
  void recordOpening(int index) {
    if (replicas[index].getCommitLength() < committedCountsAtStart[index]) {
      throw new Violation("replica " + index + " opened before it caught up");
    }
    if (rolledBack.get(index)) {
      recoveredRollbackCount++;
      rolledBack.clear(index);
    }
  }

  void recordDisk(int index, Disk disk) {
    diskHistories.get(index).add(new Machine(disk, stopRecords[index]));
  }

  long createValue() {
    return ++valueCount;
  }

  int getSize() {
    return size;
  }

  Set<String> getMemberIds() {
    return memberIds;
  }
}
