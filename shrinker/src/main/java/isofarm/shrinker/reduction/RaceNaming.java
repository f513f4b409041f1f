package isofarm.shrinker.reduction;

import static isofarm.shrinker.reduction.PreemptionPasses.listSuspensions;

import isofarm.history.proof.Anomaly;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.Action.Preempt.Move;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.Verb;
import isofarm.history.step.VolumeFiller;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.trial.ReplayCost;
import java.util.List;
import java.util.Optional;

/**
 * Names each preemption by the innermost call that contains the whole window in which it causes the
 * failure. All findings of one race then have one name, wherever in the window they were
 * (journal/race-groups.md).
 */
public final class RaceNaming {
  private static final int MAX_MOVE_COUNT = 8;
  private static final int MAX_CLIENT_RANK = 12;
  private static final int MAX_SIMILAR_RANK = 10;

  /** A window has gaps where the thread holds a lock that the other thread needs. */
  private static final int MAX_GAP_POINT_COUNT = 4;

  /** The statements for these passes, which start an instance for each replay. */
  private static final long BUDGET = 400 * ReplayCost.STATEMENTS_PER_START;

  private RaceNaming() {}

  public static void nameRaces(Reduction reduction) throws InterruptedException {
    // The end of the reduction's budget would discard its result.
    SearchContext context = reduction.getContext();
    context.startBudget(BUDGET * context.getEffortFactor());
    if (reduction.getSchedule().hasPreemption()) {
      reduceAfter(reduction, SuspensionIsolation.isolateSuspension(reduction));
    }
    ConditionRemoval.removeConditions(reduction);
    if (!reduction.getSchedule().isShort() || !reduction.getSchedule().hasPreemption()) {
      return;
    }
    reduceAfter(reduction, SuspensionTransfer.transferSuspension(reduction));
    for (int position = 0; position < listSuspensions(reduction).size(); position++) {
      int moved = position;
      reduction.runPass(own -> moveToClient(own, moved));
    }
    findEnclosingCalls(reduction);
    Recording named = reduction.getCurrent();
    reduction.runPass(RaceNaming::removeBackgroundWork);
    if (!reduction.getCurrent().equals(named)) {
      reduceAfter(reduction, true);
      findEnclosingCalls(reduction);
    }
  }

  private static void reduceAfter(Reduction reduction, boolean isChanged)
      throws InterruptedException {
    if (isChanged) {
      if (reduction.getRate() < 1) {
        // The new form usually always fails, and then needs one replay for each candidate.
        var unused = reduction.calibrateTest(Precision.REDUCTION);
      }
      reduction.forgetEdits();
      Reducer.FINDINGS.runPasses(reduction);
    }
  }

  private static void findEnclosingCalls(Reduction reduction) throws InterruptedException {
    for (int position = 0; position < listSuspensions(reduction).size(); position++) {
      int moved = position;
      reduction.runPass(own -> findEnclosingCall(own, moved));
    }
  }

  /** Background work can widen the window of two statements, which needs none at a nearby point. */
  private static boolean removeBackgroundWork(Reduction reduction) throws InterruptedException {
    List<Suspension> suspensions = listSuspensions(reduction);
    if (suspensions.size() != 1 || suspensions.get(0).preempt().background()) {
      return false;
    }
    Suspension suspension = suspensions.get(0);
    Schedule schedule = reduction.getSchedule();
    List<Unit> units =
        reduction.listRoots().stream()
            .filter(
                root ->
                    !root.isCited()
                        && root.getFirstIndex() < suspension.endIndex()
                        && root.getLastIndex() > suspension.index()
                        && root.stepIndexes()
                            .intStream()
                            .mapToObj(schedule::getStep)
                            .anyMatch(VolumeFiller::startsBackgroundWork))
            .toList();
    // A filler can also be needed only as a further commit.
    Schedule shortened =
        schedule.mapRequests(each -> VolumeFiller.isFiller(each) ? each.withValue("v") : each);
    if (!units.isEmpty() && reduction.adoptVariant(shortened)) {
      return true;
    }
    Schedule plain = schedule.removeUnits(units);
    int index = plain.findIndex(schedule.getId(suspension.index()));
    for (int rank = 1; !units.isEmpty() && rank <= MAX_SIMILAR_RANK; rank++) {
      if (adoptPreemption(
          reduction,
          plain,
          index,
          suspension.preempt().withFrameIndex(0).withMove(Move.SIMILAR, rank))) {
        return true;
      }
    }
    return false;
  }

  /** The window of a statement can extend into the threads to which it has passed its work. */
  private static void moveToClient(Reduction reduction, int position) throws InterruptedException {
    Suspension suspension = listSuspensions(reduction).get(position);
    Schedule schedule = reduction.getSchedule();
    if (!suspension.preempt().background()
        || suspension.anchorIndex() < 0
        || !schedule.getStep(suspension.anchorIndex()).isBlocked()) {
      return;
    }
    for (int rank = 1; rank <= MAX_CLIENT_RANK; rank++) {
      if (movePreemption(reduction, position, Move.CLIENT, rank)) {
        return;
      }
    }
    Optional<Schedule> rereading =
        reduction.getCurrent().failure() instanceof Anomaly
            ? repeatReads(schedule, suspension)
            : Optional.empty();
    for (int rank = 1; rereading.isPresent() && rank <= MAX_CLIENT_RANK; rank++) {
      Preempt moved = suspension.preempt().withMove(Move.CLIENT, rank);
      List<Step> steps =
          PreemptionSteps.replacePreemption(rereading.get().getSteps(), suspension.index(), moved);
      if (PreemptionPasses.adoptRace(reduction, rereading.get().withSteps(steps))) {
        Reducer.FINDINGS.runPasses(reduction);
        return;
      }
    }
  }

  /**
   * Lets the last transaction that reads during {@code suspension} read again after it. A reader
   * that sees a part of a commit late in its window sees none of it earlier, and then all of it.
   */
  private static Optional<Schedule> repeatReads(Schedule schedule, Suspension suspension) {
    int readIndex = suspension.endIndex() - 1;
    while (readIndex > suspension.index() && !isRead(schedule.getStep(readIndex))) {
      readIndex--;
    }
    if (readIndex == suspension.index() || suspension.endIndex() == schedule.countSteps()) {
      return Optional.empty();
    }
    int session = schedule.getStep(readIndex).session();
    ScheduleEditor editor = new ScheduleEditor(schedule);
    for (int index = suspension.index(); index < suspension.endIndex(); index++) {
      Step step = schedule.getStep(index);
      if (step.session() == session && isRead(step)) {
        editor.insertAfter(
            suspension.endIndex(), ScheduleEditor.createStep(session, step.request()));
      } else if (step.session() == session && index > readIndex && step.hasVerb(Verb.COMMIT)) {
        editor.moveStep(index, suspension.endIndex());
        break;
      }
    }
    return Optional.of(editor.buildSchedule());
  }

  private static boolean isRead(Step step) {
    return step.isOperation() && step.request().verb().isRead();
  }

  private static void findEnclosingCall(Reduction reduction, int position)
      throws InterruptedException {
    Recording preferred = reduction.getCurrent();
    for (int moveCount = 0;
        moveCount < MAX_MOVE_COUNT && moveOutOfCall(reduction, position);
        moveCount++) {
      if (!listSuspensions(reduction).get(position).preempt().isAtPlainAccess()) {
        preferred = reduction.getCurrent();
      }
    }
    // Another build has to learn a plain access again, so such a point gives only its name.
    Preempt named = listSuspensions(reduction).get(position).preempt();
    Suspension kept = Suspension.listSuspensions(preferred.schedule().getSteps()).get(position);
    int frameIndex =
        kept.preempt().stack().stream()
            .map(PreemptionSteps::nameFrame)
            .toList()
            .indexOf(PreemptionSteps.nameFunction(named));
    if (named.isAtPlainAccess() && !kept.preempt().isAtPlainAccess() && frameIndex >= 0) {
      adoptPreemption(
          reduction, preferred.schedule(), kept.index(), kept.preempt().withFrameIndex(frameIndex));
    }
  }

  private static boolean moveOutOfCall(Reduction reduction, int position)
      throws InterruptedException {
    for (int rank = 0; rank <= MAX_GAP_POINT_COUNT; rank++) {
      if (movePreemption(reduction, position, Move.BEFORE_CALL, rank)
          || movePreemption(reduction, position, Move.AFTER_CALL, rank)) {
        return true;
      }
    }
    return false;
  }

  private static boolean movePreemption(Reduction reduction, int position, Move move, int rank)
      throws InterruptedException {
    Suspension moved = listSuspensions(reduction).get(position);
    return adoptPreemption(
        reduction, reduction.getSchedule(), moved.index(), moved.preempt().withMove(move, rank));
  }

  /** Returns whether {@code schedule} fails with {@code preempt}, and has no missed preemption. */
  private static boolean adoptPreemption(
      Reduction reduction, Schedule schedule, int index, Preempt preempt)
      throws InterruptedException {
    int count = listSuspensions(reduction).size();
    List<Step> steps = PreemptionSteps.replacePreemption(schedule.getSteps(), index, preempt);
    Optional<Recording> hit =
        reduction
            .findHit(schedule.withSteps(steps))
            .filter(each -> countSuspendedThreads(each) == count);
    hit.ifPresent(reduction::setCurrent);
    return hit.isPresent();
  }

  private static long countSuspendedThreads(Recording recording) {
    return Suspension.listSuspensions(recording.schedule().getSteps()).stream()
        .filter(suspension -> !suspension.preempt().isMissed())
        .count();
  }
}
