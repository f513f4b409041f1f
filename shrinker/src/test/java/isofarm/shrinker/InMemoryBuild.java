package isofarm.shrinker;

import isofarm.base.Json;
import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.Replayer;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.server.Database;
import isofarm.target.Instance;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;

/** A seeded, synchronous replayer on one configuration of the stand-in's engine. */
final class InMemoryBuild implements Replayer {
  private final EngineKind engine;
  private final Set<Bug> bugs;
  private SplittableRandom random = new SplittableRandom(1);
  private double timerAbortProbability;
  private int parallelism = 1;
  private InMemoryDriver reusedDriver;

  InMemoryBuild(EngineKind engine, Set<Bug> bugs) {
    this.engine = engine;
    this.bugs = bugs;
  }

  static InMemoryBuild withBugs(Bug first, Bug... others) {
    return new InMemoryBuild(first.getEngine(), EnumSet.of(first, others));
  }

  InMemoryBuild withoutBugs() {
    return new InMemoryBuild(engine, Set.of());
  }

  InMemoryBuild setSeed(long seed) {
    random = new SplittableRandom(seed);
    return this;
  }

  /** Makes the share {@code drift} of replays with 8 statements after their BEGINs diverge. */
  InMemoryBuild setDrift(double drift) {
    timerAbortProbability = 1 - Math.pow(1 - drift, 1.0 / 8);
    return this;
  }

  InMemoryBuild setParallelism(int newParallelism) {
    parallelism = newParallelism;
    return this;
  }

  IsolationLevel getIsolation() {
    return engine == EngineKind.SNAPSHOT
        ? IsolationLevel.SNAPSHOT_ISOLATION
        : IsolationLevel.SERIALIZABLE;
  }

  ConsistencyModel getModel() {
    return ConsistencyModel.parseName(getIsolation().toString());
  }

  CauseClassifier createClassifier() {
    return new CauseClassifier(getModel(), getIsolation(), startInstance().getInfo());
  }

  Shrinker createShrinker(CauseClassifier classifier, Replayer replayer, ShrinkListener listener) {
    return new Shrinker(getModel(), startInstance().getInfo(), classifier, replayer, listener);
  }

  Shrinker createShrinker() {
    return createShrinker(createClassifier(), this, ShrinkListener.NONE);
  }

  InMemoryDriver startInstance() {
    return new InMemoryDriver(
        new Database(engine, bugs, EnumSet.allOf(Feature.class), "in-memory", random.split()),
        () -> random.nextDouble() < timerAbortProbability);
  }

  @Override
  public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
    if (mode == ReplayMode.FRESH || reusedDriver == null || !reusedDriver.resetData()) {
      reusedDriver = startInstance();
    }
    try {
      return CompletableFuture.completedFuture(replayWithoutDelay(schedule));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return CompletableFuture.failedFuture(e);
    }
  }

  /** The engine has no timers, threads or nodes, so their steps do nothing, but are recorded. */
  private Replay replayWithoutDelay(List<Step> schedule) throws InterruptedException {
    Step noSleep = new Step(0, new Action.Sleep(0), Reply.OK, 0);
    Replay replay =
        ScheduleReplay.replaySchedule(
            new Instance(reusedDriver),
            schedule.stream().map(step -> isIgnored(step) ? noSleep : step).toList(),
            ReplayObserver.NONE);
    List<Step> steps = new ArrayList<>(replay.steps());
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index).equals(noSleep)) {
        steps.set(index, schedule.get(replay.sourceIndexes()[index]));
      }
    }
    return new Replay(
        steps,
        replay.sourceIndexes(),
        replay.firstDivergentStep(),
        replay.failures(),
        replay.isComplete(),
        "in-memory log",
        replay.repetitions());
  }

  private static boolean isIgnored(Step step) {
    return step.action() instanceof Action.Sleep
        || step.action() instanceof Action.Connect
        || step.action() instanceof Action.Preempt
        || step.action() instanceof Action.ResumeThread
        || !step.action().listNodes().isEmpty();
  }

  /**
   * Returns a replayer that has this build's bugs only in the replays that {@code isBugOn} selects.
   */
  Replayer failWhen(BiPredicate<List<Step>, ReplayMode> isBugOn) {
    InMemoryBuild correct = withoutBugs();
    return new SynchronousReplayer(
        (schedule, mode) ->
            (isBugOn.test(schedule, mode) ? this : correct).replaySchedule(schedule, mode).join());
  }

  /** Returns a replayer on which every GET of an existing key also returns a wrong value. */
  Replayer withCorruptReads() {
    UnaryOperator<Step> corruptRead =
        step ->
            step.hasVerb(Verb.GET) && step.reply() instanceof Reply.Value value
                ? new Step(
                    step.session(), step.action(), new Reply.Value("corrupt" + value.text()), 0)
                : step;
    return new SynchronousReplayer(
        (schedule, mode) ->
            replaySchedule(schedule, mode)
                .join()
                .mapSteps(steps -> steps.stream().map(corruptRead).toList()));
  }

  @Override
  public int getParallelism() {
    return parallelism;
  }

  List<Step> recordSteps(List<Step> schedule) {
    return replaySchedule(schedule, ReplayMode.FRESH).join().steps();
  }

  List<Anomaly> findAnomalies(List<Step> history) {
    return Checker.checkSteps(history, getModel()).anomalies();
  }

  boolean givesAnomaly(List<Step> schedule, String anomaly) {
    return findAnomalies(recordSteps(schedule)).stream()
        .anyMatch(found -> found.anomaly().equals(anomaly));
  }

  /** Runs {@code script} on fresh instances until it gives an anomaly, and returns the first. */
  Finding recordFinding(String script) {
    for (int attempt = 0; attempt < 100; attempt++) {
      List<Step> history = recordSteps(Scripts.parseScript(script, getIsolation()));
      List<Anomaly> anomalies = findAnomalies(history);
      if (!anomalies.isEmpty()) {
        return createFinding(new Counterexample(history, anomalies.get(0)));
      }
    }
    throw new AssertionError("no anomaly in 100 runs of:\n" + script);
  }

  Finding createFinding(Counterexample counterexample) {
    TargetSpec target = TargetSpec.forCommand(List.of("unused"));
    return new Finding(
        new RunOrigin(
            1, Json.MAPPER.createObjectNode(), "in-memory", target, getIsolation(), getModel()),
        counterexample);
  }
}
