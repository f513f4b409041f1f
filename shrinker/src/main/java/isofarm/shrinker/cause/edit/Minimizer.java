package isofarm.shrinker.cause.edit;

import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** Applies edits until none of them keeps the occurrence. */
public final class Minimizer {
  /** A longer trace needs a volume of operations, whose exact size does not affect its cause. */
  private static final int MAXIMUM_STEP_COUNT = 200;

  /** Bounds the steps of all rejected candidates, so that the work is bounded on any target. */
  private static final int STEP_BUDGET = 15_000;

  /** Replays a candidate as often as the required evidence takes. */
  public interface CandidateTest {
    Optional<Occurrence> testCandidate(List<Step> schedule) throws InterruptedException;
  }

  private final CandidateTest test;
  private final Request begin;
  private final Set<List<Map.Entry<Integer, Action>>> testedSchedules = new HashSet<>();
  private Occurrence current;

  private int remainingStepCount = STEP_BUDGET;

  /** {@code begin} is the BEGIN of a plain transaction. */
  public Minimizer(Occurrence initial, CandidateTest test, Request begin) {
    this.begin = begin;
    this.test = test;
    current = initial;
  }

  public static boolean isLong(Occurrence occurrence) {
    return occurrence.trace().countSteps() > MAXIMUM_STEP_COUNT;
  }

  /** Applies every edit; without {@code replacesReads}, the remaining reads stay as they are. */
  public Occurrence applyEdits(boolean replacesReads) throws InterruptedException {
    List<ObjIntConsumer<Candidates>> edits =
        List.of(
            OperationEdits::replaceRead,
            (candidates, index) -> OperationEdits.removeOptions(candidates, index, begin),
            Removals::removeUnit,
            InterleavingEdits::simplifyInterleaving,
            OperationEdits::replaceWrite);
    markTested(current.trace().getSteps());
    Occurrence previous;
    do {
      previous = current;
      while (adoptFirstHit(Removals::removeInBulk)) {
        // Each adoption removes steps.
      }
      for (ObjIntConsumer<Candidates> edit : edits.subList(replacesReads ? 0 : 1, edits.size())) {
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
    return testedSchedules.add(listReleases(schedule));
  }

  /** Returns the session and the action of each step, which identify a schedule. */
  public static List<Map.Entry<Integer, Action>> listReleases(List<Step> schedule) {
    return schedule.stream().map(step -> Map.entry(step.session(), step.action())).toList();
  }

  private boolean isSimpler(Occurrence hit) {
    return new Complexity(hit).isLessThan(new Complexity(current));
  }
}
