package isofarm.shrinker.retest;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.AbsenceRule;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.shrinker.retest.VariantSearch.Variant;
import isofarm.shrinker.schedule.DiskFaultEdits;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the failure of {@code stored} on an older build that makes more or fewer calls or messages
 * before its fault. An old bug at another count must not stand for an added one, so a count at
 * which the tested build fails too is ignored. So is every count if the tested build fails in more
 * separate ranges of calls, since the stored count can then be in the added range.
 */
record FaultRelocation(Case stored, Replayer testedBuild, Replayer olderBuild) {
  /** Returns a recording on {@code olderBuild}, which has passed the stored schedule. */
  Optional<Counterexample> findFailure() throws InterruptedException {
    if (!Recording.fromCounterexample(stored.counterexample()).schedule().isShort()) {
      return Optional.empty();
    }
    VariantSearch older = new VariantSearch(stored, olderBuild, AbsenceRule.HIGHEST_FLOOR);
    VariantSearch tested = new VariantSearch(stored, testedBuild, AbsenceRule.HIGHEST_FLOOR);
    List<Counterexample> failures = new ArrayList<>();
    List<Variant> olderVariants = older.listCallVariants(CallSweep.COMPARISON_MESSAGE_COUNT);
    var unused =
        older.findVariant(
            olderVariants,
            variant -> {
              Optional<Counterexample> failure =
                  older.findFailure(variant).filter(variant::expectsFailure);
              return failure.isPresent()
                  && tested.findFailure(variant).filter(variant::expectsFailure).isEmpty()
                  && failures.add(failure.get());
            });
    return failures.isEmpty() || hasAddedRange(tested, older, olderVariants)
        ? Optional.empty()
        : Optional.of(failures.get(0));
  }

  /** Only kills and disk errors count. Heartbeats shift the messages at which a stall fails. */
  private boolean hasAddedRange(
      VariantSearch tested, VariantSearch older, List<Variant> olderVariants)
      throws InterruptedException {
    Schedule schedule = Recording.fromCounterexample(stored.counterexample()).schedule();
    List<Integer> faultIndexes =
        IntStream.range(0, schedule.countSteps())
            .filter(index -> isKillOrDiskErrorAtCall(schedule.getStep(index)))
            .boxed()
            .toList();
    List<Variant> testedVariants = faultIndexes.isEmpty() ? List.of() : tested.listCallVariants(0);
    for (int index : faultIndexes) {
      long rangeCount = countFailingRanges(tested, testedVariants, schedule, index);
      if (rangeCount > 1
          && rangeCount > countFailingRanges(older, olderVariants, schedule, index)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isKillOrDiskErrorAtCall(Step step) {
    return (step.action() instanceof Action.Kill || step.action() instanceof Action.DiskError)
        && DiskFaultEdits.getCallPosition(step) > 0;
  }

  /** Replays the {@code variants} that differ from {@code schedule} only at {@code faultIndex}. */
  private static long countFailingRanges(
      VariantSearch search, List<Variant> variants, Schedule schedule, int faultIndex)
      throws InterruptedException {
    BitSet positions = new BitSet();
    var unused =
        search.findVariant(
            variants.stream()
                .filter(variant -> differsOnlyAt(variant.schedule(), schedule, faultIndex))
                .toList(),
            variant -> {
              if (search.findFailure(variant).isPresent()) {
                positions.set(
                    DiskFaultEdits.getCallPosition(variant.schedule().getStep(faultIndex)));
              }
              return false;
            });
    return positions.stream().filter(position -> !positions.get(position + 1)).count();
  }

  private static boolean differsOnlyAt(Schedule first, Schedule second, int faultIndex) {
    return IntStream.range(0, second.countSteps())
        .allMatch(
            index ->
                index == faultIndex
                    || first.getStep(index).action().equals(second.getStep(index).action()));
  }
}
