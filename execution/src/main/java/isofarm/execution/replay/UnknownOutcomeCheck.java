package isofarm.execution.replay;

import isofarm.execution.Executor;
import isofarm.execution.UnknownOutcome;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.target.Instance;
import isofarm.target.UnknownOutcomeRates;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Repeats the steps before the {@link UnknownOutcome}s of an ended run, on the same instance with
 * new sessions and keys. An outcome is a failure if it recurs at its step, however rare that step
 * is in the workload, or if the repetitions show its {@link UnknownOutcomeRates rate} to be
 * excessive (journal/bug-known-14.md).
 *
 * <p>A repetition is a hit if the same step is the first to have the outcome. An outage that fails
 * every statement therefore gives misses, and so does a connection that an idle timeout has closed.
 */
public final class UnknownOutcomeCheck {
  /** The highest hit rate that counts as chance. */
  private static final double CHANCE_HIT_RATE = 0.25;

  /** By how many misses may exceed hits in a replay. A run allows none, since others follow. */
  private static final int REPLAY_MISS_ALLOWANCE = 2;

  /** Bounds the repetitions that only collect further outcomes. */
  private static final int MAX_SAMPLED_STEP_COUNT = 10_000;

  private static final int MAX_BLOCK_STEP_COUNT = 500_000;

  /** From this number of outcomes on, a build's rates are known without repetitions. */
  private static final int SUFFICIENT_OUTCOME_COUNT = 200;

  /** Two rounds of the generator, so that the steps include those that wrote the round's rows. */
  private static final int SLICE_STEP_COUNT = 200;

  /** Steps to repeat, and the index of each in the run. */
  private record Slice(List<Step> steps, List<Integer> runIndexes, int endIndex) {}

  private final Instance instance;
  private final Executor executor;
  private final UnknownOutcomeRates rates;
  private final Runnable progressListener;
  private Executor latestExecutor;

  /** The longest idle time that a connection of a probe has survived. */
  private long survivedIdleMillis;

  private UnknownOutcomeCheck(Instance instance, Executor executor, Runnable progressListener) {
    this.instance = instance;
    this.executor = executor;
    rates = instance.getUnknownOutcomeRates();
    this.progressListener = progressListener;
    latestExecutor = executor;
  }

  /**
   * Adds the outcomes that replay to the failures of {@code executor}, which cannot continue
   * afterwards.
   */
  public static void checkRun(Instance instance, Executor executor, Runnable progressListener)
      throws InterruptedException {
    UnknownOutcomeCheck check = new UnknownOutcomeCheck(instance, executor, progressListener);
    List<UnknownOutcome> outcomes = new ArrayList<>(executor.listUnknownOutcomes());
    if (executor.hasUnansweredBatch()) {
      // Single statements show which step of the batch closed its connection.
      Slice slice = check.createSlice(executor.getStepCount() - 1, executor.getStepCount());
      outcomes.addAll(check.sampleSlice(slice, repeated -> !repeated.isEmpty()));
    }
    for (UnknownOutcome outcome : outcomes) {
      if (check.isFailure(outcome) || check.recursAtItsStep(outcome, 0)) {
        executor.addFailure(outcome.failure(), outcome.stepCount());
      }
    }
    if (!executor.hasTerminalFailure()
        && check.latestExecutor.getFailure() instanceof TargetFailure.Crash crash) {
      executor.addFailure(crash, executor.getStepCount());
    }
  }

  /**
   * Like {@link #checkRun}, for those outcomes of a replay that its recording has too. The process
   * may not have fuzzed this build, so the repetitions also measure its rates.
   *
   * @return the replay's failures. Another outcome only makes it diverge, so that its result does
   *     not depend on the replays before it
   */
  static List<TargetFailure> checkReplay(Instance instance, Executor executor, List<Step> schedule)
      throws InterruptedException {
    UnknownOutcomeCheck check = new UnknownOutcomeCheck(instance, executor, () -> {});
    List<TargetFailure> unrecordedFailures = new ArrayList<>();
    for (UnknownOutcome outcome : executor.listUnknownOutcomes()) {
      if (!outcome.isRecordedIn(schedule)) {
        unrecordedFailures.add(outcome.failure());
      } else if (check.isFailure(outcome)
          || check.recursAtItsStep(outcome, REPLAY_MISS_ALLOWANCE)
          || check.measuresExcessiveRate(outcome)) {
        executor.addFailure(outcome.failure(), outcome.stepCount());
      }
    }
    return executor.listFailures().stream()
        .filter(failure -> !unrecordedFailures.contains(failure))
        .toList();
  }

  /**
   * Returns whether a block of {@code steps} needs further repetitions, because its recorded
   * outcome has recurred and may yet prove too frequent.
   */
  static boolean needsRepetitions(Instance instance, Executor executor, List<Step> steps) {
    return instance.getUnknownOutcomeRates().getOutcomeCount() < SUFFICIENT_OUTCOME_COUNT
        && executor.getStepCount() < MAX_BLOCK_STEP_COUNT
        && executor.listUnknownOutcomes().stream()
            .anyMatch(
                outcome ->
                    outcome.idleMillis() == 0
                        && outcome.isRecordedIn(steps)
                        && !executor.listFailures().contains(outcome.failure()));
  }

  /** Returns whether {@code outcome} is a failure without further repetitions. */
  private boolean isFailure(UnknownOutcome outcome) {
    return executor.listFailures().contains(outcome.failure())
        || (outcome.idleMillis() == 0
            && !executor.hasTerminalFailure()
            && rates.isExcessive(outcome.verb(), outcome.isClosed()));
  }

  private boolean recursAtItsStep(UnknownOutcome outcome, int missAllowance)
      throws InterruptedException {
    Slice slice = createSlice(outcome.stepIndex(), outcome.stepCount());
    survivedIdleMillis = 0;
    int hitCount = 0;
    for (int count = 1; count - 1 - hitCount <= hitCount + missAllowance; count++) {
      hitCount += repeatOutcome(slice, outcome) ? 1 : 0;
      if (UnknownOutcomeRates.exceedsRate(hitCount, count, CHANCE_HIT_RATE)) {
        return true;
      }
    }
    return false;
  }

  private boolean measuresExcessiveRate(UnknownOutcome outcome) throws InterruptedException {
    if (outcome.idleMillis() == 0 && rates.getOutcomeCount() < SUFFICIENT_OUTCOME_COUNT) {
      var unused =
          sampleSlice(
              createSlice(outcome.stepIndex(), outcome.stepCount()),
              repeated ->
                  isFailure(outcome) || rates.getOutcomeCount() >= SUFFICIENT_OUTCOME_COUNT);
    }
    return isFailure(outcome);
  }

  /**
   * Repeats {@code slice} until {@code isLast} accepts a repetition's outcomes, and returns them.
   */
  private List<UnknownOutcome> sampleSlice(Slice slice, Predicate<List<UnknownOutcome>> isLast)
      throws InterruptedException {
    for (int stepCount = 0;
        stepCount < MAX_SAMPLED_STEP_COUNT && canRepeat();
        stepCount += slice.steps().size()) {
      List<UnknownOutcome> outcomes = repeatSlice(slice);
      if (isLast.test(outcomes)) {
        return outcomes;
      }
    }
    return List.of();
  }

  /** Repeats {@code slice} once, and returns whether that is a hit. */
  private boolean repeatOutcome(Slice slice, UnknownOutcome outcome) throws InterruptedException {
    for (UnknownOutcome each : repeatSlice(slice)) {
      if (each.failure().equals(outcome.failure()) && each.stepIndex() == outcome.stepIndex()) {
        return each.idleMillis() <= survivedIdleMillis || survivesIdleTime(slice, each);
      }
    }
    return false;
  }

  /** Repeats only the session of {@code outcome}, with a slightly longer idle time. */
  private boolean survivesIdleTime(Slice slice, UnknownOutcome outcome)
      throws InterruptedException {
    Step closingStep = executor.getSteps().get(outcome.stepIndex());
    int idleMillis = (int) (outcome.idleMillis() * 5 / 4);
    List<Step> steps = new ArrayList<>();
    for (int index : slice.runIndexes()) {
      Step step = executor.getSteps().get(index);
      if (index < outcome.stepIndex() && step.session() == closingStep.session()) {
        steps.add(new Step(step.session(), step.action(), step.reply(), 0));
      }
    }
    steps.add(new Step(closingStep.session(), new Action.Sleep(idleMillis), Reply.OK, 0));
    steps.add(new Step(closingStep.session(), closingStep.action(), Reply.OK, 0));
    Slice probe =
        new Slice(steps, Collections.nCopies(steps.size(), outcome.stepIndex()), slice.endIndex());
    if (!repeatSlice(probe).isEmpty() || !canRepeat()) {
      return false;
    }
    survivedIdleMillis = idleMillis;
    return true;
  }

  private boolean canRepeat() {
    return !latestExecutor.hasTerminalFailure() && !latestExecutor.isDisrupted();
  }

  /**
   * Returns the sessions' steps from shortly before {@code stepIndex} up to {@code endIndex}, with
   * the earlier steps of their transactions and those that set up their connections.
   */
  private Slice createSlice(int stepIndex, int endIndex) {
    List<Step> steps = executor.getSteps();
    Deque<Integer> indexes = new ArrayDeque<>();
    Map<Integer, Boolean> lacksBeginBySession = new HashMap<>();
    for (int index = endIndex - 1; index >= 0; index--) {
      Step step = steps.get(index);
      boolean isSetup = step.hasVerb(Verb.YIELDS) || step.action() instanceof Action.Connect;
      if ((step.session() != 0 && index > stepIndex - SLICE_STEP_COUNT)
          || lacksBeginBySession.getOrDefault(step.session(), false)
          || (isSetup && lacksBeginBySession.containsKey(step.session()))) {
        indexes.addFirst(index);
        lacksBeginBySession.put(
            step.session(), !isSetup && !step.hasVerb(Verb.BEGIN) && !step.hasVerb(Verb.MAINTAIN));
      }
    }
    return new Slice(indexes.stream().map(steps::get).toList(), List.copyOf(indexes), endIndex);
  }

  /** Returns the outcomes of one repetition, with the run's step indexes. */
  private List<UnknownOutcome> repeatSlice(Slice slice) throws InterruptedException {
    if (!canRepeat()) {
      return List.of();
    }
    int firstSession = latestExecutor.closeSessions() + 1;
    RepetitionKeys keys =
        RepetitionKeys.forSteps(slice.steps(), firstSession, instance.getLimits());
    List<Integer> sessions = slice.steps().stream().map(Step::session).distinct().toList();
    List<Step> steps =
        slice.steps().stream()
            .map(
                step ->
                    new Step(
                        firstSession + sessions.indexOf(step.session()),
                        keys.renameKeys(step.action()),
                        step.reply(),
                        step.delay(),
                        step.raced(),
                        null))
            .toList();
    ScheduleSource source = new ScheduleSource(steps, ReplayObserver.NONE, false);
    latestExecutor = new Executor(instance, source);
    latestExecutor.executeAllSteps();
    progressListener.run();
    int[] sliceIndexes = source.buildSourceIndexes();
    return latestExecutor.listUnknownOutcomes().stream()
        .filter(outcome -> sliceIndexes[outcome.stepIndex()] != ScheduleSource.ADDED_STEP)
        .map(
            outcome ->
                new UnknownOutcome(
                    outcome.failure(),
                    outcome.verb(),
                    outcome.isClosed(),
                    slice.runIndexes().get(sliceIndexes[outcome.stepIndex()]),
                    slice.endIndex(),
                    outcome.idleMillis()))
        .toList();
  }
}
