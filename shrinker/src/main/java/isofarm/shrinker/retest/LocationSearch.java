package isofarm.shrinker.retest;

import isofarm.base.Durations;
import isofarm.execution.replay.Replayer;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Suspension;
import isofarm.shrinker.retest.VariantSearch.Variant;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.Oracle;
import java.time.Duration;
import java.util.Optional;

/**
 * Tries each preemption of a case at all locations of its step, the most similar first. A partial
 * fix can move a race's window to any other function of that statement.
 */
final class LocationSearch {
  /** Bounds the search on a target that starts slowly. The retest is then inconclusive. */
  private static final Duration TIME_LIMIT = Duration.ofMinutes(10);

  /** This many consecutive ranks without a suspension show that no location is left. */
  private static final int MAX_MISS_COUNT = 8;

  /** Decides whether a variant shows the case's bug. */
  interface VariantTest {
    boolean showsOwnBug(Variant variant) throws InterruptedException;
  }

  private boolean hasMissed;

  /** Returns the first variant of {@code stored} that passes {@code test}. */
  Optional<Variant> findFailingVariant(
      Schedule stored, VariantSearch search, Replayer build, VariantTest test)
      throws InterruptedException {
    for (Suspension suspension : Suspension.listSuspensions(stored.getSteps())) {
      long deadlineNanos = build.getNanos() + TIME_LIMIT.toNanos();
      int missCount = 0;
      for (int rank = 1; missCount < MAX_MISS_COUNT; rank++) {
        if (build.getNanos() - deadlineNanos > 0) {
          search.recordDoubt(
              "only %d locations of the suspended statement were tried within %s"
                  .formatted(rank - 1, Durations.formatDuration(TIME_LIMIT)));
          return Optional.empty();
        }
        Preempt moved = suspension.preempt().withMove(Preempt.Move.SIMILAR, rank);
        Variant plain =
            search.createVariant(
                "the schedule with a preemption at another location",
                stored.withSteps(
                    PreemptionSteps.replacePreemption(
                        stored.getSteps(), suspension.index(), moved)));
        // A rank beyond the last location is missed, as is one of a thread that did not run.
        hasMissed = true;
        Oracle oracle =
            (schedule, trace) -> {
              hasMissed &=
                  Suspension.listSuspensions(trace.steps()).stream()
                      .noneMatch(
                          each ->
                              trace.sourceIndexes()[each.index()] == suspension.index()
                                  && !each.preempt().isMissed());
              return plain.oracle().matchTrace(schedule, trace);
            };
        Variant variant = new Variant(plain.name(), plain.schedule(), plain.matcher(), oracle);
        if (test.showsOwnBug(variant)) {
          return Optional.of(variant);
        }
        missCount = hasMissed ? missCount + 1 : 0;
      }
    }
    return Optional.empty();
  }
}
