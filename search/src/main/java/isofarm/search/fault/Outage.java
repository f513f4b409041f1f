package isofarm.search.fault;

import isofarm.execution.Release;
import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.fault.Connections.Connection;
import isofarm.search.fault.OutageSettings.Length;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * A sequence of faults with the load around them, from a healthy target until all faults have
 * ended.
 */
final class Outage {
  /** A held round has up to three open transactions, so these fit into the run's connections. */
  private static final int HELD_ROUND_COUNT = 10;

  /** A minimal round has about this many steps. */
  private static final int ROUND_STEP_COUNT = 16;

  private static final int READ_COUNT = 4;

  /** A flush typically syncs its new file, the directory and a manifest. */
  private static final int TASK_SYNC_COUNT = 3;

  /** A quarter of the draws isolate a node, so this many miss that with probability 0.0001. */
  private static final int MEASUREMENT_DRAW_COUNT = 32;

  /** The other faults are on a random node, so two thirds hit the leader of three nodes. */
  private static final int LEADER_PERCENT = 50;

  /** The other sessions of held rounds are on a random node. */
  private static final int FIRST_NODE_SESSION_PERCENT = 35;

  private static final int DEFERRED_KILL_PERCENT = 50;
  private static final int RECOVERY_KILL_PERCENT = 12;
  private static final int ISOLATED_RETURN_PERCENT = 25;

  /** The messages and file changes of the held commits on one node, or of a small recovery. */
  private static final int MAX_OUTPUT_COUNT = 48;

  private final FaultRun run;
  private final Load load;
  private final Script script;
  private final OutageTimer timer;
  private final SeededRandom random;

  /** Chooses the faults. The load does not draw from it, because its draws depend on replies. */
  private final SeededRandom faultRandom;

  private final OutageSettings settings;
  private final Probes probes;

  private final List<RoundStream> heldRounds = new ArrayList<>();

  /** The keys of the commits that were acknowledged just before the first fault, latest first. */
  private final Deque<String> acknowledgedKeys = new ArrayDeque<>();

  /** The keys of the other held commits, in the order of their release. */
  private final List<String> interruptedKeys = new ArrayList<>();

  /** A node stays faulty until the outage has ended, since it may not have caught up. */
  private final Set<Integer> faultyNodes = new TreeSet<>();

  /** What to add just before the end of a fault. */
  private final Map<Fault, Runnable> probesByFault = new HashMap<>();

  private final boolean needsMeasurement;

  /** The node of the first fault. */
  private final int firstNode;

  private int startedCount;
  private boolean hasHadLongestInterval;

  Outage(FaultRun run, OutageSettings settings, Probes probes, SeededRandom faultRandom) {
    this.faultRandom = faultRandom;
    this.run = run;
    this.settings = settings;
    this.probes = probes;
    load = run.load;
    script = load.script;
    timer = run.timer;
    random = run.random;
    needsMeasurement = timer.getMeasuredTimeouts() == null && load.nodes.size() > 2;
    int randomNode = faultRandom.drawElement(load.nodes);
    firstNode =
        needsMeasurement || faultRandom.drawChance(LEADER_PERCENT)
            ? run.getLeaderOr(randomNode)
            : randomNode;
  }

  /**
   * Returns the keys of the held commits and of the probes. Each round reads its other keys itself.
   */
  List<String> listWrittenKeys() {
    Set<String> keys = new LinkedHashSet<>(acknowledgedKeys);
    keys.addAll(interruptedKeys);

    keys.addAll(probes.getKeys());
    return List.copyOf(keys);
  }

  void addInstructions() {
    // A restart alone is short, and mostly tests the last commit.
    int roundCount =
        load.nodes.size() == 1 || run.isDense
            ? random.drawLogUniform(1, HELD_ROUND_COUNT)
            : HELD_ROUND_COUNT;
    for (int count = 0; count < roundCount; count++) {
      script.addInstruction(
          () ->
              startRound(
                      () ->
                          random.drawChance(FIRST_NODE_SESSION_PERCENT)
                              ? firstNode
                              : random.drawElement(load.nodes))
                  .ifPresent(
                      round ->
                          script.addLoop(
                              () -> !holdRound(round) && run.advanceMeasuredRound(round))));
    }
    script.addInstruction(this::addAcknowledgedCommits);
    script.addInstruction(this::addFirstFault);
  }

  private Optional<RoundStream> startRound(IntSupplier nodeSupplier) {
    return load.startRound(settings::adjustRound, nodeSupplier);
  }

  /**
   * Mostly holds {@code round} if its next statement changes durable state, and returns whether it
   * did.
   */
  private boolean holdRound(RoundStream round) {
    Release next = round.peekRelease();
    if (next == null || !next.isRequest()) {
      return false;
    }
    int percent =
        switch (next.request().verb()) {
          case COMMIT -> listNextKeys(round).isEmpty() ? 0 : 65;
          case RESUME, ROLLBACK, MAINTAIN -> 10;
          default -> 0;
        };
    return random.drawChance(percent) && heldRounds.add(round);
  }

  private static List<String> listNextKeys(RoundStream round) {
    Connection connection = round.findNextConnection();
    return connection == null ? List.of() : List.copyOf(connection.writtenKeys);
  }

  private void addAcknowledgedCommits() {
    random.shuffleElements(heldRounds);
    addTasks(random.drawElement(load.nodes));
    boolean isInsideTask = settings.workload().isEnabled(Parameter.COMMITS_IN_TASK);
    List<RoundStream> rounds =
        heldRounds.stream()
            .filter(round -> isInsideTask || random.drawChance(settings.acknowledgedPercent()))
            .toList();
    heldRounds.removeAll(rounds);
    rounds.forEach(round -> listNextKeys(round).forEach(acknowledgedKeys::addFirst));
    if (isInsideTask) {
      addCommitsInsideTask(rounds);
    } else {
      rounds.forEach(round -> addHeldStatement(round, settings.isUnscheduled(), 90));
    }
    script.addInstruction(script::endRace);
  }

  /** Ends the commits of {@code rounds} during a task. Those with pause points begin before it. */
  private void addCommitsInsideTask(List<RoundStream> rounds) {
    for (RoundStream round : rounds) {
      Connection connection = round.findNextConnection();
      if (connection != null && connection.state.hasYieldsOn()) {
        addHeldStatement(round, false, 30);
      }
    }
    // A task that finds no new write usually does nothing.
    probes.addWrite(firstNode);
    Request task = new Request(Verb.MAINTAIN, random.drawElement(run.tasks), "");
    if (run.kinds.stream().anyMatch(SlowDiskFault.class::isInstance)) {
      // Unlike a race, a held sync stops the task at the same point in every replay.
      Action.HoldSync hold = new Action.HoldSync(firstNode, random.drawIndex(TASK_SYNC_COUNT), 1);
      script.addAction(hold);
      load.addProgram(firstNode, List.of(task));
      rounds.forEach(round -> addHeldStatement(round, false, 90));
      script.addAction(hold.createEnd());
    } else {
      load.addRacingTask(firstNode, task);
      rounds.forEach(round -> addHeldStatement(round, true, 90));
    }
  }

  /**
   * Releases the held statement of {@code round}, which passes each pause point with a probability
   * of {@code resumePercent} in 100.
   */
  private void addHeldStatement(RoundStream round, boolean races, int resumePercent) {
    script.addInstruction(() -> load.advanceStream(round, races));
    script.addLoop(
        () ->
            round.hasConnection(each -> each.state.isPaused() && !each.isOutstanding)
                && random.drawChance(resumePercent)
                && load.advanceStream(round, races));
  }

  /**
   * Adds a task on {@code node}, and after each task another, with the probability that the
   * settings give.
   */
  private void addTasks(int node) {
    while (random.drawChance(settings.workload().getValue(Parameter.MAINTENANCE) * 2 / 3)) {
      load.addProgram(node, List.of(new Request(Verb.MAINTAIN, random.drawElement(run.tasks), "")));
    }
  }

  /**
   * The remaining commits follow the fault, unless their node could then no longer receive them.
   */
  private void addFirstFault() {
    // The commit with the most keys has the most phases between which a link can stall.
    heldRounds.sort(Comparator.comparing(round -> listNextKeys(round).size() < 2));
    Connection first = heldRounds.isEmpty() ? null : heldRounds.get(0).findNextConnection();

    List<Fault> faults =
        needsMeasurement
            ? drawMeasuredFaults(firstNode)
            : drawFaults(
                firstNode, first == null ? Map.of() : run.getCommitMessageCounts(first.node));
    Fault.Effect effect = faults.get(0).effect();
    boolean stopsNode = effect.compareTo(Fault.Effect.SUSPENDED) >= 0;
    boolean defersKill =
        timer.isSandboxed()
            && faults.get(0).isPlainKill()
            && !heldRounds.isEmpty()
            && !needsMeasurement
            && faultRandom.drawChance(DEFERRED_KILL_PERCENT);
    if (defersKill) {
      script.addAction(drawDeferredKill(firstNode));
    }
    // A commit stops at a pause point by itself. Without one, only a race or a deferred kill puts
    // the fault inside it.
    boolean races =
        settings.isUnscheduled()
            || (!defersKill && stopsNode && random.drawChance(load.nodes.size() == 1 ? 80 : 35));
    List<RoundStream> laterRounds = new ArrayList<>();
    for (RoundStream round : heldRounds) {
      interruptedKeys.addAll(listNextKeys(round));
      Connection connection = round.findNextConnection();
      boolean pauses = stopsNode && connection != null && connection.state.hasYieldsOn();
      if (defersKill) {
        addHeldStatement(round, races, 100);
      } else if (races || pauses) {
        addHeldStatement(round, !pauses, 55);
      } else {
        laterRounds.add(round);
      }
    }
    if (defersKill) {
      // The node counts as down from here on, and its start completes the kill.
      Fault kill = faults.get(0);
      addFaultStarts(
          Stream.concat(
                  Stream.of(new Fault(kill.node(), effect, List.of(), List.of(), kill.ends())),
                  faults.stream().skip(1))
              .toList());
    } else {
      addFaultStarts(faults);
    }
    if (faults.get(0).starts().stream().anyMatch(Action.DiskHold.class::isInstance)) {
      // The hold then pauses a flush or a checkpoint, inside which the remaining commits run.
      addTasks(firstNode);
    }
    script.addInstruction(
        () -> {
          if (!load.listNodesBelow(Fault.Effect.DOWN).isEmpty()) {
            laterRounds.forEach(round -> addHeldStatement(round, false, 90));
          }
        });
    faults.forEach(fault -> fault.changes().forEach(script::addAction));
    // Any other node can become the leader before it knows of the latest commit.
    script.addInstruction(
        () ->
            acknowledgedKeys.stream()
                .limit(1)
                .forEach(
                    key ->
                        load.listNodesBelow(Fault.Effect.ISOLATED)
                            .forEach(node -> probes.addRead(node, key))));
    if (needsMeasurement && faults.size() == 1 && effect != Fault.Effect.DEGRADED) {
      script.addInstruction(this::addKeyReads);
      if (!stopsNode) {
        probes.addWrite(firstNode);
      }
      hasHadLongestInterval = true;
      startedCount = settings.faultCount();
      timer.addMeasurement(
          () -> {
            addFailoverWait();
            addLoad();
          });
    }
    script.addInstruction(this::addInterval);
  }

  private Action drawDeferredKill(int node) {
    return new Action.Kill(
        node, /* losesPower= */ false, faultRandom.drawLogUniform(1, MAX_OUTPUT_COUNT));
  }

  /** Prefers an isolated node, since its own statements then wait for their timeout. */
  private List<Fault> drawMeasuredFaults(int node) {
    return Stream.generate(() -> drawFaults(node, Map.of()))
        .limit(MEASUREMENT_DRAW_COUNT)
        .min(
            Comparator.comparing(
                    (List<Fault> faults) -> faults.get(0).effect() != Fault.Effect.ISOLATED)
                .thenComparing(List::size))
        .orElseThrow();
  }

  private List<Fault> drawFaults(int node, Map<List<Integer>, Integer> commitMessageCounts) {
    return run.drawFaults(
        run.drawKind(run.kinds, startedCount == 0, faultRandom),
        node,
        faultyNodes,
        startedCount == 0 && !heldRounds.isEmpty() && !needsMeasurement,
        commitMessageCounts,
        faultRandom);
  }

  private void addFaultStarts(List<Fault> faults) {
    startedCount++;
    for (Fault fault : faults) {
      faultyNodes.add(fault.node());
      if (fault.effect() == Fault.Effect.SUSPENDED && load.nodes.size() > 1) {
        probesByFault.put(fault, probes.addVisibilityProbeStart(fault.node()));
      }
      fault.starts().forEach(script::addAction);
      script.addInstruction(() -> load.recordFaultStart(fault));
    }
    script.addInstruction(timer::recordFaultStart);
  }

  /**
   * Adds the load and the waits up to the next start or end of a fault, and then the rest of the
   * outage.
   */
  private void addInterval() {
    if (load.activeFaults.isEmpty()) {
      // A wait for recovery would hide what the nodes answer while they catch up.
      if (random.drawChance(60)) {
        addLoad();
      }
    } else if (2 * load.listNodesBelow(Fault.Effect.DOWN).size() > load.nodes.size()) {
      Length length = drawLength();
      addLoad();
      if (length != Length.BRIEF) {
        addFailoverWait();
        addLoad();
      }
      if (length == Length.ALL_TIMEOUTS) {
        timer.addTimeoutWait(random);
        addLoad();
      }
    }
    script.addInstruction(this::addNextChange);
  }

  private void addFailoverWait() {
    timer.addFailoverWait(() -> run.addLeaderChange(faultyNodes));
  }

  private Length drawLength() {
    if (hasHadLongestInterval || (startedCount < settings.faultCount() && random.drawChance(60))) {
      return Length.BRIEF;
    }
    // A single node has no failover, so few of its bugs need a timer to expire while it runs.
    if (load.nodes.size() == 1
        && !load.listNodesBelow(Fault.Effect.SUSPENDED).isEmpty()
        && random.drawChance(85)) {
      return Length.BRIEF;
    }
    hasHadLongestInterval = true;
    return settings.length();
  }

  private void addNextChange() {
    if (startedCount < settings.faultCount()
        && (load.activeFaults.isEmpty() || random.drawChance(75))) {

      script.addInstruction(this::addFurtherFault);
    } else if (!load.activeFaults.isEmpty()) {
      addFaultEnd();
    }
  }

  /** Starts a fault on processes and links that have none, or else ends a fault. */
  private void addFurtherFault() {
    List<Integer> candidates =
        load.listNodesBelow(Fault.Effect.SUSPENDED).stream()
            .filter(
                node -> faultyNodes.contains(node) || faultyNodes.size() < run.maxFaultyNodeCount)
            .toList();
    Set<String> activeSubjects = Fault.listSubjects(load.activeFaults);
    for (int attempt = 0; attempt < run.kinds.size() && !candidates.isEmpty(); attempt++) {
      int leader = run.getLeaderOr(0);
      int node =
          candidates.contains(leader) && random.drawChance(LEADER_PERCENT)
              ? leader
              : random.drawElement(candidates);
      List<Fault> faults = drawFaults(node, Map.of());
      if (Collections.disjoint(activeSubjects, Fault.listSubjects(faults))) {
        addTasks(node);
        addFaultStarts(faults);
        script.addInstruction(this::addInterval);
        return;
      }
    }
    addFaultEnd();
  }

  /**
   * Mostly ends the latest fault, so that a node returns while an earlier fault still holds
   * commits.
   */
  private void addFaultEnd() {
    int count = load.activeFaults.size();
    Fault fault =
        load.activeFaults.get(random.drawChance(70) ? count - 1 : random.drawIndex(count));
    probesByFault.getOrDefault(fault, () -> {}).run();
    if (timer.isSandboxed()
        && fault.effect().compareTo(Fault.Effect.SUSPENDED) >= 0
        && random.drawChance(ISOLATED_RETURN_PERCENT)) {
      addPartition(fault.node());
    }
    script.addInstruction(() -> load.activeFaults.remove(fault));
    fault.ends().forEach(script::addAction);
    if (timer.isSandboxed() && fault.isPlainKill() && random.drawChance(RECOVERY_KILL_PERCENT)) {
      script.addAction(drawDeferredKill(fault.node()));
      script.addAction(new Action.AwaitRecovery(fault.node(), timer.getFailoverTimeoutMillis()));
      fault.ends().forEach(script::addAction);
    }
    script.addInstruction(this::addInterval);
  }

  /** A node that returns behind a partition serves clients before its peers correct its state. */
  private void addPartition(int node) {
    List<Integer> peers = load.nodes.stream().filter(peer -> peer != node).toList();
    for (FaultKind kind : run.kinds) {
      if (kind instanceof PartitionFault) {
        List<Fault> faults =
            kind.drawFaults(
                new FaultSite(
                    node,
                    peers,
                    List.of(),
                    /* precedesCommits= */ false,
                    Map.of(),
                    /* needsAllPeers= */ true,
                    /* isSandboxed= */ true),
                random);
        if (Collections.disjoint(
            Fault.listSubjects(load.activeFaults), Fault.listSubjects(faults))) {
          addFaultStarts(faults);
        }
      }
    }
  }

  /**
   * Probes the nodes, continues some rounds and starts a new one. The other rounds stay open for a
   * later interval.
   */
  private void addLoad() {
    load.addProgramSteps();
    script.addInstruction(this::addKeyReads);
    timer.addElapsedTime();
    script.addInstruction(
        () -> {
          if (load.listNodesBelow(Fault.Effect.SUSPENDED).isEmpty()) {
            return;
          }
          List<Integer> liveNodes = load.listNodesBelow(Fault.Effect.DOWN);
          List<Integer> suspects = liveNodes.stream().filter(faultyNodes::contains).toList();
          probes.addVisibilityProbe(
              List.of(random.drawElement(suspects.isEmpty() ? liveNodes : suspects)));
          timer.addElapsedTime();
          Optional<RoundStream> newRound =
              startRound(
                  () ->
                      random.drawChance(50)
                          ? load.drawHealthyNode()
                          : random.drawElement(load.nodes));
          if (settings.isUnscheduled()) {
            load.addUnscheduledSteps(ROUND_STEP_COUNT);
            return;
          }
          for (RoundStream round : load.rounds) {
            if (newRound.equals(Optional.of(round))
                || random.drawChance(
                    round.isBlocked() && startedCount >= settings.faultCount() ? 45 : 15)) {
              script.addLoop(ROUND_STEP_COUNT, () -> load.advanceStream(round, false));
            }
          }
        });
    load.addProgramSteps();
    timer.addElapsedTime();
  }

  /** Reads the keys of the commits around the first fault. */
  private void addKeyReads() {
    List<Integer> liveNodes = load.listNodesBelow(Fault.Effect.DOWN);
    List<String> keys = new ArrayList<>(acknowledgedKeys.stream().limit(READ_COUNT / 2).toList());
    while (keys.size() < READ_COUNT && !interruptedKeys.isEmpty()) {
      keys.add(interruptedKeys.get(random.drawLogUniform(1, interruptedKeys.size()) - 1));
    }
    keys.forEach(
        key ->
            probes.addRead(
                random.drawChance(60) ? load.drawHealthyNode() : random.drawElement(liveNodes),
                key));
  }
}
