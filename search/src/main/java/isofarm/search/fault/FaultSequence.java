package isofarm.search.fault;

import isofarm.config.FaultType;
import isofarm.history.step.Action;
import isofarm.search.swarm.SeededRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * An outage of a sandboxed cluster with many faults and few statements. Most bugs of replication
 * need a particular order of faults, and then any commit shows them (journal/fault-sequences.md).
 * Each start or end of a fault is followed by a few {@link ShortTransactions}, and at times a wait.
 */
final class FaultSequence {
  private static final int MIN_FAULT_COUNT = 2;
  private static final int MAX_FAULT_COUNT = 6;

  /** By the number of active faults, the probability that the next change starts another. */
  private static final int[] START_PERCENTS = {100, 45, 20, 0};

  /** A second fault on one node interrupts its recovery from the first. */
  private static final int SAME_NODE_PERCENT = 35;

  /** A restart costs as much as several other faults, so only some sequences have any. */
  private static final int RESTART_PERCENT = 40;

  private static final int LEADER_PERCENT = 35;

  /** The probability that a fault moves to the leader, instead of any other change. */
  private static final int MOVE_PERCENT = 35;

  /** The probability of writes through an isolated node at the start of its isolation. */
  private static final int ISOLATED_WRITE_PERCENT = 50;

  /** Exceeds the commits of the majority during a failover, including the probes. */
  private static final int MAX_ISOLATED_WRITE_COUNT = 12;

  private static final int ACKNOWLEDGED_COMMIT_PERCENT = 60;
  private static final int INTERRUPTED_COMMIT_PERCENT = 50;
  private static final int MAX_INTERRUPTED_COUNT = 4;
  private static final int DEFERRED_KILL_PERCENT = 35;

  /** The messages and file changes of one commit on one node. */
  private static final int MAX_OUTPUT_COUNT = 8;

  /** Which of the target's timers expire before the next change. */
  private enum Wait {
    NONE,
    HEARTBEAT,
    FAILOVER,
    ALL_TIMEOUTS
  }

  private static final int[] WAIT_WEIGHTS_AFTER_START = {35, 10, 40, 15};
  private static final int[] WAIT_WEIGHTS_AFTER_MOVE = {0, 0, 1, 0};
  private static final int[] WAIT_WEIGHTS_AFTER_END = {45, 25, 30, 0};

  private final FaultRun run;
  private final Load load;
  private final Script script;
  private final OutageTimer timer;
  private final ShortTransactions transactions;
  private final SeededRandom random;
  private final List<FaultKind> kinds;

  /** A node stays faulty until the outage has ended, since it may not have caught up. */
  private final Set<Integer> faultyNodes = new TreeSet<>();

  private int remainingFaultCount;
  private int latestNode;

  FaultSequence(FaultRun run, ShortTransactions transactions, SeededRandom random) {
    this.run = run;
    this.transactions = transactions;
    this.random = random;
    load = run.load;
    script = load.script;
    timer = run.timer;
    List<FaultKind> cheapKinds =
        run.types.stream()
            .filter(type -> type != FaultType.KILL && !type.dropsUnsyncedData())
            .map(type -> run.kinds.get(run.types.indexOf(type)))
            .toList();
    kinds = cheapKinds.isEmpty() || random.drawChance(RESTART_PERCENT) ? run.kinds : cheapKinds;
    remainingFaultCount = random.drawInteger(MIN_FAULT_COUNT, MAX_FAULT_COUNT);
  }

  void addInstructions() {
    script.addLoop(this::addChange);
  }

  /** Starts or ends a fault, and returns false instead if the outage has ended. */
  private boolean addChange() {
    if (drawMove()) {
      List<Fault> movedFaults = List.copyOf(load.activeFaults);
      addStart(run.getLeaderOr(0), movedFaults);
      return true;
    }
    int activeCount = Math.min(load.activeFaults.size(), START_PERCENTS.length - 1);
    Optional<Integer> node =
        remainingFaultCount > 0 && random.drawChance(START_PERCENTS[activeCount])
            ? drawNode()
            : Optional.empty();
    if (node.isPresent()) {
      addStart(node.get(), List.of());
    } else if (activeCount > 0) {
      addEnd(random.drawElement(load.activeFaults));
    }
    return node.isPresent() || activeCount > 0;
  }

  /**
   * A node that returns just as the new leader fails takes part in an election before it has caught
   * up. Most rules of consensus concern that election, as in figures 7 and 8 of Ongaro and
   * Ousterhout, "In Search of an Understandable Consensus Algorithm" (2014).
   */
  private boolean drawMove() {
    int leader = run.getLeaderOr(0);
    return remainingFaultCount > 0
        && !load.activeFaults.isEmpty()
        && load.listNodesBelow(Fault.Effect.DEGRADED).contains(leader)
        && (faultyNodes.contains(leader) || faultyNodes.size() < run.maxFaultyNodeCount)
        && random.drawChance(MOVE_PERCENT);
  }

  private Optional<Integer> drawNode() {
    List<Integer> candidates =
        load.listNodesBelow(Fault.Effect.DOWN).stream()
            .filter(
                node -> faultyNodes.contains(node) || faultyNodes.size() < run.maxFaultyNodeCount)
            .toList();
    if (candidates.contains(latestNode) && random.drawChance(SAME_NODE_PERCENT)) {
      return Optional.of(latestNode);
    } else if (candidates.contains(run.getLeaderOr(0)) && random.drawChance(LEADER_PERCENT)) {
      return Optional.of(run.getLeaderOr(0));
    }
    return candidates.isEmpty() ? Optional.empty() : Optional.of(random.drawElement(candidates));
  }

  /** The {@code replacedFaults} end as soon as the new ones have started. */
  private void addStart(int node, List<Fault> replacedFaults) {
    boolean interruptsCommit = random.drawChance(INTERRUPTED_COMMIT_PERCENT);
    List<Fault> faults =
        run.drawFaults(
            run.drawKind(kinds, faultyNodes.isEmpty(), random),
            node,
            faultyNodes,
            interruptsCommit,
            run.estimateMessageCounts(),
            random);
    remainingFaultCount--;
    boolean sharesSubject =
        !Collections.disjoint(Fault.listSubjects(load.activeFaults), Fault.listSubjects(faults));
    if (sharesSubject && replacedFaults.isEmpty()) {
      return;
    }
    latestNode = node;
    faults.forEach(fault -> faultyNodes.add(fault.node()));
    List<Runnable> commits =
        Stream.generate(transactions::addOpenWrite)
            .limit(interruptsCommit ? random.drawInteger(1, MAX_INTERRUPTED_COUNT) : 0)
            .toList();
    transactions.addTask(node);
    if (random.drawChance(ACKNOWLEDGED_COMMIT_PERCENT)) {
      transactions.addWrite(load.drawHealthyNode());
    }
    if (sharesSubject) {
      replacedFaults.forEach(this::addEndSteps);
    }
    List<Action> starts = new ArrayList<>();
    faults.forEach(fault -> starts.addAll(fault.starts()));
    if (interruptsCommit
        && faults.get(0).isPlainKill()
        && random.drawChance(DEFERRED_KILL_PERCENT)) {
      // The node counts as down from here on, and its start completes the kill.
      starts.remove(0);
      script.addAction(
          new Action.Kill(
              node, /* losesPower= */ false, random.drawLogUniform(1, MAX_OUTPUT_COUNT)));
      commits.forEach(Runnable::run);
    }
    starts.forEach(script::addAction);
    script.addInstruction(() -> faults.forEach(load::recordFaultStart));
    script.addInstruction(timer::recordFaultStart);
    commits.forEach(Runnable::run);
    faults.forEach(fault -> fault.changes().forEach(script::addAction));
    if (!sharesSubject) {
      replacedFaults.forEach(this::addEndSteps);
    }
    if (faults.get(0).effect() == Fault.Effect.ISOLATED
        && random.drawChance(ISOLATED_WRITE_PERCENT)) {
      // A leader that has not yet noticed its isolation gets a log that diverges from the others.
      script.addLoop(
          random.drawLogUniform(1, MAX_ISOLATED_WRITE_COUNT),
          () -> {
            transactions.addWrite(node);
            return true;
          });
    }
    script.addInstruction(
        () ->
            addInterval(
                replacedFaults.isEmpty() ? WAIT_WEIGHTS_AFTER_START : WAIT_WEIGHTS_AFTER_MOVE));
  }

  private void addEnd(Fault fault) {
    latestNode = fault.node();
    load.nodes.forEach(transactions::addTask);
    addEndSteps(fault);
    script.addInstruction(timer::recordFaultStart);
    script.addInstruction(() -> addInterval(WAIT_WEIGHTS_AFTER_END));
  }

  private void addEndSteps(Fault fault) {
    script.addInstruction(() -> load.activeFaults.remove(fault));
    fault.ends().forEach(script::addAction);
  }

  private void addInterval(int[] waitWeights) {
    if (2 * load.listNodesBelow(Fault.Effect.DOWN).size() <= load.nodes.size()) {
      return;
    }
    addTransactions(1);
    Wait wait = Wait.values()[random.drawWeightedIndex(waitWeights)];
    if (wait == Wait.HEARTBEAT) {
      timer.addHeartbeatWait();
    } else if (wait != Wait.NONE) {
      timer.addFailoverWait(() -> run.addLeaderChange(faultyNodes));
      addTransactions(3);
    }
    if (wait == Wait.ALL_TIMEOUTS) {
      timer.addTimeoutWait(random);
      addTransactions(1);
    }
  }

  private void addTransactions(int maxWriteCount) {
    load.addProgramSteps();
    script.addInstruction(transactions::addReads);
    script.addInstruction(() -> transactions.addWrites(maxWriteCount, latestNode));
    timer.addElapsedTime();
  }
}
