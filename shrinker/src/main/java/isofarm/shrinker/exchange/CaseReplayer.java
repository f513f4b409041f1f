package isofarm.shrinker.exchange;

import static java.util.Objects.requireNonNull;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Replays edits of {@code stored}, and tells which of them still have its own failure. */
record CaseReplayer(Recording stored, ConsistencyModel model, Replayer build) {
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

  /** A data race gives a crash at one access, and a wrong value at the next. */
  private boolean hasFailure(Schedule schedule, Replay replay) {
    Criterion criterion =
        isAtPlainAccess(stored.schedule().getSteps()) && isAtPlainAccess(replay.steps())
            ? Criterion.ANY
            : Criterion.OWN_PROOF;
    return new FailureMatcher(model, stored, criterion).matchReplay(schedule, replay).isPresent();
  }

  private static boolean isAtPlainAccess(List<Step> steps) {
    List<Suspension> suspensions = Suspension.listSuspensions(steps);
    return suspensions.size() == 1 && suspensions.get(0).preempt().isAtPlainAccess();
  }
}
