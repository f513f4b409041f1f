package isofarm.execution.replay;

import static java.util.Objects.requireNonNull;

import isofarm.execution.Executor;
import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.SourceFrame;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Preemptor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a location of the tested build to each preemption that has one of another build, or that
 * asks for a neighbor of its own. A survey replay lists the points that its step reaches.
 * Thread-safe.
 */
public final class Relocation {
  private static final int MAX_CACHED_SURVEY_COUNT = 16;

  /** Bounds the points of a location in a long loop. */
  private static final int MAX_HIT_COUNT = 64;

  /** Sampling every access takes up to a second for each step. */
  private static final int MAX_SAMPLED_STEP_COUNT = 200;

  private final InstancePool pool;

  /** The locations of other builds for whose schedule the racing accesses have been learned. */
  private final Set<String> learnedLocations = ConcurrentHashMap.newKeySet();

  /** By the actions up to the surveyed step, without the seed; the oldest first. */
  private final Map<Long, Survey> surveys = new LinkedHashMap<>();

  public Relocation(InstancePool pool) {
    this.pool = pool;
  }

  /**
   * A new sandbox, and the steps to replay on it, which have the indexes of the given ones.
   *
   * @param locations see {@link Replay#locations}
   */
  public record PreparedReplay(
      Instance instance, List<Step> schedule, List<Action.Preempt> locations) {}

  /** Returns null if an ordinary instance of the pool can replay {@code schedule}. */
  public @Nullable PreparedReplay startRequiredSandbox(List<Step> schedule, boolean needsRealStart)
      throws InterruptedException {
    if (!PreemptionSteps.hasPreemption(schedule)) {
      Instance instance = LocalReplayer.startRequiredSandbox(pool, schedule, needsRealStart);
      return instance == null ? null : new PreparedReplay(instance, schedule, List.of());
    }
    List<Step> relocated = schedule;
    List<Action.Preempt> locations = List.of();
    Instance instance = startSandbox(schedule, needsRealStart);
    for (Suspension suspension : Suspension.listSuspensions(schedule)) {
      Action.Preempt preempt = suspension.preempt();
      if (preempt.move() == Action.Preempt.Move.NONE
          && (preempt.stack().isEmpty()
              || preempt.isMissed()
              || getPreemptor(instance).isOwnLocation(preempt.location()))) {
        if (preempt.rank() != 0) {
          relocated =
              PreemptionSteps.replacePreemption(
                  relocated, suspension.index(), preempt.withMove(Action.Preempt.Move.NONE, 0));
        }
        continue;
      }
      if (needsAccesses(instance, schedule, preempt)) {
        try {
          learnAccesses(instance, schedule);
        } finally {
          pool.discardInstance(instance);
        }
        learnedLocations.add(preempt.location());
        instance = startSandbox(schedule, needsRealStart);
      }
      List<Step> prefix = relocated.subList(0, suspension.index() + 1);
      Survey survey = findSurvey(prefix);
      if (survey == null) {
        try {
          survey = surveyStep(instance, prefix, preempt);
        } finally {
          pool.discardInstance(instance);
        }
        instance = startSandbox(schedule, needsRealStart);
      }
      if (preempt.move() == Action.Preempt.Move.SIMILAR && preempt.rank() == 0) {
        locations = survey.listSimilarPoints(preempt);
      }
      relocated =
          PreemptionSteps.replacePreemption(
              relocated, suspension.index(), survey.choosePoint(preempt));
    }
    return new PreparedReplay(instance, relocated, locations);
  }

  /**
   * Moves each preemption of {@code schedule} that accepts a similar location, if {@code replay}
   * has missed its own. A change of a script or of another class can remove the call of unchanged
   * code.
   */
  static List<Step> moveMissedPreemptions(List<Step> schedule, Replay replay) {
    List<Step> moved = schedule;
    for (Suspension suspension : Suspension.listSuspensions(replay.steps())) {
      int index = replay.sourceIndexes()[suspension.index()];
      if (suspension.preempt().isMissed()
          && index >= 0
          && schedule.get(index).action() instanceof Action.Preempt stored
          && !stored.isMissed()
          && stored.move() == Action.Preempt.Move.NONE
          && stored.rank() > 0
          && !stored.stack().isEmpty()) {
        moved =
            PreemptionSteps.replacePreemption(
                moved, index, stored.withMove(Action.Preempt.Move.SIMILAR, 1));
      }
    }
    return moved;
  }

  private Instance startSandbox(List<Step> schedule, boolean needsRealStart)
      throws InterruptedException {
    Instance instance = LocalReplayer.startRequiredSandbox(pool, schedule, needsRealStart);
    return instance != null ? instance : pool.startFreshInstance();
  }

  /**
   * A survey offers only the plain accesses that are known to race, and no run may have sampled
   * this build. A partial fix can move any window to such an access.
   */
  private boolean needsAccesses(Instance instance, List<Step> schedule, Action.Preempt preempt) {
    return schedule.size() <= MAX_SAMPLED_STEP_COUNT
        && !preempt.stack().isEmpty()
        && !learnedLocations.contains(preempt.location())
        && !getPreemptor(instance).isOwnLocation(preempt.location())
        && (preempt.isAtPlainAccess() || preempt.move() == Action.Preempt.Move.SIMILAR);
  }

  private void learnAccesses(Instance instance, List<Step> schedule) throws InterruptedException {
    getPreemptor(instance).sampleAllAccesses();
    ScheduleSource source = new ScheduleSource(schedule, ReplayObserver.NONE, false);
    source.observeSteps(0, Set.of(SiteKind.SHARED_ACCESS));
    new Executor(instance, source).executeAllSteps();
    synchronized (this) {
      surveys.clear();
    }
  }

  private static Preemptor getPreemptor(Instance instance) {
    return requireNonNull(instance.getPreemptor());
  }

  private synchronized @Nullable Survey findSurvey(List<Step> prefix) {
    return surveys.get(hashPrefix(prefix));
  }

  private synchronized void storeSurvey(List<Step> prefix, Survey survey) {
    if (surveys.size() == MAX_CACHED_SURVEY_COUNT) {
      surveys.remove(surveys.keySet().iterator().next());
    }
    surveys.put(hashPrefix(prefix), survey);
  }

  private static long hashPrefix(List<Step> prefix) {
    long hash = 0;
    for (Step step :
        SandboxSteps.replaceSeed(prefix.subList(0, prefix.size() - 1), new Action.Seed(0))) {
      hash = Traces.hashAction(hash + step.session(), step.action());
    }
    return hash;
  }

  /** Returns the points that the anchor of {@code preempt}, the last of {@code prefix}, reaches. */
  private Survey surveyStep(Instance instance, List<Step> prefix, Action.Preempt preempt)
      throws InterruptedException {
    Preemptor preemptor = getPreemptor(instance);
    Supplier<List<SourceFrame>> callers = preemptor.recordCallers();
    List<Survey.Point> partialPoints = new ArrayList<>();
    List<Step> steps = new ArrayList<>(prefix);
    int anchorIndex = steps.size() - 2;
    if (anchorIndex >= 0 && steps.get(anchorIndex).action() instanceof Action.Sleep sleep) {
      Action extended = new Action.Sleep(sleep.millis() + PreemptionSteps.SLEEP_EXTENSION_MILLIS);
      steps.set(anchorIndex, new Step(0, extended, Reply.OK, 0));
    }
    ScheduleSource source = new ScheduleSource(steps, ReplayObserver.NONE, false);
    source.observeLastPreemption(
        hit -> {
          if (hit.hitCount() <= Math.max(MAX_HIT_COUNT, preempt.hitCount())) {
            partialPoints.add(new Survey.Point(hit, callers.get()));
          }
        });
    new Executor(instance, source).executeAllSteps();
    List<Survey.Point> points = new ArrayList<>();
    for (Survey.Point partial : partialPoints) {
      List<SourceFrame> stack =
          new ArrayList<>(preemptor.describeLocation(partial.hit().location()));
      stack.addAll(partial.stack());
      points.add(new Survey.Point(partial.hit(), List.copyOf(stack)));
    }
    Survey survey = new Survey(points);
    storeSurvey(prefix, survey);
    return survey;
  }
}
