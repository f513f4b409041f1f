package isofarm.worker.task;

import isofarm.base.InconclusiveException;
import isofarm.config.ConsistencyModel;
import isofarm.execution.Release;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.search.Sighting;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.target.Instance;
import isofarm.target.StartSeed;
import isofarm.worker.build.Build;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an error of a snapshot from becoming a finding: each kind of failure must first occur
 * without one.
 */
record RealStartCheck(Build build, ConsistencyModel model, Runnable progressListener) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RealStartCheck.class);

  /**
   * Returns false if a real start does not show one of the {@code sightings} that {@code steps}
   * gave on {@code instance}.
   */
  boolean confirmSightings(Instance instance, List<Step> steps, List<Sighting> sightings)
      throws InterruptedException {
    for (Sighting sighting :
        sightings.stream().sorted(Comparator.comparingInt(Sighting::stepCount)).toList()) {
      String kind = describeKind(sighting);
      if (instance.hasSnapshot()
          && !build.getConfirmedKinds().contains(kind)
          && !occursOnRealStart(instance, steps, sighting)) {
        return false;
      }
      build.getConfirmedKinds().add(kind);
    }
    return true;
  }

  /**
   * With waivers, one failure does not decide the exit code, so each possible group needs its own
   * check.
   */
  private String describeKind(Sighting sighting) {
    if (!build.listWaivedIds().isEmpty()) {
      return sighting.fingerprint().key();
    }
    return sighting.failure() instanceof TargetFailure failure
        ? failure.signature()
        : sighting.failure().anomaly();
  }

  private boolean occursOnRealStart(Instance instance, List<Step> steps, Sighting sighting)
      throws InterruptedException {
    Action.Seed seed = Objects.requireNonNull(instance.createSeedAction());
    Recording recording = Recording.fromCounterexample(sighting.cutCounterexample(steps));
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
      Replay replay =
          ScheduleReplay.replaySchedule(real, recording.schedule().getSteps(), observer);
      return new FailureMatcher(model, recording, Criterion.SAME_KIND)
          .matchReplay(recording.schedule(), replay)
          .isPresent();
    } catch (InconclusiveException e) {
      LOGGER.debug("cannot repeat a sighting on a real start", e);
      return false;
    }
  }
}
