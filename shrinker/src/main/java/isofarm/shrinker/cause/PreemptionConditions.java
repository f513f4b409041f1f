package isofarm.shrinker.cause;

import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.VolumeFiller;
import isofarm.shrinker.feature.TriggerCondition;
import isofarm.shrinker.feature.WorkloadFeature;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.SingleSuspension;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Matches the preemptions of an unreduced slice with those of known causes. */
final class PreemptionConditions {
  /** A cause names a call that contains its window. An outer call has other windows too. */
  private static final int MAX_CALL_DEPTH = 5;

  private static final int MAX_PLAIN_FORM_COUNT = 3;

  static final TriggerCondition BACKGROUND_WORK =
      new TriggerCondition(WorkloadFeature.BACKGROUND_WORK);

  /** Shares the group of the failures that need chance, since neither has a location. */
  static final TriggerCondition DELAY =
      new TriggerCondition(WorkloadFeature.CHANCE, "", "a thread that is delayed at any location");

  private PreemptionConditions() {}

  /** Returns the conditions that name {@code suspension}, which {@code reduced} needs. */
  static List<TriggerCondition> listConditions(Schedule reduced, Suspension suspension) {
    TriggerCondition location =
        new TriggerCondition(
            WorkloadFeature.PREEMPTION, PreemptionSteps.nameFunction(suspension.preempt()));
    return overlapsBackgroundWork(reduced, suspension)
        ? List.of(location, BACKGROUND_WORK)
        : List.of(location);
  }

  /** Returns the names that a cause of {@code slice} could have for its preemptions. */
  static Stream<String> streamPossibleNames(Recording slice) {
    return Stream.concat(
        Suspension.listSuspensions(slice.schedule().getSteps()).stream()
            .flatMap(suspension -> streamNames(suspension.preempt())),
        Stream.of(BACKGROUND_WORK.formatName()).filter(unused -> slice.schedule().hasPreemption()));
  }

  /**
   * Returns whether background work starts while a statement is suspended. That sets the
   * statement's race with such work apart from its race with another statement, which can have the
   * same location.
   */
  static boolean overlapsBackgroundWork(Schedule reduced, Suspension suspension) {
    List<Step> steps = reduced.getSteps();
    // Without a step during the suspension, only another thread's own work can overlap it.
    return !suspension.preempt().background()
        && (suspension.endIndex() == suspension.index() + 1
            || IntStream.range(suspension.index(), suspension.endIndex())
                .filter(index -> !endsSuspension(steps, suspension, index))
                .mapToObj(steps::get)
                .anyMatch(VolumeFiller::startsBackgroundWork));
  }

  /** A sleep can be needed only because a suspension then times out during a later statement. */
  private static boolean endsSuspension(List<Step> steps, Suspension suspension, int index) {
    if (!(steps.get(index).action() instanceof Action.Sleep)
        || suspension.findSession(steps) == 0) {
      return false;
    }
    int replyIndex = suspension.originIndex() + steps.get(suspension.originIndex()).delay();
    return index < replyIndex && replyIndex < suspension.endIndex();
  }

  private static Stream<String> streamNames(Action.Preempt preempt) {
    return preempt.stack().stream()
        .skip(PreemptionSteps.findOwnFrameIndex(preempt))
        .filter(frame -> !frame.isLibrary())
        .map(PreemptionSteps::nameFrame)
        .distinct()
        .limit(MAX_CALL_DEPTH)
        .map(function -> new TriggerCondition(WorkloadFeature.PREEMPTION, function).formatName());
  }

  /** Returns the schedules that keep one preemption of {@code slice} with one of {@code names}. */
  static List<Schedule> listPlainForms(Recording slice, Set<String> names) {
    return SingleSuspension.listByRelevance(slice, Integer.MAX_VALUE).stream()
        .filter(single -> streamNames(single.kept().preempt()).anyMatch(names::contains))
        .limit(MAX_PLAIN_FORM_COUNT)
        .map(
            single ->
                single
                    .createSchedule(false, 0)
                    .removeSteps(
                        step ->
                            !single.kept().preempt().background()
                                && !names.contains(BACKGROUND_WORK.formatName())
                                && VolumeFiller.startsBackgroundWork(step)))
        .toList();
  }
}
