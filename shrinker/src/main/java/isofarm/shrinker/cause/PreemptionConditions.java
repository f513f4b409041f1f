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

  private static final TriggerCondition BACKGROUND_WORK =
      new TriggerCondition(WorkloadFeature.BACKGROUND_WORK);

  private PreemptionConditions() {}

  /** Returns the names that a cause of {@code slice} could have for its preemptions. */
  static Stream<String> streamPossibleNames(Recording slice) {
    return Stream.concat(
        Suspension.listSuspensions(slice.schedule().getSteps()).stream()
            .flatMap(suspension -> streamNames(suspension.preempt())),
        Stream.of(BACKGROUND_WORK.formatName()).filter(unused -> slice.schedule().hasPreemption()));
  }

  /**
   * Returns the condition that sets a statement's race with background work apart from its race
   * with another statement, if {@code reduced} has it. The two can have one location.
   */
  static Stream<TriggerCondition> streamBackgroundWork(Schedule reduced) {
    return Stream.of(BACKGROUND_WORK)
        .filter(
            unused ->
                !reduced.hasAction(
                        action -> action instanceof Action.Preempt each && each.background())
                    && IntStream.range(0, reduced.countSteps())
                        .filter(index -> !endsSuspension(reduced, index))
                        .mapToObj(reduced::getStep)
                        .anyMatch(VolumeFiller::startsBackgroundWork));
  }

  /** A sleep can be needed only because a suspension then times out during a later statement. */
  private static boolean endsSuspension(Schedule reduced, int index) {
    List<Step> steps = reduced.getSteps();
    return steps.get(index).action() instanceof Action.Sleep
        && Suspension.listSuspensions(steps).stream()
            .filter(each -> each.findSession(steps) != 0 && each.index() < index)
            .anyMatch(
                each -> {
                  int replyIndex = each.originIndex() + steps.get(each.originIndex()).delay();
                  return index <= replyIndex && replyIndex < each.endIndex();
                });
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
