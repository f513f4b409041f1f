package isofarm.shrinker.exchange;

import static java.util.Objects.requireNonNull;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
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
    FailureMatcher matcher = new FailureMatcher(model, stored, Criterion.OWN_PROOF);
    try {
      List<Run> runs = new ArrayList<>();
      for (Schedule schedule : schedules) {
        Replay replay = requireNonNull(futures.get(schedule.getSteps())).get();
        runs.add(new Run(schedule, replay, matcher.matchReplay(schedule, replay).isPresent()));
      }
      return runs;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      futures.values().forEach(future -> future.cancel(false));
    }
  }
}
