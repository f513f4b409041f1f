package isofarm.execution.replay;

import static java.util.Objects.requireNonNull;

import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a location of the tested build to each preemption that has one of another build, or that
 * asks for a neighbor of its own. A survey replay lists the points that its step reaches.
 * Thread-safe.
 */
public final class Relocation {
  private static final int MAX_CACHED_SURVEY_COUNT = 16;

  /** Sampling every access takes up to a second for each step. */
  private static final int MAX_SAMPLED_STEP_COUNT = 200;

  private final InstancePool pool;

  /** The locations of other builds for whose schedule the racing accesses have been learned. */
  private final Set<String> learnedLocations = ConcurrentHashMap.newKeySet();

  /** By the actions up to the surveyed step, without the seed. */
  private final Map<Long, Survey> surveys = createCache();

  /** The results of {@link #findSharedSurveys}, by the actions of the schedule without the seed. */
  private final Map<Long, Map<Integer, Survey>> sharedSurveys = createCache();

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
    Instance instance = startSandbox(schedule, needsRealStart);
    List<Step> relocated = new ArrayList<>(schedule);
    List<Suspension> pending = new ArrayList<>();
    for (Suspension suspension : Suspension.listSuspensions(schedule)) {
      Action.Preempt preempt = suspension.preempt();
      if (needsSurvey(instance, preempt)) {
        pending.add(suspension);
      } else if (preempt.rank() != 0) {
        setPreemption(relocated, suspension.index(), preempt.withMove(Action.Preempt.Move.NONE, 0));
      }
    }
    Surveyor surveyor = new Surveyor(pool, instance, () -> startSandbox(schedule, needsRealStart));
    learnAccesses(surveyor, schedule, pending);
    List<Suspension> similar =
        pending.stream().filter(each -> needsOneSimilarPoint(each.preempt())).toList();
    if (similar.size() > SharedSurveys.MAX_SINGLE_COUNT) {
      Map<Integer, Survey> shared = findSharedSurveys(surveyor, relocated, similar);
      for (Suspension suspension : similar) {
        Survey survey = requireNonNull(shared.get(suspension.index()));
        setPreemption(relocated, suspension.index(), survey.choosePoint(suspension.preempt()));
      }
      pending.removeIf(suspension -> shared.containsKey(suspension.index()));
    }
    List<Action.Preempt> locations = List.of();
    for (Suspension suspension : pending) {
      Action.Preempt preempt = suspension.preempt();
      long key = hashSteps(relocated.subList(0, suspension.index()));
      Survey survey = surveys.get(key);
      if (survey == null) {
        survey = surveyor.surveyStep(relocated, suspension);
        surveys.put(key, survey);
      }
      if (preempt.move() == Action.Preempt.Move.SIMILAR && preempt.rank() == 0) {
        locations = survey.listSimilarPoints(preempt);
      }
      setPreemption(relocated, suspension.index(), survey.choosePoint(preempt));
    }
    return new PreparedReplay(surveyor.takeInstance(), relocated, locations);
  }

  private static boolean needsSurvey(Instance instance, Action.Preempt preempt) {
    return preempt.move() != Action.Preempt.Move.NONE
        || !(preempt.stack().isEmpty()
            || preempt.isMissed()
            || requireNonNull(instance.getPreemptor()).isOwnLocation(preempt.location()));
  }

  private static boolean needsOneSimilarPoint(Action.Preempt preempt) {
    return preempt.move() == Action.Preempt.Move.NONE
        || (preempt.move() == Action.Preempt.Move.SIMILAR && preempt.rank() == 1);
  }

  /** Returns by step index the surveys of {@code suspensions}, which serve each seed and rank. */
  private Map<Integer, Survey> findSharedSurveys(
      Surveyor surveyor, List<Step> schedule, List<Suspension> suspensions)
      throws InterruptedException {
    List<Step> steps = new ArrayList<>(schedule);
    for (Suspension suspension : suspensions) {
      setPreemption(
          steps, suspension.index(), suspension.preempt().withMove(Action.Preempt.Move.SIMILAR, 1));
    }
    long key = hashSteps(steps);
    Map<Integer, Survey> shared = sharedSurveys.get(key);
    if (shared == null) {
      shared = new SharedSurveys(surveyor, steps).surveySuspensions(suspensions);
      sharedSurveys.put(key, shared);
    }
    return shared;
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
   * this build. A partial fix can move any window to such an access. A preemption without a stack
   * asks for them by naming a plain access, which need not exist.
   */
  private void learnAccesses(Surveyor surveyor, List<Step> schedule, List<Suspension> pending)
      throws InterruptedException {
    List<String> newLocations =
        pending.stream()
            .map(Suspension::preempt)
            .filter(
                preempt ->
                    !learnedLocations.contains(preempt.location())
                        && (preempt.stack().isEmpty()
                            ? preempt.isAtPlainAccess()
                            : !surveyor.isOwnLocation(preempt.location())
                                && (preempt.isAtPlainAccess()
                                    || preempt.move() == Action.Preempt.Move.SIMILAR)))
            .map(Action.Preempt::location)
            .toList();
    if (schedule.size() <= MAX_SAMPLED_STEP_COUNT && !newLocations.isEmpty()) {
      surveyor.sampleAccesses(schedule);
      surveys.clear();
      sharedSurveys.clear();
      learnedLocations.addAll(newLocations);
    }
  }

  private static void setPreemption(List<Step> steps, int index, Action.Preempt preempt) {
    steps.set(index, new Step(0, preempt, Reply.OK, 0));
  }

  private static long hashSteps(List<Step> steps) {
    long hash = 0;
    for (Step step : SandboxSteps.replaceSeed(steps, new Action.Seed(0))) {
      hash = Traces.hashAction(hash + step.session(), step.action());
    }
    return hash;
  }

  /** Returns a thread-safe map that drops its oldest entry. */
  private static <T> Map<Long, T> createCache() {
    return Collections.synchronizedMap(
        new LinkedHashMap<>() {
          @Override
          protected boolean removeEldestEntry(Map.Entry<Long, T> eldest) {
            return size() > MAX_CACHED_SURVEY_COUNT;
          }
        });
  }
}
