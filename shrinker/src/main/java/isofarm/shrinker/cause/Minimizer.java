package isofarm.shrinker.cause;

import isofarm.history.step.Action;
import isofarm.history.step.Step;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/** Applies {@link Simplifications} until none of them keeps the occurrence. */
final class Minimizer {
  /** A longer trace needs a volume of operations, whose exact size does not affect its cause. */
  static final int MAXIMUM_STEP_COUNT = 200;

  /** Bounds the steps of all rejected candidates, so that the work is bounded on any target. */
  private static final int STEP_BUDGET = 15_000;

  /** Replays a candidate as often as the required evidence takes. */
  interface CandidateTest {
    Optional<Occurrence> testCandidate(List<Step> schedule) throws InterruptedException;
  }

  private final CandidateTest test;
  private final Set<List<Map.Entry<Integer, Action>>> testedSchedules = new HashSet<>();
  private Occurrence current;
  private int adoptionCount;
  private int remainingStepCount = STEP_BUDGET;

  private Minimizer(Occurrence initial, CandidateTest test) {
    this.test = test;
    current = initial;
  }

  static Occurrence minimizeOccurrence(Occurrence initial, CandidateTest test)
      throws InterruptedException {
    Minimizer minimizer = new Minimizer(initial, test);
    minimizer.markTested(initial.trace().getSteps());
    int previousCount;
    do {
      previousCount = minimizer.adoptionCount;
      while (minimizer.adoptFirstHit(Simplifications.listBulkRemovals(minimizer.current))) {
        // Each adoption removes steps.
      }
      minimizer.simplifySteps(Simplifications::listRemovals);
      minimizer.simplifySteps(Simplifications::listReplacements);
    } while (minimizer.adoptionCount > previousCount);
    return minimizer.current;
  }

  private void simplifySteps(BiFunction<Occurrence, Integer, List<List<Step>>> simplification)
      throws InterruptedException {
    if (current.trace().countSteps() > MAXIMUM_STEP_COUNT) {
      return;
    }
    for (int index = current.trace().countSteps() - 1; index >= 0; index--) {
      if (index < current.trace().countSteps()) {
        adoptFirstHit(simplification.apply(current, index));
      }
    }
  }

  private boolean adoptFirstHit(List<List<Step>> candidates) throws InterruptedException {
    for (List<Step> candidate : candidates) {
      if (remainingStepCount > 0 && markTested(candidate)) {

        Optional<Occurrence> hit = test.testCandidate(candidate).filter(this::isSimpler);
        if (hit.isPresent()) {
          current = hit.get();
          markTested(current.trace().getSteps());
          adoptionCount++;
          return true;
        }
        remainingStepCount -= candidate.size();
      }
    }
    return false;
  }

  /** Returns false if {@code schedule} was already marked. */
  private boolean markTested(List<Step> schedule) {
    return testedSchedules.add(listReleases(schedule));
  }

  /** Returns the session and the action of each step, which identify a schedule. */
  static List<Map.Entry<Integer, Action>> listReleases(List<Step> schedule) {
    return schedule.stream().map(step -> Map.entry(step.session(), step.action())).toList();
  }

  private boolean isSimpler(Occurrence hit) {
    return new Complexity(hit).isLessThan(new Complexity(current));
  }
}
