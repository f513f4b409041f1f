package isofarm.search.preempt;

import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.Release;
import isofarm.history.step.Action;
import isofarm.search.dispatch.ProgramRunner;
import isofarm.search.dispatch.ProgramRunner.Cursor;
import isofarm.search.fault.PowerLossFault;
import isofarm.search.preempt.Segment.Kind;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.workload.ScenarioPrograms;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The segments of one run's scenarios that start background work, or a recovery. */
final class Stimuli {
  /** Fires every timer of up to a second, whatever its phase. */
  static final int SLEEP_MILLIS = 1_100;

  private static final int MAX_FINAL_SLEEP_MILLIS = 11_000;
  private static final int NODE = 1;
  private static final int MAX_FILLER_COUNT = 40;

  /** The fillers in a row. Larger buffers of a target fill over several scenarios. */
  private static final List<Integer> FILLER_COUNTS =
      List.of(1, 2, 2, 2, 3, 3, 3, 4, 4, 5, 6, 8, 12, 24);

  /** A restart takes as long as several scenarios, or as hundreds. */
  private static final List<Integer> RESTART_PERCENTS = List.of(1, 4, 12);

  /** A race with a checkpoint or with the removal of a log shows only after a recovery. */
  private static final int BACKGROUND_RESTART_FACTOR = 4;

  /** By run. The larger one suits buffers of a megabyte. */
  private static final List<Integer> FILLER_FACTORS = List.of(1, 1, 1, 1, 1, 6);

  private final ProgramRunner runner;
  private final SeededRandom random;
  private final SleepBudget sleeps;
  private final TargetSpec target;
  private final List<FaultType> killTypes;
  private final int fillerFactor;
  private final int restartPercent;
  private final int fillerKeyCount;
  private int fillerCount;

  Stimuli(
      ProgramRunner runner,
      SleepBudget sleeps,
      TargetSpec target,
      boolean usesFillers,
      SeededRandom random) {
    this.runner = runner;
    this.sleeps = sleeps;
    this.target = target;
    this.random = random;
    killTypes =
        target.faults().stream()
            .filter(type -> type == FaultType.KILL || type == FaultType.POWER_LOSS)
            .toList();
    fillerFactor = usesFillers ? random.drawElement(FILLER_FACTORS) : 0;
    // Few keys keep compactions cheap, and many fill the levels.
    fillerKeyCount = random.drawChance(70) ? 4 : Integer.MAX_VALUE;
    restartPercent = killTypes.isEmpty() ? 0 : random.drawElement(RESTART_PERCENTS);
  }

  /** Returns background work whose sleep, if it has one, is shorter than a suspension. */
  Segment drawBriefStimulus(ScenarioPrograms programs) {
    if (programs.hasTasks() && random.drawChance(60)) {
      return createTasks(programs);
    }
    Segment fillers = createFillers(programs, drawFillerCount());
    return random.drawChance(25) ? fillers : fillers.appendSegment(createBriefSleep());
  }

  /** The same without fillers. */
  Segment drawCheapStimulus(ScenarioPrograms programs) {
    if (!programs.hasTasks() || random.drawChance(20)) {
      return createBriefSleep();
    }
    Segment tasks = createTasks(programs);
    return random.drawChance(50) ? tasks : tasks.appendSegment(createBriefSleep());
  }

  private static Segment createBriefSleep() {
    return Segment.ofActions(Kind.STIMULUS, List.of(new Action.Sleep(SLEEP_MILLIS)));
  }

  /** Returns background work in which a thread can be suspended. */
  Segment drawStimulus(ScenarioPrograms programs) {
    if (programs.hasTasks() && random.drawChance(60)) {
      return createTasks(programs);
    }
    return createFillers(programs, random.drawChance(10) ? 0 : drawFillerCount())
        .appendSegment(drawSleep());
  }

  /** Returns an empty segment if the run cannot afford a sleep. */
  Segment drawSleep() {
    int millis = sleeps.drawSleepMillis();
    return Segment.ofActions(
        Kind.STIMULUS, millis == 0 ? List.of() : List.of(new Action.Sleep(millis)));
  }

  /**
   * Returns a sleep in which most periodic jobs run again, such as one that evicts a lost write.
   */
  Segment drawFinalSleep() {
    int millis = random.drawLogUniform(2 * SLEEP_MILLIS, MAX_FINAL_SLEEP_MILLIS);
    return Segment.ofActions(Kind.STIMULUS, List.of(new Action.Sleep(millis)));
  }

  Segment drawLongSleep() {
    return Segment.ofActions(Kind.STIMULUS, List.of(new Action.Sleep(sleeps.drawLongMillis())));
  }

  private int drawFillerCount() {
    return Math.min(MAX_FILLER_COUNT, fillerFactor * random.drawElement(FILLER_COUNTS));
  }

  Segment createTasks(ScenarioPrograms programs) {
    return new Segment(
        Kind.STATEMENTS, runner.createCursor(programs.createTasks())::releaseStatement);
  }

  /** Each filler is a program of its own, so that a suspension leaves no later one pending. */
  private Segment createFillers(ScenarioPrograms programs, int count) {
    return new Segment(
        Kind.STIMULUS,
        new Supplier<>() {
          private int remainingCount = count;
          private @Nullable Cursor cursor;

          @Override
          public @Nullable Release get() {
            if ((cursor == null || cursor.countRemainingStatements() == 0)
                && remainingCount-- > 0) {
              cursor = runner.createCursor(programs.createFiller(fillerCount++ % fillerKeyCount));
            }
            return cursor == null ? null : cursor.releaseStatement();
          }
        });
  }

  /** Returns a kill or a power loss with its recovery; mostly, and without such faults, nothing. */
  List<Segment> drawRestart(boolean followsBackgroundWork) {
    if (!random.drawChance(
        restartPercent * (followsBackgroundWork ? BACKGROUND_RESTART_FACTOR : 1))) {
      return List.of();
    }
    Action kill =
        random.drawElement(killTypes) == FaultType.KILL
            ? new Action.Kill(NODE)
            : new Action.Kill(NODE, /* losesPower= */ true)
                .withLoss(PowerLossFault.drawLoss(random));
    return List.of(
        Segment.ofActions(
            Kind.STATEMENTS,
            List.of(
                kill,
                new Action.Start(NODE),
                new Action.AwaitRecovery(NODE, (int) target.startTimeout().toMillis()))),
        new Segment(
            Kind.STATEMENTS,
            () -> {
              runner.replaceSessions();
              return null;
            }));
  }
}
