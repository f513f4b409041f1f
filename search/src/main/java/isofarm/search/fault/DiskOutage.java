package isofarm.search.fault;

import isofarm.config.FaultType;
import isofarm.history.step.Action;
import isofarm.history.step.Action.Kill.Output;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * An outage of a sandboxed run that aims a power loss or a disk error at one disk call of a commit,
 * a task or a recovery. It has up to three phases on the same nodes. Each arms a fault, sends work
 * that makes disk calls, and restarts the nodes.
 */
final class DiskOutage {
  private static final int MAX_PHASE_COUNT = 3;
  private static final int MAX_WORK_COUNT = 12;

  /** A minimal round has about this many steps. */
  private static final int ROUND_STEP_COUNT = 16;

  /** Timers that flush or sync in the background usually have a period of up to a second. */
  private static final int MAX_SLEEP_MILLIS = 1_500;

  /** The time for which a restarted node runs towards a fault. Its death does not end that wait. */
  private static final int RECOVERY_MILLIS = 1_000;

  /** A recovery repairs, rewrites and syncs several files. */
  private static final int RECOVERY_WORK_COUNT = 12;

  // The steps of the main stream that may lead to a flush or a compaction.
  private static final int MIN_LOAD_STEP_COUNT = 100;
  private static final int MAX_LOAD_STEP_COUNT = 1_500;

  private final FaultRun run;
  private final Load load;
  private final Script script;
  private final OutageSettings settings;
  private final Probes probes;
  private final SeededRandom random;
  private final List<Integer> nodes = new ArrayList<>();

  DiskOutage(FaultRun run, OutageSettings settings, Probes probes, SeededRandom random) {
    this.run = run;
    this.settings = settings;
    this.probes = probes;
    this.random = random;
    load = run.load;
    script = load.script;
    List<Integer> candidates = new ArrayList<>(load.nodes);
    random.shuffleElements(candidates);
    nodes.add(random.drawChance(50) ? run.getLeaderOr(candidates.get(0)) : candidates.get(0));
    candidates.removeAll(nodes);
    // A replica's peers restore what it has lost, unless they fail too.
    nodes.addAll(candidates.subList(0, random.drawChance(50) ? run.maxFaultyNodeCount - 1 : 0));
  }

  void addInstructions() {
    addWork(random.drawIndex(4), false);
    boolean isRecovering = false;
    for (int phase = 1; ; phase++) {
      FaultType type = phase == 1 ? run.chooseFirstType(drawType(true)) : drawType(false);
      int workCount = isRecovering ? random.drawIndex(2) : random.drawLogUniform(1, MAX_WORK_COUNT);
      if (type == FaultType.DISK_ERROR) {
        addErrorPhase(workCount, isRecovering);
      } else {
        addKillPhase(type == FaultType.POWER_LOSS, workCount, isRecovering);
      }
      if (phase == MAX_PHASE_COUNT || (type != FaultType.KILL && random.drawChance(60))) {
        return;
      }
      isRecovering = random.drawChance(50);
      if (!isRecovering) {
        addRecoveryWaits();
        addLatestRead();
      }
    }
  }

  /**
   * A plain kill leaves unsynced data, which the recovery may read and the next phase then drop.
   */
  private FaultType drawType(boolean isFirst) {
    return isFirst && run.types.contains(FaultType.KILL) && random.drawChance(15)
        ? FaultType.KILL
        : random.drawElement(run.types.stream().filter(FaultType::dropsUnsyncedData).toList());
  }

  private void addKillPhase(boolean losesPower, int workCount, boolean isRecovering) {
    Output output =
        isRecovering || random.drawChance(75)
            ? Output.values()[random.drawWeightedIndex(new int[] {35, 45, 10, 10})]
            : null;
    if (output != null) {
      int size = workCount + (isRecovering ? RECOVERY_WORK_COUNT : 0);
      int maxCount =
          switch (output) {
            case ANY -> 8 * size;
            case SYNC -> 2 * size;
            case RENAME, DELETION -> 3;
          };
      for (int node : nodes) {
        script.addAction(
            drawKill(node, losesPower).withOutputCount(output, random.drawLogUniform(1, maxCount)));
      }
    }
    if (isRecovering) {
      addRecoveryWaits();
    }
    boolean needsTask = output == Output.RENAME || output == Output.DELETION;
    addWork(workCount, needsTask);
    if (needsTask && !isRecovering) {
      addLoadUntilKill();
    }
    if (output == null) {
      nodes.forEach(node -> script.addAction(drawKill(node, losesPower)));
    }
    addStarts();
  }

  private void addErrorPhase(int workCount, boolean isRecovering) {
    int size = workCount + (isRecovering ? RECOVERY_WORK_COUNT : 0);
    nodes.forEach(node -> script.addAction(DiskErrorFault.drawError(node, 2 * size, random)));
    if (isRecovering) {
      addRecoveryWaits();
    }
    addWork(workCount, false);
    if (run.types.contains(FaultType.POWER_LOSS) && random.drawChance(30)) {
      nodes.forEach(node -> script.addAction(drawKill(node, /* losesPower= */ true)));
      addStarts();
    } else {
      nodes.forEach(node -> script.addAction(new Action.RepairDisk(node)));
    }
  }

  private Action.Kill drawKill(int node, boolean losesPower) {
    Action.Kill kill = new Action.Kill(node, losesPower);
    return losesPower ? kill.withLoss(PowerLossFault.drawLoss(random)) : kill;
  }

  private void addStarts() {
    for (int node : nodes) {
      script.addAction(new Action.Start(node));
      script.addInstruction(() -> load.connections.recordKill(node));
    }
  }

  /** The nodes of a cluster recover at the same time, so one wait serves all. */
  private void addRecoveryWaits() {
    script.addAction(new Action.AwaitRecovery(nodes.get(0), RECOVERY_MILLIS));
  }

  /** A write that is read after one recovery must survive the next. */
  private void addLatestRead() {
    List<String> keys = probes.getKeys();
    if (!keys.isEmpty()) {
      probes.addRead(nodes.get(0), keys.get(keys.size() - 1));
    }
  }

  private void addWork(int count, boolean prefersTasks) {
    int node = nodes.get(0);
    int taskWeight = run.tasks.isEmpty() ? 0 : prefersTasks ? 60 : 20;
    for (int index = 0; index < count; index++) {
      switch (random.drawWeightedIndex(new int[] {45, 20, 10, 5, taskWeight, taskWeight / 3})) {
        case 0 -> probes.addWrite(node);
        case 1 -> addRound(node);
        case 2 -> addConcurrentRounds(node);
        case 3 -> script.addAction(new Action.Sleep(random.drawLogUniform(1, MAX_SLEEP_MILLIS)));
        case 4 -> load.addProgram(node, List.of(drawTask()));
        default -> {
          load.addRacingTask(node, drawTask());
          probes.addWrite(node);
          script.addInstruction(script::endRace);
        }
      }
      load.addProgramSteps();
    }
  }

  /** A target without tasks renames and deletes files only once it has enough data or time. */
  private void addLoadUntilKill() {
    int stepLimit = random.drawLogUniform(MIN_LOAD_STEP_COUNT, MAX_LOAD_STEP_COUNT);
    int sleepMillis = random.drawLogUniform(MAX_SLEEP_MILLIS / 10, MAX_SLEEP_MILLIS);
    script.addInstruction(
        () -> {
          int closedCount = load.getClosedReplyCount();
          script.addLoop(
              stepLimit / MIN_LOAD_STEP_COUNT,
              () -> {
                script.addLoop(
                    MIN_LOAD_STEP_COUNT,
                    () -> load.getClosedReplyCount() == closedCount && load.advanceMain());
                script.addAction(new Action.Sleep(sleepMillis));
                return load.getClosedReplyCount() == closedCount && !load.isMainFinished();
              });
        });
  }

  private Request drawTask() {
    return new Request(Verb.MAINTAIN, random.drawElement(run.tasks), "");
  }

  /** A round has the run's value sizes, so its writes can span sectors and blocks. */
  private void addRound(int node) {
    script.addInstruction(
        () ->
            load.startRound(settings::adjustRound, () -> node)
                .ifPresent(
                    round ->
                        script.addLoop(
                            4 * ROUND_STEP_COUNT, () -> load.advanceStream(round, false))));
  }

  /** Commits that arrive together share a sync. */
  private void addConcurrentRounds(int node) {
    for (int count = 0; count < 3; count++) {
      script.addInstruction(() -> load.startRound(settings::adjustRound, () -> node));
    }
    load.addUnscheduledSteps(ROUND_STEP_COUNT);
  }
}
