package isofarm.shrinker.reduction;

import static isofarm.shrinker.schedule.ScheduleEditor.createStep;

import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.shrinker.schedule.BlockedSteps;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A suspended thread that holds a lock, or that serves a queue, can stop another statement in that
 * one's own window. The race lies there, so this waiter is suspended instead of the holder.
 */
record SuspensionTransfer(Reduction reduction, Suspension holder, int waiterIndex, int addedId) {
  private static final int MAX_SUSPENSION_COUNT = 2;
  private static final int MAX_WAITER_COUNT = 2;

  /** The window can begin after the lock for which the waiter has waited. */
  private static final int MAX_RANK = 8;

  private static final int SLACK_MILLIS = 40;

  /** Returns whether a waiter has replaced a suspended thread. */
  static boolean transferSuspension(Reduction reduction) throws InterruptedException {
    List<Suspension> suspensions = PreemptionPasses.listSuspensions(reduction);
    if (suspensions.size() > MAX_SUSPENSION_COUNT) {
      return false;
    }
    int addedId = 1 + suspensions.stream().mapToInt(each -> each.preempt().id()).max().orElse(0);
    for (Suspension holder : suspensions) {
      for (int index : listWaiters(reduction, holder)) {
        if (new SuspensionTransfer(reduction, holder, index, addedId).adoptTransfer()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Those of the proof's transactions come first. */
  private static List<Integer> listWaiters(Reduction reduction, Suspension holder) {
    return holder.originIndex() < 0
        ? List.of()
        : streamWaiters(reduction.getSchedule(), holder)
            .boxed()
            .sorted(
                Comparator.comparing(
                    index ->
                        reduction.listRoots().stream()
                            .noneMatch(
                                root ->
                                    root.isCited() && root.stepIndexes().contains((int) index))))
            .limit(MAX_WAITER_COUNT)
            .toList();
  }

  private static IntStream streamWaiters(Schedule schedule, Suspension suspension) {
    return IntStream.range(suspension.index() + 1, suspension.endIndex())
        .filter(index -> index + schedule.getStep(index).delay() >= suspension.endIndex());
  }

  private boolean adoptTransfer() throws InterruptedException {
    Optional<Preempt> blocking = findBlockingPoint();
    long waiterCount = streamWaiters(reduction.getSchedule(), holder).count();
    // Even if the holder's schedule fails only at times, one in the waiter's window always does.
    Reduction reliable =
        Reduction.forFailure(
            reduction.getContext(), reduction.getCurrent(), ReplayMode.ACCELERATED);
    for (Schedule candidate : blocking.map(this::listCandidates).orElse(List.of())) {
      Optional<Recording> hit = reliable.findHit(candidate);
      // With as many waiters, the two statements have only changed their roles.
      if (hit.isPresent()
          && findAddedSuspension(hit.get().schedule().getSteps())
              .filter(each -> streamWaiters(hit.get().schedule(), each).count() < waiterCount)
              .isPresent()) {
        reduction.setCurrent(hit.get());
        return true;
      }
    }
    return false;
  }

  private List<Schedule> listCandidates(Preempt blocking) {
    return Stream.concat(
            Stream.of(false, true)
                .map(isLate -> replaceHolder(blocking.withMove(Preempt.Move.SIMILAR, 1), isLate)),
            IntStream.rangeClosed(1, MAX_RANK)
                .mapToObj(rank -> createSchedule(blocking.withMove(Preempt.Move.SIMILAR, rank))))
        .toList();
  }

  /**
   * Keeps the order of the other steps. Without the holder, they reach a timer a little later.
   *
   * @param isLate whether the holder's statement is released where it was resumed
   */
  private Schedule replaceHolder(Preempt preempt, boolean isLate) {
    Schedule schedule = reduction.getSchedule();
    ScheduleEditor editor = new ScheduleEditor(schedule).removeStep(holder.index());
    if (holder.endIndex() < schedule.countSteps()) {
      editor.removeStep(holder.endIndex());
    }
    editor.insertAfter(waiterIndex, createStep(0, preempt));
    if (schedule.hasAction(Action.Sleep.class::isInstance)) {
      editor.insertAfter(holder.endIndex(), createStep(0, new Action.Sleep(SLACK_MILLIS)));
    }
    editor.insertAfter(holder.endIndex(), createStep(0, new Action.ResumeThread(addedId)));
    if (isLate && holder.findSession(schedule.getSteps()) != 0) {
      editor.moveStep(holder.originIndex(), holder.endIndex());
    }
    return editor.buildSchedule();
  }

  private Optional<Preempt> findBlockingPoint() throws InterruptedException {
    Preempt added =
        new Preempt(addedId, "", 1, false, List.of()).withMove(Preempt.Move.BLOCKING, 0);
    Schedule both =
        new ScheduleEditor(reduction.getSchedule())
            .insertAfter(waiterIndex, createStep(0, added))
            .insertAfter(holder.endIndex(), createStep(0, new Action.ResumeThread(addedId)))
            .buildSchedule();
    return findAddedSuspension(
            reduction.getContext().evaluator().runReplay(both, ReplayMode.FRESH).steps())
        .map(Suspension::preempt);
  }

  private Optional<Suspension> findAddedSuspension(List<Step> steps) {
    return Suspension.listSuspensions(steps).stream()
        .filter(each -> each.preempt().id() == addedId)
        .filter(each -> !each.preempt().isMissed() && !each.preempt().background())
        .findFirst();
  }

  /** Starts the waiter first, so that the holder's step and the others run in its suspension. */
  private Schedule createSchedule(Preempt preempt) {
    Schedule schedule = reduction.getSchedule();
    int originIndex = holder.originIndex();
    int session = schedule.getStep(waiterIndex).session();
    ScheduleEditor editor = new ScheduleEditor(schedule);
    if (schedule.getStep(originIndex).session() == session) {
      originIndex++; // The holder is a background thread, whose work that session has started.
    } else {
      // A suspension cannot span a long sleep.
      BlockedSteps.postponeTimer(editor, schedule, originIndex, originIndex);
    }
    editor
        .removeStep(holder.index())
        .moveSteps(
            IntArrayList.toList(
                IntStream.rangeClosed(originIndex, waiterIndex)
                    .filter(index -> schedule.getStep(index).session() == session)),
            originIndex - 1)
        .insertAfter(originIndex - 1, createStep(0, preempt));
    if (holder.endIndex() < schedule.countSteps()) {
      editor
          .removeStep(holder.endIndex())
          .insertAfter(holder.endIndex(), createStep(0, new Action.ResumeThread(addedId)));
    }
    return editor.buildSchedule();
  }
}
