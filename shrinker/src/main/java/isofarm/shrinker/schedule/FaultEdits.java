package isofarm.shrinker.schedule;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Rotation;
import isofarm.history.step.Step;
import isofarm.history.step.StepJson;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Edits of the nodes, faults and sleeps of a schedule. */
public final class FaultEdits {
  /** Such a wait ends by its condition, so its timeout is irrelevant. */
  private static final int LONG_WAIT_MILLIS = 60_000;

  private FaultEdits() {}

  /** Returns the schedules in which the sessions of one node have joined those of another. */
  public static List<Schedule> listNodeMerges(Schedule schedule) {
    List<Integer> nodes = listSessionNodes(schedule.getSteps());
    return nodes.stream()
        .flatMap(
            to ->
                nodes.stream()
                    .filter(from -> !from.equals(to))
                    .map(
                        from ->
                            mapActions(
                                schedule,
                                action ->
                                    action.equals(new Action.Connect(from))
                                        ? new Action.Connect(to)
                                        : action)))
        .toList();
  }

  /** Returns {@code schedule} as a {@link Rotation}. */
  public static Schedule addRotation(Schedule schedule) {
    Schedule.Builder builder = schedule.createBuilder();
    IntStream.range(0, schedule.countSteps())
        .filter(index -> !(schedule.getStep(index).action() instanceof Action.Rotate))
        .forEach(builder::copyStep);
    builder.addStep(Rotation.createStep(schedule.getSteps()));
    return builder.build();
  }

  /** Returns the nodes that receive a request, ascending. */
  static List<Integer> listSessionNodes(List<Step> steps) {
    int[] nodes = StepJson.findSessionNodes(steps);
    return IntStream.range(0, nodes.length)
        .filter(index -> steps.get(index).isRequest())
        .map(index -> nodes[index])
        .distinct()
        .sorted()
        .boxed()
        .toList();
  }

  /**
   * Joins adjacent sleeps, so that no removal leaves a duration close to a timeout of the target.
   */
  public static Schedule mergeSleeps(Schedule schedule) {
    Schedule.Builder builder = schedule.createBuilder();
    int millis = 0;
    for (int index = 0; index < schedule.countSteps(); index++) {
      if (!(schedule.getStep(index).action() instanceof Action.Sleep sleep)) {
        builder.copyStep(index);
        millis = 0;
        continue;
      }
      millis += sleep.millis();
      if (index + 1 == schedule.countSteps()
          || !(schedule.getStep(index + 1).action() instanceof Action.Sleep)) {
        builder.replaceStep(index, new Step(0, new Action.Sleep(millis), Reply.OK, 0));
      }
    }
    return builder.build();
  }

  /** Multiplies each sleep, and each timeout of a wait for recovery, by {@code factor}. */
  public static Schedule scaleWaits(Schedule schedule, double factor) {
    return mapActions(
        schedule,
        action -> {
          if (action instanceof Action.AwaitRecovery await
              && await.timeoutMillis() < LONG_WAIT_MILLIS) {
            return new Action.AwaitRecovery(await.node(), (int) (factor * await.timeoutMillis()));
          }
          return action instanceof Action.Sleep sleep
              ? new Action.Sleep((int) (factor * sleep.millis()))
              : action;
        });
  }

  public static long countSleepMillis(Schedule schedule) {
    return schedule.getSteps().stream()
        .mapToLong(step -> step.action() instanceof Action.Sleep sleep ? sleep.millis() : 0)
        .sum();
  }

  /** Sleeps before the first transaction that begins after a fault or its end. */
  public static Schedule sleepAfterFaults(Schedule schedule, int millis) {
    Schedule.Builder builder = schedule.createBuilder();
    boolean followsFault = false;
    for (int index = 0; index < schedule.countSteps(); index++) {
      Step step = schedule.getStep(index);
      if (followsFault && step.hasVerb(Verb.BEGIN)) {
        builder.addStep(new Step(0, new Action.Sleep(millis), Reply.OK, 0));
      }
      followsFault =
          !step.action().listNodes().isEmpty() || (followsFault && !step.hasVerb(Verb.BEGIN));
      builder.copyStep(index);
    }
    return mergeSleeps(builder.build());
  }

  private static Schedule mapActions(Schedule schedule, UnaryOperator<Action> mapping) {
    return schedule.mapSteps(
        step ->
            step.isRequest()
                ? step
                : new Step(step.session(), mapping.apply(step.action()), step.reply(), 0));
  }
}
