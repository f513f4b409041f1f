package isofarm.execution.replay;

import static java.util.Objects.requireNonNull;

import isofarm.execution.Executor;
import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Preemptor;
import isofarm.target.StackSimilarity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives a location of the tested build to each preemption that has one of another build, or that
 * asks for a neighbor of its own. A survey replay lists the points that its step reaches.
 * Thread-safe.
 */
public final class Relocation {
  private static final int MAX_CACHED_SURVEY_COUNT = 16;

  /** The later hits of one location, as in a loop, add little to the first ones. */
  private static final int MAX_HIT_COUNT = 4;

  private record Point(Action.Preempt preempt, SiteKind kind) {}

  private final InstancePool pool;

  /** By the actions up to the surveyed step, without the seed; the oldest first. */
  private final Map<Long, List<Point>> surveys = new LinkedHashMap<>();

  public Relocation(InstancePool pool) {
    this.pool = pool;
  }

  /** A new sandbox, and the steps to replay on it, which have the indexes of the given ones. */
  public record PreparedReplay(Instance instance, List<Step> schedule) {}

  /** Returns null if an ordinary instance of the pool can replay {@code schedule}. */
  public @Nullable PreparedReplay startRequiredSandbox(List<Step> schedule)
      throws InterruptedException {
    if (!PreemptionSteps.hasPreemption(schedule)) {
      Instance instance = LocalReplayer.startRequiredSandbox(pool, schedule);
      return instance == null ? null : new PreparedReplay(instance, schedule);
    }
    List<Step> relocated = schedule;
    Instance instance = startSandbox(schedule);
    for (Suspension suspension : Suspension.listSuspensions(schedule)) {
      Action.Preempt preempt = suspension.preempt();
      if (preempt.rank() == 0
          && preempt.distance() == 0
          && (preempt.stack().isEmpty()
              || getPreemptor(instance).isOwnLocation(preempt.location()))) {
        continue;
      }
      List<Step> prefix = relocated.subList(0, suspension.index() + 1);
      List<Point> points = findSurvey(prefix);
      if (points == null) {
        try {
          points = surveyStep(instance, prefix, preempt);
        } finally {
          pool.discardInstance(instance);
        }
        instance = startSandbox(schedule);
      }
      relocated =
          PreemptionSteps.replacePreemption(
              relocated, suspension.index(), choosePoint(preempt, points));
    }
    return new PreparedReplay(instance, relocated);
  }

  private Instance startSandbox(List<Step> schedule) throws InterruptedException {
    Instance instance = LocalReplayer.startRequiredSandbox(pool, schedule);
    return instance != null ? instance : pool.startFreshInstance();
  }

  private static Preemptor getPreemptor(Instance instance) {
    return requireNonNull(instance.getPreemptor());
  }

  private synchronized @Nullable List<Point> findSurvey(List<Step> prefix) {
    return surveys.get(hashPrefix(prefix));
  }

  private synchronized void storeSurvey(List<Step> prefix, List<Point> points) {
    if (surveys.size() == MAX_CACHED_SURVEY_COUNT) {
      surveys.remove(surveys.keySet().iterator().next());
    }
    surveys.put(hashPrefix(prefix), points);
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
  private List<Point> surveyStep(Instance instance, List<Step> prefix, Action.Preempt preempt)
      throws InterruptedException {
    List<Hit> hits = new ArrayList<>();
    ScheduleSource source = new ScheduleSource(prefix, ReplayObserver.NONE, false);
    source.observeLastPreemption(
        hit -> {
          if (hit.hitCount() <= Math.max(MAX_HIT_COUNT, preempt.hitCount())) {
            hits.add(hit);
          }
        });
    new Executor(instance, source).executeAllSteps();
    Preemptor preemptor = getPreemptor(instance);
    List<Point> points =
        hits.stream()
            .map(
                hit ->
                    new Point(
                        new Action.Preempt(
                            preempt.id(),
                            hit.location(),
                            hit.hitCount(),
                            !hit.isClientThread(),
                            preemptor.describeLocation(hit.location())),
                        hit.kind()))
            .toList();
    storeSurvey(prefix, points);
    return points;
  }

  private static Action.Preempt choosePoint(Action.Preempt preempt, List<Point> points) {
    Action.Preempt point =
        preempt.distance() > 0
            ? findEarlierPoint(preempt, points)
            : findSimilarPoint(preempt, points);
    return point == null
        ? preempt.withRelocation(0, 0)
        : new Action.Preempt(
            preempt.id(), point.location(), point.hitCount(), point.background(), point.stack());
  }

  /** Plain accesses are many, so those of other functions follow all other points. */
  private static Action.@Nullable Preempt findSimilarPoint(
      Action.Preempt preempt, List<Point> points) {
    record RankedPoint(Action.Preempt point, boolean isMinor, double similarity, int hitDistance) {}
    String function = PreemptionSteps.nameFunction(preempt);
    List<RankedPoint> ranked =
        points.stream()
            .map(
                point ->
                    new RankedPoint(
                        point.preempt,
                        point.kind == SiteKind.SHARED_ACCESS
                            && !PreemptionSteps.nameFunction(point.preempt).equals(function),
                        StackSimilarity.computeSimilarity(preempt.stack(), point.preempt.stack()),
                        Math.abs(point.preempt.hitCount() - preempt.hitCount())))
            .sorted(
                Comparator.comparing(RankedPoint::isMinor)
                    .thenComparingDouble(each -> -each.similarity)
                    .thenComparingInt(RankedPoint::hitDistance))
            .toList();
    return ranked.isEmpty()
        ? null
        : ranked.get(Math.max(0, preempt.rank() - 1) % ranked.size()).point;
  }

  /** Returns the last point of an earlier stretch of points that have one function. */
  private static Action.@Nullable Preempt findEarlierPoint(
      Action.Preempt preempt, List<Point> points) {
    int index = points.size() - 1;
    while (index >= 0
        && !(points.get(index).preempt.location().equals(preempt.location())
            && points.get(index).preempt.hitCount() == preempt.hitCount())) {
      index--;
    }
    boolean includesAccesses = index >= 0 && points.get(index).kind == SiteKind.SHARED_ACCESS;
    String function = PreemptionSteps.nameFunction(preempt);
    int remainingDistance = preempt.distance();
    while (--index >= 0) {
      Point point = points.get(index);
      String name = PreemptionSteps.nameFunction(point.preempt);
      if ((includesAccesses || point.kind != SiteKind.SHARED_ACCESS)
          && point.preempt.background() == preempt.background()
          && !name.equals(function)) {
        function = name;
        if (--remainingDistance == 0) {
          return point.preempt;
        }
      }
    }
    return null;
  }
}
