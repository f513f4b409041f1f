package isofarm.execution.replay;

import isofarm.execution.Executor;
import isofarm.execution.UnknownOutcome;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.target.Instance;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides which {@link UnknownOutcome}s of an ended run are failures: those that replay. It repeats
 * the steps before each on the same instance, with new sessions and keys, until Wald's sequential
 * test tells a defect from chance (journal/target-failures.md).
 *
 * <p>A repetition is a hit if the same step is the first to have the outcome. An outage that fails
 * every statement therefore gives misses, and so does a connection that an idle timeout has closed.
 */
public final class UnknownOutcomeCheck {
  /** The hit rate of a defect, which is P3's, and the highest that counts as chance. */
  private static final double DEFECT_RATE = 0.9;

  private static final double CHANCE_RATE = 0.5;

  /**
   * The shares of one verb's statements at which a defect and chance close the connection. The test
   * separates them at 13%.
   */
  private static final double DEFECT_CLOSE_RATE = 0.25;

  private static final double CHANCE_CLOSE_RATE = 0.05;

  /**
   * The share for a defect that spares the other verbs. The test separates it from chance at 7%.
   */
  private static final double SINGLE_VERB_CLOSE_RATE = 0.1;

  /** Bounds the evidence of one repetition, so that a brief outage cannot decide the test. */
  private static final double MAX_REPETITION_RATIO = 3;

  /** The likelihood ratio at which the test of a share rejects a defect. */
  private static final double MIN_CLOSE_RATIO = 0.01;

  /** Two rounds of the generator, so that the steps include those that wrote the round's rows. */
  private static final int SLICE_STEP_COUNT = 200;

  /** The likelihood ratios at which the test rejects and accepts a defect. */
  private record Bounds(double lower, double upper) {}

  /** A night has up to a million runs. A miss may end the test early, since other runs follow. */
  private static final Bounds RUN_BOUNDS = new Bounds(1, 1e6);

  /** The outcome has passed the test of a run and has recurred, so three more hits suffice. */
  private static final Bounds REPLAY_BOUNDS = new Bounds(0.01, 5);

  /** Steps to repeat, and the index of each in the run. */
  private record Slice(List<Step> steps, List<Integer> runIndexes, int endIndex) {}

  private final Instance instance;
  private final Executor executor;
  private final Bounds bounds;
  private final Runnable progressListener;
  private Executor latestExecutor;

  /** The longest idle time that a connection of a probe has survived. */
  private long survivedIdleMillis;

  private UnknownOutcomeCheck(
      Instance instance, Executor executor, Bounds bounds, Runnable progressListener) {
    this.instance = instance;
    this.executor = executor;
    this.bounds = bounds;
    this.progressListener = progressListener;
    latestExecutor = executor;
  }

  /**
   * Adds the outcomes that replay to the failures of {@code executor}, which cannot continue
   * afterwards.
   */
  public static void checkRun(Instance instance, Executor executor, Runnable progressListener)
      throws InterruptedException {
    UnknownOutcomeCheck check =
        new UnknownOutcomeCheck(instance, executor, RUN_BOUNDS, progressListener);
    List<UnknownOutcome> outcomes = new ArrayList<>(executor.listUnknownOutcomes());
    if (executor.hasUnansweredBatch()) {
      // Single statements show which step of the batch closed its connection.
      outcomes.addAll(
          check.repeatSlice(
              check.createSlice(executor.getStepCount() - 1, executor.getStepCount())));
    }
    for (UnknownOutcome outcome : outcomes) {
      check.checkOutcome(outcome);
    }
    if (!executor.hasTerminalFailure()
        && check.latestExecutor.getFailure() instanceof TargetFailure.Crash crash) {
      executor.addFailure(crash, executor.getStepCount());
    }
  }

  /** Like {@link #checkRun}, for those outcomes of a replay that its recording has too. */
  static void checkReplay(
      Instance instance, Executor executor, List<Step> schedule, int[] sourceIndexes)
      throws InterruptedException {
    UnknownOutcomeCheck check =
        new UnknownOutcomeCheck(instance, executor, REPLAY_BOUNDS, () -> {});
    for (UnknownOutcome outcome : executor.listUnknownOutcomes()) {
      int sourceIndex = sourceIndexes[outcome.stepIndex()];
      Reply recorded =
          sourceIndex == ScheduleSource.ADDED_STEP ? Reply.OK : schedule.get(sourceIndex).reply();
      if (Reply.isUnknown(recorded) || recorded.equals(Reply.CLOSED)) {
        check.checkOutcome(outcome);
      }
    }
  }

  private void checkOutcome(UnknownOutcome outcome) throws InterruptedException {
    Slice slice = createSlice(outcome.stepIndex(), outcome.stepCount());
    survivedIdleMillis = 0;
    double ratio = 1;
    while (bounds.lower() <= ratio && ratio < bounds.upper()) {
      ratio *=
          repeatOutcome(slice, outcome)
              ? DEFECT_RATE / CHANCE_RATE
              : (1 - DEFECT_RATE) / (1 - CHANCE_RATE);
    }
    if (ratio >= bounds.upper()
        || closesManyConnections(
            slice, executor.getSteps().get(outcome.stepIndex()).request().verb())) {
      executor.addFailure(outcome.failure(), outcome.stepCount());
    }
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

  /**
   * Tests the share of {@code verb} at which the target closes the connection, at whichever step.
   * That is no evidence for COMMIT, whose outcome may be unknown, or for BEGIN, which meets idle
   * timeouts and outages.
   */
  private boolean closesManyConnections(Slice slice, Verb verb) throws InterruptedException {
    if (!verb.isOperation()
        || (!executor.hasUnansweredBatch()
            && executor.countClosedConnections(verb)
                < CHANCE_CLOSE_RATE * countStatements(executor, verb))) {
      return false;
    }
    return exceedsChanceCloseRate(slice, verb, DEFECT_CLOSE_RATE, false)
        || exceedsChanceCloseRate(slice, verb, SINGLE_VERB_CLOSE_RATE, true);
  }

  /** With {@code sparesOtherVerbs}, a connection that closes at another verb rejects the defect. */
  private boolean exceedsChanceCloseRate(
      Slice slice, Verb verb, double defectRate, boolean sparesOtherVerbs)
      throws InterruptedException {
    double ratio = 1;
    while (MIN_CLOSE_RATIO <= ratio && ratio < bounds.upper()) {
      var unused = repeatSlice(slice);
      long statementCount = countStatements(latestExecutor, verb);
      if (statementCount == 0
          || !canRepeat()
          || (sparesOtherVerbs
              && Stream.of(Verb.values())
                  .anyMatch(
                      other ->
                          other != verb && latestExecutor.countClosedConnections(other) > 0))) {
        return false;
      }
      long closedCount = latestExecutor.countClosedConnections(verb);
      ratio *=
          Math.min(
              MAX_REPETITION_RATIO,
              Math.exp(
                  closedCount * Math.log(defectRate / CHANCE_CLOSE_RATE)
                      + (statementCount - closedCount)
                          * Math.log((1 - defectRate) / (1 - CHANCE_CLOSE_RATE))));
    }
    return ratio >= bounds.upper();
  }

  private static long countStatements(Executor run, Verb verb) {
    return run.getSteps().stream().filter(step -> step.hasVerb(verb)).count();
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
                    slice.runIndexes().get(sliceIndexes[outcome.stepIndex()]),
                    slice.endIndex(),
                    outcome.idleMillis()))
        .toList();
  }
}
