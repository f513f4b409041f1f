package isofarm.shrinker.slice;

import isofarm.execution.replay.Replay;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Step;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Insertions;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Neighborhood;
import isofarm.shrinker.trial.Oracle;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Repeats the narrow slice of an anomaly as a block without a race. A bug that strikes one
 * execution in hundreds, as during a short periodic task, fails in long histories only because they
 * have many executions, and no removal from them keeps its rate.
 */
final class RepeatedSlice {
  /** The history had one failure, so a block of several times its length expects several. */
  private static final int BLOCK_TO_HISTORY_RATIO = 2;

  /** The effort multiplies this. */
  private static final int MAX_REPETITION_COUNT = 1000;

  private static final int MIN_REPETITION_COUNT = 150;
  private static final int MIN_HIT_COUNT = 2;

  /** A bug with a higher rate shows in single replays, unless it needs the earlier repetitions. */
  private static final double MAX_RATE = 0.05;

  /**
   * Statements take almost no virtual time, so a sandboxed block also runs with this sleep. A prime
   * reaches every phase of a timer.
   */
  private static final int SLEEP_MILLIS = 7;

  private RepeatedSlice() {}

  /** Returns a recording of the block, if a few of its repetitions fail by chance. */
  static Optional<Recording> findFailingBlock(SearchContext context, Recording finding)
      throws InterruptedException {
    if (!(finding.failure() instanceof Anomaly)) {
      return Optional.empty();
    }
    boolean isSandboxed = Neighborhood.hasMembers(finding.schedule());
    Schedule slice =
        new HistorySlices(finding).sliceWithWriters().removeSteps(step -> !step.isRequest());
    int historyCount =
        BLOCK_TO_HISTORY_RATIO * finding.schedule().countSteps() / slice.countSteps();
    int count = context.getEffortFactor() * Math.min(MAX_REPETITION_COUNT, historyCount);
    if (!slice.isShort() || count < MIN_REPETITION_COUNT) {
      return Optional.empty();
    }
    List<Step> steps = RaceBlock.markRace(slice.getSteps(), 0, 0);
    Schedule block = createBlock(steps, count, finding);
    Schedule otherBlock = block;
    List<Replay> replays;
    if (isSandboxed) {
      List<Step> sleeping = new ArrayList<>(steps);
      sleeping.add(ScheduleEditor.createStep(0, new Action.Sleep(SLEEP_MILLIS)));
      otherBlock = createBlock(sleeping, count, finding);
      replays =
          List.of(
              context.evaluator().runReplay(block, ReplayMode.FRESH),
              context.evaluator().runReplay(otherBlock, ReplayMode.FRESH));
    } else {
      replays = context.evaluator().collectFreshReplays(block, 2);
    }
    Oracle oracle = new FailureMatcher(context.model(), finding, Criterion.SIGNATURE);
    int firstCount = oracle.countMatches(block, replays.get(0));
    int secondCount = oracle.countMatches(otherBlock, replays.get(1));
    // A bug that needs particular keys or a threshold fails in the same repetitions of each replay.
    return firstCount != secondCount
            && firstCount + secondCount >= MIN_HIT_COUNT
            && Math.max(firstCount, secondCount) <= MAX_RATE * count
        ? firstCount > secondCount
            ? oracle.matchReplay(block, replays.get(0))
            : oracle.matchReplay(otherBlock, replays.get(1))
        : Optional.empty();
  }

  private static Schedule createBlock(List<Step> steps, int count, Recording finding) {
    return Insertions.insertSeedOf(
        Schedule.fromSteps(new RaceBlock(steps, new Action.Repeat(count, 1, 0)).toSchedule()),
        finding.schedule());
  }
}
