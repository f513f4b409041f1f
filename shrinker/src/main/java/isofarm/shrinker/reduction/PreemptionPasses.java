package isofarm.shrinker.reduction;

import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Suspension;
import isofarm.shrinker.feature.WorkloadFeature;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The edits of preemptions that are no plain removals. */
public final class PreemptionPasses {
  /** A window can contain regions under a lock, in which a suspension only blocks the others. */
  private static final int MAX_MISS_STREAK = 3;

  private static final int MAX_MOVE_COUNT = 8;
  private static final int SIMILAR_POINT_COUNT = 2;

  private PreemptionPasses() {}

  /** Removes the preemptions that only delay a statement, or only lead to the next preemption. */
  static void replacePreemptions(Reduction reduction) throws InterruptedException {
    if (reduction.getSchedule().hasPreemption()) {
      new EditPass(WorkloadFeature.PREEMPTION::listRemovals, false).runPass(reduction);
      shortenChains(reduction);
    }
  }

  /**
   * A statement can be suspended several times only to reach the last location, as by contending a
   * lock. That suspension alone is then tried at the most similar locations.
   */
  private static void shortenChains(Reduction reduction) throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    List<Suspension> suspensions = listSuspensions(reduction);
    List<Schedule> candidates = new ArrayList<>();
    for (Suspension last : schedule.isShort() ? suspensions : List.<Suspension>of()) {
      if (last.originIndex() < 0
          || last.anchorIndex() == last.originIndex()
          || !reduction.markEdit(List.of(Suspension.class, schedule.getId(last.index())))) {
        continue;
      }
      for (int rank = 1; rank <= SIMILAR_POINT_COUNT; rank++) {
        ScheduleEditor editor =
            new ScheduleEditor(
                schedule.withSteps(
                    PreemptionSteps.replacePreemption(
                        schedule.getSteps(),
                        last.index(),
                        last.preempt().withRelocation(rank, 0))));
        suspensions.stream()
            .filter(
                each -> each.originIndex() == last.originIndex() && each.endIndex() < last.index())
            .forEach(each -> editor.removeStep(each.index()).removeStep(each.endIndex()));
        candidates.add(editor.moveStep(last.originIndex(), last.anchorIndex()).buildSchedule());
      }
    }
    var unused = reduction.adoptFirstCandidate(candidates, Function.identity());
  }

  /**
   * Moves each preemption to the first function of the window in which it causes the failure. All
   * findings of one race then name the function in which the protection ends.
   */
  public static void moveToWindowStarts(Reduction reduction) throws InterruptedException {
    int count = reduction.getSchedule().isShort() ? listSuspensions(reduction).size() : 0;
    for (int position = 0; position < count; position++) {
      int moveCount = 0;
      while (moveCount < MAX_MOVE_COUNT && moveEarlier(reduction, position)) {
        moveCount++;
      }
    }
  }

  private static List<Suspension> listSuspensions(Reduction reduction) {
    return Suspension.listSuspensions(reduction.getSchedule().getSteps());
  }

  private static boolean moveEarlier(Reduction reduction, int position)
      throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    Suspension suspension = listSuspensions(reduction).get(position);
    for (int distance = 1; distance <= MAX_MISS_STREAK; distance++) {
      Action.Preempt moved = suspension.preempt().withRelocation(0, distance);
      Optional<Recording> hit =
          reduction.findHit(
              schedule.withSteps(
                  PreemptionSteps.replacePreemption(
                      schedule.getSteps(), suspension.index(), moved)));
      if (hit.isPresent()) {
        // A distance beyond the first function leaves the location unchanged.
        boolean hasMoved = hit.get().schedule().hashActions() != schedule.hashActions();
        boolean isComplete =
            Suspension.listSuspensions(hit.get().schedule().getSteps()).size() > position;
        if (hasMoved && isComplete) {
          reduction.setCurrent(hit.get());
        }
        return hasMoved && isComplete;
      }
    }
    return false;
  }
}
