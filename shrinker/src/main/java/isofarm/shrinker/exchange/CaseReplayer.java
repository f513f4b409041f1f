package isofarm.shrinker.exchange;

import static java.util.Objects.requireNonNull;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.SourceFrame;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Replays edits of {@code stored}, and tells which of them still have its own failure. */
record CaseReplayer(Recording stored, ConsistencyModel model, Replayer build) {
  private static final int ACCESS_FRAME_COUNT = 2;

  /** One replay of {@code schedule}. */
  record Run(Schedule schedule, Replay replay, boolean fails) {}

  /** Queues all {@code schedules} at once, so that they spread over the idle slots. */
  List<Run> runSchedules(List<Schedule> schedules) throws InterruptedException {
    Map<List<Step>, CompletableFuture<Replay>> futures = new HashMap<>();
    for (Schedule schedule : schedules) {
      var unused =
          futures.computeIfAbsent(
              schedule.getSteps(), steps -> build.replaySchedule(steps, ReplayMode.FRESH));
    }
    try {
      List<Run> runs = new ArrayList<>();
      for (Schedule schedule : schedules) {
        Replay replay = requireNonNull(futures.get(schedule.getSteps())).get();
        runs.add(new Run(schedule, replay, hasFailure(schedule, replay)));
      }
      return runs;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      futures.values().forEach(future -> future.cancel(false));
    }
  }

  /**
   * A data race gives a crash at one access of a call and a wrong value at the next, and another
   * crash on another build.
   */
  private boolean hasFailure(Schedule schedule, Replay replay) {
    List<String> storedFunctions = listAccessFunctions(stored.schedule().getSteps());
    List<String> functions = listAccessFunctions(replay.steps());
    boolean acceptsAny =
        !Collections.disjoint(storedFunctions, functions)
            || (!storedFunctions.isEmpty()
                && !functions.isEmpty()
                && stored.failure() instanceof TargetFailure.Crash
                && replay.failure() instanceof TargetFailure.Crash);
    return new FailureMatcher(model, stored, acceptsAny ? Criterion.ANY : Criterion.OWN_PROOF)
        .matchReplay(schedule, replay)
        .isPresent();
  }

  /** Returns the innermost functions of the only suspension, if that is at a plain access. */
  private static List<String> listAccessFunctions(List<Step> steps) {
    List<Suspension> suspensions = Suspension.listSuspensions(steps);
    return suspensions.size() == 1 && suspensions.get(0).preempt().isAtPlainAccess()
        ? suspensions.get(0).preempt().stack().stream()
            .filter(frame -> !frame.isLibrary())
            .limit(ACCESS_FRAME_COUNT)
            .map(SourceFrame::function)
            .toList()
        : List.of();
  }
}
