package isofarm.shrinker.slice;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Turns a race of a native run into a preemption in the sandbox, by suspending each overlapped
 * statement at each of its locations.
 */
final class RaceConversion {
  private static final int MAX_STATEMENT_COUNT = 6;
  private static final int MAX_RANK = 120;
  private static final int MAX_REPLAY_COUNT = 250;

  /** A statement, and the last step that was released before its reply. */
  private record Overlap(int index, int endIndex) {}

  private RaceConversion() {}

  /** Returns a recording with one preemption that fails like {@code finding}, if there is one. */
  static Optional<Recording> convertRace(SearchContext context, Recording finding)
      throws InterruptedException {
    if (finding.schedule().hasFault()
        || finding.schedule().hasPreemption()
        || finding.schedule().getSteps().stream().noneMatch(Step::raced)
        || !context.evaluator().canPreempt()) {
      return Optional.empty();
    }
    Optional<RaceBlock> block = RaceBlock.fromSchedule(finding.schedule().getSteps());
    Schedule slice =
        block.isPresent()
            ? Schedule.fromSteps(block.get().steps())
            : new HistorySlices(finding).sliceWithWriters();
    List<Overlap> overlaps =
        block.isPresent()
            ? List.of(new Overlap(block.get().findOuterIndex(), block.get().findRaceEnd() - 1))
            : listOverlaps(finding.schedule(), slice);
    try {
      return slice.isShort() ? tryLocations(context, finding, slice, overlaps) : Optional.empty();
    } catch (InvalidInputException | InconclusiveException e) {
      return Optional.empty(); // The sandbox cannot serve this schedule, but a native replay can.
    }
  }

  /** The identifiers of {@code slice} are indexes of {@code history}. Commits come first. */
  private static List<Overlap> listOverlaps(Schedule history, Schedule slice) {
    int[] indexes =
        IntStream.range(0, slice.countSteps())
            .map(index -> history.findIndex(slice.getId(index)))
            .toArray();
    List<Overlap> overlaps = new ArrayList<>();
    for (int index = 0; index < indexes.length; index++) {
      int replyIndex = indexes[index] + history.getStep(indexes[index]).delay();
      int endIndex = index;
      while (endIndex + 1 < indexes.length && indexes[endIndex + 1] <= replyIndex) {
        endIndex++;
      }
      if (endIndex > index) {
        overlaps.add(new Overlap(index, endIndex));
      }
    }
    return overlaps.stream()
        .sorted(
            Comparator.comparing((Overlap each) -> !slice.getStep(each.index).hasVerb(Verb.COMMIT))
                .thenComparingInt(each -> each.index - each.endIndex))
        .limit(MAX_STATEMENT_COUNT)
        .toList();
  }

  private static Optional<Recording> tryLocations(
      SearchContext context, Recording finding, Schedule slice, List<Overlap> overlaps)
      throws InterruptedException {
    FailureMatcher matcher = new FailureMatcher(context.model(), finding, Criterion.SAME_KIND);
    int replayCount = 0;
    for (Overlap overlap : overlaps) {
      boolean hasLocation = true;
      for (int rank = 1;
          hasLocation && rank <= MAX_RANK && replayCount < MAX_REPLAY_COUNT;
          rank++) {
        Schedule candidate = insertPreemption(slice, overlap, rank);
        Replay replay = context.evaluator().runReplay(candidate, ReplayMode.FRESH);
        replayCount++;
        hasLocation =
            replay.steps().stream()
                .anyMatch(step -> step.action() instanceof Preempt preempt && !preempt.isMissed());
        Optional<Recording> hit = matcher.matchReplay(candidate, replay);
        if (hit.isPresent() && hasLocation) {
          return hit;
        }
      }
    }
    return Optional.empty();
  }

  /** Without a stack, the ranks follow the order of the locations. */
  private static Schedule insertPreemption(Schedule slice, Overlap overlap, int rank) {
    Preempt preempt = new Preempt(1, "", 1, false, List.of()).withMove(Preempt.Move.SIMILAR, rank);
    return new ScheduleEditor(
            slice.mapSteps(step -> new Step(step.session(), step.action(), step.reply(), 0)))
        .insertAfter(-1, ScheduleEditor.createStep(0, new Action.Seed(1)))
        .insertAfter(overlap.index, ScheduleEditor.createStep(0, preempt))
        .insertAfter(overlap.endIndex, ScheduleEditor.createStep(0, new Action.ResumeThread(1)))
        .buildSchedule();
  }
}
