package isofarm.shrinker.retest;

import isofarm.base.Durations;
import isofarm.execution.replay.Replayer;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.Action.ResumeThread;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.shrinker.retest.VariantSearch.Variant;
import isofarm.shrinker.retest.VariantSearch.VariantCheck;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import isofarm.shrinker.trial.Oracle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Tries each preemption of a case at all locations of its step, the most similar first. A partial
 * fix can move a race's window to any other function of that statement.
 *
 * <p>One replay lists the locations, and each variant names its own. Two slots can survey different
 * locations, so variants with ranks could together omit some.
 */
final class LocationSearch {
  /** Bounds the search on a target that starts slowly. The retest is then inconclusive. */
  private static final Duration TIME_LIMIT = Duration.ofMinutes(10);

  private final Schedule stored;
  private final Suspension suspension;
  private final VariantSearch search;
  private final Replayer build;
  private final LocationCoverage coverage;
  private final long deadlineNanos;
  private int passedCount;
  private boolean hasFailed;
  private boolean hasTimedOut;

  private LocationSearch(
      Schedule stored, Suspension suspension, VariantSearch search, Replayer build) {
    this.stored = stored;
    this.suspension = suspension;
    this.search = search;
    this.build = build;
    coverage = new LocationCoverage(suspension.preempt());
    deadlineNanos = build.getNanos() + TIME_LIMIT.toNanos();
  }

  /**
   * Returns a variant of {@code stored} that passes {@code check}. If there is none, {@code search}
   * gets a doubt unless the tried locations show that the race is absent.
   *
   * @param isRelevant whether {@code check} can accept a failure with a stored preemption, the
   *     first argument, at the location of the second
   */
  static Optional<Variant> findFailingVariant(
      Schedule stored,
      VariantSearch search,
      Replayer build,
      BiPredicate<Preempt, Preempt> isRelevant,
      VariantCheck check)
      throws InterruptedException {
    if (stored.hasPreemption()) {
      search.adoptOwnLocations();
    }
    for (Suspension suspension : Suspension.listSuspensions(stored.getSteps())) {
      LocationSearch locations = new LocationSearch(stored, suspension, search, build);
      Optional<Variant> failing =
          locations.tryLocations(each -> isRelevant.test(suspension.preempt(), each), check);
      if (failing.isPresent() || locations.hasTimedOut) {
        return failing;
      }
    }
    return Optional.empty();
  }

  private Optional<Variant> tryLocations(Predicate<Preempt> isRelevant, VariantCheck check)
      throws InterruptedException {
    List<Preempt> locations = listLocations(this::movePreemption);
    Optional<Variant> last =
        search.findVariant(
            locations.stream().filter(isRelevant).map(this::createVariant).toList(),
            variant -> {
              hasFailed = check.showsOwnBug(variant);
              passedCount++;
              return hasFailed || isExpired();
            });
    if (hasFailed) {
      return last;
    }
    probeLocations(locations.stream().filter(isRelevant.negate()).toList(), this::movePreemption);
    // A fix may have removed every lock from the suspended statement.
    for (int index = stored.countSteps() - 1; index >= 0 && needsProbe(); index--) {
      if (stored.getStep(index).isRequest() && index != suspension.anchorIndex()) {
        int probedIndex = index;
        Function<Preempt, Schedule> createSchedule =
            preempt -> createProbe(stored, probedIndex, preempt);
        probeLocations(listLocations(createSchedule), createSchedule);
      }
    }
    hasTimedOut = isExpired();
    if (hasTimedOut) {
      search.recordDoubt(
          "only %d locations of the suspended statement were tried within %s"
              .formatted(passedCount, Durations.formatDuration(TIME_LIMIT)));
    } else if (!coverage.isCovered()) {
      search.recordDoubt(
          "the case suspends a thread in %s, and the sandbox found no such location in this build's own code"
              .formatted(PreemptionSteps.nameFunction(suspension.preempt())));
    } else if (locations.isEmpty()) {
      search.recordUnreachable(suspension.preempt().id());
    }
    return Optional.empty();
  }

  private List<Preempt> listLocations(Function<Preempt, Schedule> createSchedule)
      throws InterruptedException {
    return search.listLocations(
        createSchedule.apply(suspension.preempt().withMove(Preempt.Move.SIMILAR, 0)));
  }

  /** Replays until a thread has been suspended at one of {@code locations} that is evidence. */
  private void probeLocations(List<Preempt> locations, Function<Preempt, Schedule> createSchedule)
      throws InterruptedException {
    for (Preempt location : locations) {
      if (needsProbe() && coverage.isEvidence(location)) {
        coverage.recordSteps(search.replaySteps(createSchedule.apply(location)));
      }
    }
  }

  private boolean needsProbe() {
    return !coverage.isCovered() && !isExpired();
  }

  private boolean isExpired() {
    return build.getNanos() - deadlineNanos > 0;
  }

  private Variant createVariant(Preempt location) {
    Variant plain =
        search.createVariant(
            "the schedule with a preemption at another location", movePreemption(location));
    Oracle oracle =
        (schedule, trace) -> {
          coverage.recordSteps(trace.steps());
          return plain.oracle().matchTrace(schedule, trace);
        };
    return new Variant(plain.name(), plain.schedule(), plain.matcher(), oracle);
  }

  private Schedule movePreemption(Preempt location) {
    return stored.withSteps(
        PreemptionSteps.replacePreemption(stored.getSteps(), suspension.index(), location));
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
