package isofarm.shrinker.cause;

import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Suspension;
import isofarm.shrinker.feature.TriggerCondition;
import isofarm.shrinker.feature.WorkloadFeature;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Trial;
import java.util.List;

/**
 * Finds the suspension that causes the failure of {@code reduced}. A preemption also survives a
 * reduction if it merely shifts the timing of one execution, and its location is then arbitrary
 * (journal/race-groups.md).
 */
record PreemptionExperiment(SearchContext context, Recording reduced) {
  /** Accepts at the stored hit and two more, and rejects after seven misses. */
  private static final SequentialTest RATE_TEST = new SequentialTest(0.1, 0.6, 0.01, 0.03);

  /** Rejects at a first miss. */
  private static final SequentialTest PRESENCE_TEST = SequentialTest.forAbsence(0.95, 0.05);

  /** Returns whether the schedule fails under many other seeds too. */
  boolean isRepeatable() throws InterruptedException {
    return passesTest(reduced.schedule(), RATE_TEST);
  }

  /**
   * Returns the conditions of the first suspension that the failure needs, if there is one. A later
   * suspension mostly keeps open the window that the first has entered.
   */
  List<TriggerCondition> listConditions() throws InterruptedException {
    Schedule schedule = reduced.schedule();
    for (Suspension suspension : Suspension.listSuspensions(schedule.getSteps())) {
      if (!suspension.preempt().isMissed()
          && !passesTest(disableSuspension(suspension), PRESENCE_TEST)) {
        TriggerCondition location =
            new TriggerCondition(
                WorkloadFeature.PREEMPTION, PreemptionSteps.nameFunction(suspension.preempt()));
        return PreemptionConditions.overlapsBackgroundWork(schedule, suspension)
            ? List.of(location, PreemptionConditions.BACKGROUND_WORK)
            : List.of(location);
      }
    }
    return List.of();
  }

  /** Unlike a removal, this keeps the timing of the other steps. */
  private Schedule disableSuspension(Suspension suspension) {
    return reduced
        .schedule()
        .withSteps(
            PreemptionSteps.replacePreemption(
                reduced.schedule().getSteps(),
                suspension.index(),
                suspension.preempt().asMissed()));
  }

  private boolean passesTest(Schedule schedule, SequentialTest test) throws InterruptedException {
    Trial trial =
        new Trial(
            schedule,
            new FailureMatcher(context.model(), reduced, Criterion.OWN_PROOF),
            test,
            SearchContext.UNCOUNTED_RUN_LIMIT);
    return context.evaluator().runTrial(trial, context.chooseMode(reduced)).isPresent();
  }
}
