package isofarm.shrinker.reduction;

import isofarm.history.step.Action;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Neighborhood;
import isofarm.shrinker.trial.Trial;
import java.util.Optional;

/** Makes a sandboxed schedule native, so that its case replays on any machine. */
public final class SeedRemoval {
  /** Accepts at seven hits in a row, and rejects at a first miss. */
  private static final SequentialTest RELIABILITY_TEST = new SequentialTest(0.5, 0.999, 0.01, 0.2);

  private SeedRemoval() {}

  /** Returns whether {@code recording} has a seed, and otherwise only the steps of clients. */
  public static boolean isPlain(Recording recording) {
    Schedule schedule = recording.schedule();
    return Neighborhood.hasMembers(schedule)
        && schedule.isShort()
        && !recording.isHang()
        && !schedule.hasSeveralNodes()
        && !schedule.hasAction(action -> !action.hasSession() && !(action instanceof Action.Seed));
  }

  /** Returns a recording without the seed, if that always fails on the context's instances. */
  public static Optional<Recording> findNativeForm(SearchContext context, Recording seeded)
      throws InterruptedException {
    Trial trial =
        new Trial(
            seeded.schedule().removeSteps(step -> step.action() instanceof Action.Seed),
            new FailureMatcher(context.model(), seeded, Criterion.OWN_PROOF),
            RELIABILITY_TEST,
            SearchContext.UNCOUNTED_RUN_LIMIT);
    return context.evaluator().runTrial(trial, context.chooseMode(seeded));
  }
}
