package isofarm.search.preempt;

import static java.util.Objects.requireNonNull;

import isofarm.config.TargetSpec;
import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.execution.ThreadControl;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.search.dispatch.DispatchLimits;
import isofarm.search.dispatch.ProgramRunner;
import isofarm.search.dispatch.ProgramRunner.Cursor;
import isofarm.search.plan.PlanListener;
import isofarm.search.preempt.LocationSelector.StepKind;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.search.swarm.SettingsSampler;
import isofarm.search.workload.Program;
import isofarm.search.workload.ScenarioPrograms;
import isofarm.search.workload.Workload;
import isofarm.shim.Feature;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A run of {@link Scenario}s on a single node. */
public final class ScenarioSource implements StatementSource {
  /** A scenario has at most this many open programs. */
  private static final int SESSION_COUNT = 6;

  /** The scenarios with fillers or tasks. Each takes as long as five others. */
  private static final int STIMULUS_PERCENT = 25;

  /** By run, the scenarios that start by clearing the store, if the target can do that. */
  private static final List<Integer> CLEARING_PERCENTS = List.of(0, 0, 50);

  /** Most scenarios lack what only lengthens a case, or changes when the target's buffers fill. */
  private static final int PLAIN_PERCENT = 75;

  private static final List<Parameter> INCIDENTAL_PARAMETERS =
      List.of(
          Parameter.SPELLING,
          Parameter.KEY_PREFIX,
          Parameter.HIGH_FIRST_BYTE,
          Parameter.VALUE_SIZE,
          Parameter.EQUAL_VALUES,
          Parameter.EMPTY_VALUES,
          Parameter.MIXED_WRITES,
          Parameter.WEAKER_LEVELS,
          Parameter.TASK_SERIES);

  /** The attempts that suspend no thread measure the weights. */
  private static final double ATTEMPT_RATE = 0.8;

  /** The armed fillers, while only timers have started the target's background work. */
  private static final int SAMPLED_FILLER_PERCENT = 25;

  /** A second preemption mostly needs a commit, so only this share of the others is armed. */
  private static final int NESTED_STATEMENT_PERCENT = 20;

  /** After this many hits, which take a second or two, a run learns no more racing accesses. */
  private static final int MAX_NATIVE_ACCESS_COUNT = 20_000;

  /** Ends a run whose transactions fail before their first operation. */
  private static final int STEPS_PER_OPERATION_LIMIT = 20;

  private final Workload workload;
  private final SettingsSampler sampler;
  private final PlanListener listener;
  private final SeededRandom random;
  private final ProgramRunner runner;
  private final SleepBudget sleeps;
  private final Stimuli stimuli;
  private final Set<SiteKind> kinds;
  private final int clearingPercent;
  private final int operationLimit;

  /** A location is new as the second one of a pair, however often it has been the first. */
  private final LocationSelector firstSelector;

  private final LocationSelector nestedSelector;
  private final AccessSelector accessSelector;
  private @Nullable Cursor setUp;
  private @Nullable Scenario scenario;
  private @Nullable Release latestRelease;
  private @Nullable ThreadControl armedThreads;

  /** The segment of the current attempt. A preemption ends an attempt. */
  private @Nullable Segment attemptSegment;

  /** Null if there is no attempt, or if it uses {@link #accessSelector}. */
  private @Nullable LocationSelector attemptSelector;

  private LongSupplier clock = () -> 0;
  private boolean isStopped;

  private int stepCount;
  private int operationCount;

  /** {@code triedFilter} comes from {@link TriedLocations#createFilter} for {@code seed}. */
  public ScenarioSource(
      Workload workload,
      SettingsSampler sampler,
      TargetSpec target,
      DispatchLimits limits,
      PlanListener listener,
      long seed,
      List<Integer> triedFilter) {
    this.workload = workload;
    this.sampler = sampler;
    this.listener = listener;
    random = workload.getRandom();
    operationLimit = limits.operationCount();
    runner = new ProgramRunner(Math.min(SESSION_COUNT, limits.sessionCount()), random);
    sleeps = new SleepBudget(random);
    clearingPercent =
        workload.hasFeature(Feature.RESET) ? random.drawElement(CLEARING_PERCENTS) : 0;
    // A history must not use a key on both sides of a clearing, as fillers would.
    stimuli = new Stimuli(runner, sleeps, target, clearingPercent == 0, random);
    kinds = LocationSelector.drawSiteKinds(random);
    firstSelector =
        new LocationSelector(
            random,
            () -> clock.getAsLong(),
            location -> TriedLocations.containsLocation(triedFilter, location, seed),
            ATTEMPT_RATE);
    nestedSelector =
        new LocationSelector(random, () -> clock.getAsLong(), location -> false, ATTEMPT_RATE);
    accessSelector = new AccessSelector(random);
    Program accessPaths = workload.drawAccessPaths();
    setUp = accessPaths == null ? null : runner.createCursor(accessPaths);
  }

  /** Returns the feedback for {@link TriedLocations#addCounts}. */
  public List<Integer> encodeCounts() {
    return TriedLocations.encodeCounts(firstSelector.countPreemptions());
  }

  public boolean isTargetSerial() {
    return firstSelector.isTargetSerial(stepCount);
  }

  /** Ends the run with its current scenario. */
  public void stopScenarios() {
    isStopped = true;
  }

  @Override
  public boolean hasPreemptions() {
    return true;
  }

  @Override
  public @Nullable Release chooseRelease() {
    Action preempt = armedThreads == null ? null : finishArmedStep(armedThreads);
    latestRelease = preempt != null ? null : chooseSegmentRelease();
    Release release = preempt != null ? new Release(0, preempt) : latestRelease;
    if (release != null) {
      stepCount++;
      operationCount += release.isRequest() && release.request().verb().isOperation() ? 1 : 0;
    }
    return release;
  }

  private @Nullable Release chooseSegmentRelease() {
    if (setUp != null && setUp.countRemainingStatements() > 0) {
      return setUp.releaseStatement();
    }
    Release release = scenario == null ? null : scenario.chooseRelease();
    if ((scenario != null && !scenario.isFinished())
        || isStopped
        || operationCount >= operationLimit
        || stepCount / STEPS_PER_OPERATION_LIMIT >= operationLimit) {
      return release;
    }
    // A wide scan would make a failure depend on other scenarios.
    Settings settings = sampler.drawSettings().withValue(Parameter.WIDE_SCANS, 0);
    if (random.drawChance(PLAIN_PERCENT)) {
      settings = settings.withFirstLevels(INCIDENTAL_PARAMETERS);
    }
    listener.acceptRound(settings, stepCount);
    ScenarioPrograms programs = new ScenarioPrograms(workload, settings);
    boolean clears = scenario != null && random.drawChance(clearingPercent);
    boolean isStoreEmpty = scenario == null || clears;
    boolean hasBackgroundWork = !isStoreEmpty && random.drawChance(STIMULUS_PERCENT);
    scenario = new Scenario(programs, runner, stimuli, hasBackgroundWork, isStoreEmpty, random);
    if (clears) {
      return new Release(0, new Action.Clear());
    }
    return scenario.chooseRelease();
  }

  @Override
  public void armPreemptions(Release release, ThreadControl threads) {
    if (scenario == null
        || scenario.isFinished()
        || !release.equals(latestRelease)
        || release.action() instanceof Action.Clear
        || !scenario.getSegment().isArmed()) {
      return;
    }
    StepKind kind = classifyStep(release, scenario.getSegment());
    if (kind == StepKind.FILLER
        && (release.request().verb() != Verb.COMMIT
            || !(firstSelector.hasFillerWokenThread()
                || random.drawChance(SAMPLED_FILLER_PERCENT)))) {
      return;
    }
    boolean isNestedStatement = kind == StepKind.STATEMENT && scenario.getPreemptionCount() > 0;
    if (isNestedStatement
        && release.request().verb() != Verb.COMMIT
        && release.request().verb() != Verb.ROLLBACK
        && release.request().verb() != Verb.MAINTAIN
        && !random.drawChance(NESTED_STATEMENT_PERCENT)) {
      return;
    }
    if (isNestedStatement || !scenario.getSegment().equals(attemptSegment)) {
      startAttempt(scenario);
    }
    int id = scenario.getPreemptionCount() + 1;
    if (attemptSelector == null) {
      accessSelector.armStep(threads, id, kind);
    } else {
      attemptSelector.startStep(kind);
      threads.armSelector(id, kinds, attemptSelector::selectHit);
    }
    armedThreads = threads;
  }

  private void startAttempt(Scenario current) {
    if (attemptSelector != null) {
      attemptSelector.recordMiss();
    }
    if (firstSelector.getNativeAccessCount() + nestedSelector.getNativeAccessCount()
        > MAX_NATIVE_ACCESS_COUNT) {
      kinds.remove(SiteKind.SHARED_ACCESS);
    } else if (accessSelector.lacksSites()) {
      kinds.add(SiteKind.SHARED_ACCESS);
    }
    attemptSegment = current.getSegment();
    // Each change between the two ways of arming plain accesses would rewrite all of their sites.
    boolean drawsAccesses =
        !kinds.contains(SiteKind.SHARED_ACCESS)
            && firstSelector.hasNativeHit()
            && accessSelector.drawAttempt();
    attemptSelector =
        drawsAccesses ? null : current.getPreemptionCount() == 0 ? firstSelector : nestedSelector;
  }

  private static StepKind classifyStep(Release release, Segment segment) {
    if (!release.isRequest()) {
      return StepKind.forAction(release.action());
    }
    return segment.kind() == Segment.Kind.STIMULUS ? StepKind.FILLER : StepKind.STATEMENT;
  }

  /** Returns the preemption that the latest step has had, or null. */
  private @Nullable Action finishArmedStep(ThreadControl threads) {
    armedThreads = null;
    Scenario current = requireNonNull(scenario);
    LocationSelector selector = attemptSelector;
    Hit hit = threads.findHit(current.getPreemptionCount() + 1);
    if (selector != null) {
      sleeps.recordStep(
          requireNonNull(latestRelease).action(), hit != null, selector.getStepHitCount());
    }
    if (hit == null) {
      return null;
    }
    attemptSelector = null;
    attemptSegment = null;
    if (selector == null) {
      accessSelector.recordPreemption();
      nestedSelector.relateTo(hit);
    } else {
      nestedSelector.relateTo(selector);
      var unused = selector.recordPreemption(hit);
    }
    return new Action.Preempt(
        current.addSuspension(), hit.location(), hit.hitCount(), !hit.isClientThread(), List.of());
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    runner.acceptReply(session, reply);
  }

  @Override
  public void acceptFaultState(FaultState state) {
    clock = state::getClockMillis;
  }
}
