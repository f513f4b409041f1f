package isofarm.execution.replay;

import static java.util.Objects.requireNonNull;

import isofarm.execution.Executor;
import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Reply;
import isofarm.history.step.SourceFrame;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Preemptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Runs the replays that only observe a build, each on a sandbox of its own. It always holds an
 * unused sandbox, unless a call has thrown.
 */
final class Surveyor {
  /** Bounds the points of a location in a long loop. */
  private static final int MAX_HIT_COUNT = 64;

  /** Starts a sandbox with the seed of the schedule. */
  interface SandboxStarter {
    Instance startSandbox() throws InterruptedException;
  }

  private final InstancePool pool;
  private final SandboxStarter starter;
  private Instance instance;

  Surveyor(InstancePool pool, Instance instance, SandboxStarter starter) {
    this.pool = pool;
    this.instance = instance;
    this.starter = starter;
  }

  /** Returns the unused sandbox, after which no method may be called. */
  Instance takeInstance() {
    return instance;
  }

  boolean isOwnLocation(String location) {
    return getPreemptor().isOwnLocation(location);
  }

  /** Makes later surveys offer each plain access that races in {@code schedule}. */
  void sampleAccesses(List<Step> schedule) throws InterruptedException {
    try {
      getPreemptor().sampleAllAccesses();
      ScheduleSource source = new ScheduleSource(schedule, ReplayObserver.NONE, false);
      source.observeSteps(0, Set.of(SiteKind.SHARED_ACCESS));
      new Executor(instance, source).executeAllSteps();
    } finally {
      pool.discardInstance(instance);
    }
    instance = starter.startSandbox();
  }

  /** Returns the points that the anchor of {@code suspension} reaches. */
  Survey surveyStep(List<Step> schedule, Suspension suspension) throws InterruptedException {
    return surveySteps(schedule, List.of(suspension)).get(0);
  }

  /** Surveys each of {@code suspensions} in one replay, in which none of them suspends a thread. */
  List<Survey> surveySteps(List<Step> schedule, List<Suspension> suspensions)
      throws InterruptedException {
    List<Survey> surveys;
    try {
      surveys = observeHits(schedule, suspensions);
    } finally {
      pool.discardInstance(instance);
    }
    instance = starter.startSandbox();
    return surveys;
  }

  private List<Survey> observeHits(List<Step> schedule, List<Suspension> suspensions)
      throws InterruptedException {
    int lastIndex = suspensions.get(suspensions.size() - 1).index();
    List<Step> steps = new ArrayList<>(schedule.subList(0, lastIndex + 1));
    for (Suspension suspension : suspensions) {
      int index = suspension.index() - 1;
      if (index >= 0 && steps.get(index).action() instanceof Action.Sleep sleep) {
        Action extended = new Action.Sleep(sleep.millis() + PreemptionSteps.SLEEP_EXTENSION_MILLIS);
        steps.set(index, new Step(0, extended, Reply.OK, 0));
      }
    }
    Supplier<List<SourceFrame>> callers = getPreemptor().recordCallers();
    ScheduleSource source = new ScheduleSource(steps, ReplayObserver.NONE, false);
    List<List<Survey.Point>> partialPoints = new ArrayList<>();
    for (Suspension suspension : suspensions) {
      List<Survey.Point> points = new ArrayList<>();
      partialPoints.add(points);
      source.observePreemption(
          suspension.index(),
          hit -> {
            if (hit.hitCount() <= Math.max(MAX_HIT_COUNT, suspension.preempt().hitCount())) {
              points.add(new Survey.Point(hit, callers.get()));
            }
          });
    }
    new Executor(instance, source).executeAllSteps();
    Map<String, List<SourceFrame>> framesByLocation = new HashMap<>();
    return partialPoints.stream()
        .map(
            points ->
                new Survey(
                    points.stream().map(point -> completeStack(point, framesByLocation)).toList()))
        .toList();
  }

  private Survey.Point completeStack(
      Survey.Point partial, Map<String, List<SourceFrame>> framesByLocation) {
    List<SourceFrame> stack =
        new ArrayList<>(
            framesByLocation.computeIfAbsent(
                partial.hit().location(), getPreemptor()::describeLocation));
    stack.addAll(partial.stack());
    return new Survey.Point(partial.hit(), List.copyOf(stack));
  }

  private Preemptor getPreemptor() {
    return requireNonNull(instance.getPreemptor());
  }
}
