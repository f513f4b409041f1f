package isofarm.shrinker.retest;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Suspension;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the race of {@code stored} on another build, whose most similar location can lie outside
 * the window. An older race elsewhere in the statement must not stand for an added one, so a
 * location counts only in the call that names the stored one, or in a caller of that.
 */
record RaceRelocation(Case stored, Replayer build, VariantSearch search) {
  /** A finding with more is not reduced, and each would cost a search. */
  private static final int MAX_PREEMPTION_COUNT = 3;

  /**
   * Returns a recording of the race on {@code build}, unless it has none at other locations.
   *
   * @param knownFailure what replays of the stored schedule have given there
   */
  Optional<Counterexample> findFailure(@Nullable Counterexample knownFailure)
      throws InterruptedException {
    List<Preempt> own = listPreemptions(stored.counterexample());
    if (knownFailure != null && isSameRace(knownFailure)) {
      return Optional.of(knownFailure).filter(each -> !own.equals(listPreemptions(each)));
    }
    Schedule schedule = Recording.fromCounterexample(stored.counterexample()).schedule();
    if (!schedule.isShort() || own.size() > MAX_PREEMPTION_COUNT) {
      return Optional.empty();
    }
    List<Counterexample> failures = new ArrayList<>();
    var unused =
        LocationSearch.findFailingVariant(
            schedule,
            search,
            build,
            RaceRelocation::isSameWindow,
            variant ->
                search
                    .findFailure(variant)
                    .filter(each -> variant.expectsFailure(each) && isSameRace(each))
                    .map(failures::add)
                    .isPresent());
    return failures.stream().findFirst();
  }

  /**
   * Returns whether {@code failure} has the stored race by the names of its suspensions alone. They
   * may differ only if this build has lost the stored function, by inlining or stripping: a caller
   * or a callee can have a race of its own.
   */
  boolean hasStoredName(Counterexample failure) {
    List<Preempt> own = listPreemptions(stored.counterexample());
    List<Preempt> moved = listPreemptions(failure);
    return isSameRace(failure)
        && IntStream.range(0, own.size())
            .allMatch(
                index -> {
                  String name = PreemptionSteps.nameFunction(own.get(index));
                  return name.equals(PreemptionSteps.nameFunction(moved.get(index)))
                      || !search.hasListedFunction(name);
                });
  }

  /** Returns whether each suspension of {@code failure} can be in the window of the stored one. */
  private boolean isSameRace(Counterexample failure) {
    List<Preempt> own = listPreemptions(stored.counterexample());
    List<Preempt> moved = listPreemptions(failure);
    return own.size() == moved.size()
        && IntStream.range(0, own.size())
            .allMatch(index -> isSameWindow(own.get(index), moved.get(index)));
  }

  private static boolean isSameWindow(Preempt own, Preempt moved) {
    return isInCall(moved, own) || isInCall(own, moved);
  }

  /**
   * Returns whether {@code inner} lies in the function that names {@code outer}. An offset in a
   * stripped binary says nothing about another build, so it excludes no location.
   */
  private static boolean isInCall(Preempt inner, Preempt outer) {
    String name = PreemptionSteps.nameFunction(outer);
    return name.contains("+0x")
        || name.equals(PreemptionSteps.nameFunction(inner))
        || inner.stack().stream().map(PreemptionSteps::nameFrame).anyMatch(name::equals);
  }

  private static List<Preempt> listPreemptions(Counterexample counterexample) {
    return Suspension.listSuspensions(counterexample.steps()).stream()
        .map(Suspension::preempt)
        .filter(preempt -> !preempt.isMissed())
        .toList();
  }
}
