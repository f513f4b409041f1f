package isofarm.shrinker.retest;

import isofarm.base.Durations;
import isofarm.execution.replay.Replayer;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.Action.ResumeThread;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.shrinker.retest.VariantSearch.Variant;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import isofarm.shrinker.trial.Oracle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  /**
   * Returns the first variant of {@code stored} that passes {@code test}. If there is none, {@code
   * search} gets a doubt unless the tried locations show that the race is absent.
   */
  Optional<Variant> findFailingVariant(
      Schedule stored, VariantSearch search, Replayer build, VariantTest test)
      throws InterruptedException {
    for (Suspension suspension : Suspension.listSuspensions(stored.getSteps())) {
      long deadlineNanos = build.getNanos() + TIME_LIMIT.toNanos();
      LocationCoverage coverage = new LocationCoverage(suspension.preempt());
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
              coverage.recordSteps(trace.steps());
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
      // A fix may have removed every lock from the suspended statement.
      for (int index = stored.countSteps() - 1; index >= 0; index--) {
        if (stored.getStep(index).isRequest() && index != suspension.anchorIndex()) {
          for (int rank = 1;
              !coverage.isCovered() && build.getNanos() - deadlineNanos <= 0;
              rank++) {
            Preempt moved = suspension.preempt().withMove(Preempt.Move.SIMILAR, rank);
            List<Step> steps = search.replaySteps(createProbe(stored, index, moved));
            if (Suspension.listSuspensions(steps).stream()
                .allMatch(each -> each.preempt().isMissed())) {
              break;
            }
            coverage.recordSteps(steps);
          }
        }
      }
      if (!coverage.isCovered()) {
        search.recordDoubt(
            "the case suspends a thread in %s, and the sandbox found no such location in this build's own code"
                .formatted(PreemptionSteps.nameFunction(suspension.preempt())));
      }
    }
    return Optional.empty();
  }

  /** Returns {@code stored} with {@code preempt} at step {@code index} as its only preemption. */
  private static Schedule createProbe(Schedule stored, int index, Preempt preempt) {
    List<Step> steps = new ArrayList<>();
    for (int current = 0; current < stored.countSteps(); current++) {
      Step step = stored.getStep(current);
      if (!(step.action() instanceof Preempt || step.action() instanceof ResumeThread)) {
        steps.add(new Step(step.session(), step.action(), step.reply(), 0));
      }
      if (current == index) {
        steps.add(ScheduleEditor.createStep(0, preempt));
        steps.add(ScheduleEditor.createStep(0, new ResumeThread(preempt.id())));
      }
    }
    return Schedule.fromSteps(steps);
  }
}
