package isofarm.shrinker.cause;

import isofarm.history.step.Action;
import isofarm.history.step.Step;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** Applies edits until none of them keeps the occurrence. */
final class Minimizer {
  /** A longer trace needs a volume of operations, whose exact size does not affect its cause. */
  private static final int MAXIMUM_STEP_COUNT = 200;

  /** Bounds the steps of all rejected candidates, so that the work is bounded on any target. */
  private static final int STEP_BUDGET = 15_000;

  /** Replays a candidate as often as the required evidence takes. */
  interface CandidateTest {
    Optional<Occurrence> testCandidate(List<Step> schedule) throws InterruptedException;
  }

  private final CandidateTest test;
  private final Set<List<Map.Entry<Integer, Action>>> testedSchedules = new HashSet<>();
  private Occurrence current;

  private int remainingStepCount = STEP_BUDGET;

  private Minimizer(Occurrence initial, CandidateTest test) {
    this.test = test;
    current = initial;
  }

  static boolean isLong(Occurrence occurrence) {
    return occurrence.trace().countSteps() > MAXIMUM_STEP_COUNT;
  }

  /** Applies every edit that leaves the remaining reads as they are. */
  static Occurrence minimizeStructure(Occurrence initial, CandidateTest test)
      throws InterruptedException {
    return new Minimizer(initial, test)
        .applyEdits(
            List.of(
                Removals::removeUnit,
                InterleavingEdits::simplifyInterleaving,
                OperationEdits::replaceWrite));
  }

  /** Applies every edit. */
  static Occurrence minimizeReads(Occurrence initial, CandidateTest test)
      throws InterruptedException {
    return new Minimizer(initial, test)
        .applyEdits(
            List.of(
                OperationEdits::replaceRead,
                Removals::removeUnit,
                InterleavingEdits::simplifyInterleaving,
                OperationEdits::replaceWrite));
  }

  private Occurrence applyEdits(List<ObjIntConsumer<Candidates>> edits)
      throws InterruptedException {
    markTested(current.trace().getSteps());
    Occurrence previous;
    do {
      previous = current;
      while (adoptFirstHit(Removals::removeInBulk)) {
        // Each adoption removes steps.
      }
      for (ObjIntConsumer<Candidates> edit : edits) {
        applyAtEachStep(edit);
      }
    } while (!current.equals(previous));
    return current;
  }

  private void applyAtEachStep(ObjIntConsumer<Candidates> edit) throws InterruptedException {
    int remainingCount = isLong(current) ? 0 : current.trace().countSteps();
    while (remainingCount > 0) {
      int index = remainingCount - 1;
      adoptFirstHit(candidates -> edit.accept(candidates, index));
      remainingCount = Math.min(index, current.trace().countSteps());
    }
  }

  private boolean adoptFirstHit(Consumer<Candidates> edit) throws InterruptedException {
    Candidates candidates = new Candidates(current);
    edit.accept(candidates);
    for (List<Step> candidate : candidates.buildSchedules()) {
      if (remainingStepCount > 0 && markTested(candidate)) {

        Optional<Occurrence> hit = test.testCandidate(candidate).filter(this::isSimpler);
        if (hit.isPresent()) {
          current = hit.get();
          markTested(current.trace().getSteps());

          return true;
        }
        remainingStepCount -= candidate.size();
      }
    }
    return false;
  }

  /** Returns false if {@code schedule} was already marked. */
  private boolean markTested(List<Step> schedule) {
    return testedSchedules.add(Experiments.listReleases(schedule));
  }

  private boolean isSimpler(Occurrence hit) {
    return new Complexity(hit).isLessThan(new Complexity(current));
  }
}
