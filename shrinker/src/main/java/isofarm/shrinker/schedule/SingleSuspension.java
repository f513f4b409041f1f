package isofarm.shrinker.schedule;

import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Builds the schedules that keep only {@code kept} of the suspensions of {@code recording}. */
public record SingleSuspension(Recording recording, Suspension kept) {
  /** Returns up to {@code limit}, first those with the most steps that concern the proof. */
  public static List<SingleSuspension> listByRelevance(Recording recording, int limit) {
    List<Unit> roots = UnitTree.listRoots(recording);
    BitSet relevantIndexes = new BitSet();
    roots.stream()
        .filter(root -> isRelevant(recording, root))
        .forEach(root -> root.stepIndexes().intStream().forEach(relevantIndexes::set));
    return Suspension.listSuspensions(recording.schedule().getSteps()).stream()
        .filter(each -> !each.preempt().isMissed() && each.originIndex() >= 0)
        .sorted(Comparator.comparingInt(each -> -scoreSuspension(each, relevantIndexes)))
        .limit(limit)
        .map(each -> new SingleSuspension(recording, each))
        .toList();
  }

  /** A race needs a suspended statement or job, and statements that overlap it. */
  private static int scoreSuspension(Suspension suspension, BitSet relevantIndexes) {
    int innerCount = relevantIndexes.get(suspension.index(), suspension.endIndex()).cardinality();
    boolean isOwnStepRelevant =
        suspension.preempt().background() || relevantIndexes.get(suspension.originIndex());
    return Math.min(innerCount, 4) * (isOwnStepRelevant ? 3 : 1) + (isOwnStepRelevant ? 2 : 0);
  }

  private static boolean isRelevant(Recording recording, Unit root) {
    Schedule schedule = recording.schedule();
    List<String> keys = recording.listCitedKeys();
    return root.isCited()
        || (keys.isEmpty() && root.getLastIndex() == schedule.countSteps() - 1)
        || root.children().stream()
            .anyMatch(
                child ->
                    root.changesState()
                        && child.changesState()
                        && keys.contains(
                            schedule.getStep(child.getFirstIndex()).request().first()));
  }

  /**
   * Returns the schedule in which the suspended statement starts right before its suspension.
   *
   * @param isLate whether the other blocked statements are released when they replied
   * @param rank if positive, the rank of a similar location that replaces the suspension's
   */
  public Schedule createSchedule(boolean isLate, int rank) {
    Schedule schedule = recording.schedule();
    List<Step> steps = schedule.getSteps();
    int[] order =
        IntStream.range(0, steps.size())
            .filter(
                index ->
                    index == kept.index()
                        || index == kept.endIndex()
                        || !(steps.get(index).action() instanceof Action.Preempt
                            || steps.get(index).action() instanceof Action.ResumeThread))
            .boxed()
            .sorted(Comparator.comparingInt(index -> findPosition(index, isLate)))
            .mapToInt(Integer::intValue)
            .toArray();
    return schedule
        .selectSteps(order)
        .mapSteps(
            step ->
                new Step(
                    step.session(),
                    rank > 0 && step.action() instanceof Action.Preempt preempt
                        ? preempt.withMove(Action.Preempt.Move.SIMILAR, rank)
                        : step.action(),
                    step.reply(),
                    0));
  }

  /** Orders a step after the one of an index, and a statement directly before its preemption. */
  private int findPosition(int index, boolean isLate) {
    Step step = recording.schedule().getStep(index);
    if (index == kept.originIndex()) {
      return 4 * kept.index() - 1;
    }
    int replyIndex = index + step.delay();
    // A statement that waited for the kept suspension may have to start during it.
    boolean isMoved =
        isLate
            && step.isBlocked()
            && !(index > kept.index() && index < kept.endIndex() && replyIndex >= kept.endIndex());
    return isMoved ? 4 * replyIndex + 1 : 4 * index;
  }
}
