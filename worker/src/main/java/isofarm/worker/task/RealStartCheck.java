package isofarm.worker.task;

import isofarm.base.InconclusiveException;
import isofarm.config.ConsistencyModel;
import isofarm.execution.Release;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.search.Sighting;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.RunComparison;
import isofarm.target.Instance;
import isofarm.target.StartSeed;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps an error of a snapshot from becoming a finding: each sighting must occur without one. */
record RealStartCheck(ConsistencyModel model, Runnable progressListener) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RealStartCheck.class);

  /** What a real start has shown. */
  enum Result {
    /** Each sighting recurred. */
    CONFIRMED,
    /** A failure of each kind occurred, so the recording may only be inexact. */
    DIVERGED,
    REFUTED
  }

  /** Replays {@code steps}, which gave {@code sightings} on {@code instance}, on one real start. */
  Result checkSightings(Instance instance, List<Step> steps, List<Sighting> sightings)
      throws InterruptedException {
    List<Recording> recordings =
        sightings.stream()
            .sorted(Comparator.comparingInt(Sighting::stepCount))
            .map(sighting -> Recording.fromCounterexample(sighting.cutCounterexample(steps)))
            .toList();
    Recording longest = recordings.get(recordings.size() - 1);
    Replay replay;
    try {
      replay = replayOnRealStart(instance, longest.schedule().getSteps());
    } catch (InconclusiveException e) {
      LOGGER.debug("cannot repeat a sighting on a real start", e);
      return Result.REFUTED;
    }
    RunComparison comparison = RunComparison.compareReplay(longest.schedule(), model, replay);
    List<Recording> missing =
        recordings.stream().filter(each -> !comparison.showsFailure(each.failure())).toList();
    if (missing.isEmpty()) {
      return Result.CONFIRMED;
    }
    return new FailureMatcher(model, missing.get(0), Criterion.SAME_KIND)
            .matchReplay(longest.schedule(), replay)
            .isPresent()
        ? Result.DIVERGED
        : Result.REFUTED;
  }

  private Replay replayOnRealStart(Instance instance, List<Step> steps)
      throws InterruptedException {
    Action.Seed seed = Objects.requireNonNull(instance.createSeedAction());
    ReplayObserver observer =
        new ReplayObserver() {
          @Override
          public void observeRelease(int scheduleIndex, Release release) {
            progressListener.run();
          }
        };
    // Like a control, it needs no permit of max_instances, which the waiting instance holds.
    try (Instance real =
        Objects.requireNonNull(instance.getTarget())
            .startInstance(
                new StartSeed(seed.seed(), seed.yieldPoints(), seed.skipsProbes())
                    .withRealStart(true))) {
      return ScheduleReplay.replaySchedule(real, steps, observer);
    }
  }
}
