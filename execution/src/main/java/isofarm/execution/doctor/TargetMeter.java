package isofarm.execution.doctor;

import isofarm.config.Campaign;
import isofarm.execution.ContentionGuard;
import isofarm.execution.Executor;
import isofarm.execution.RandomTransactionSource;
import isofarm.execution.StatementSource;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.TargetFailureException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Measures start time, statement rate and replay drift, each within a time limit. */
final class TargetMeter {
  private static final Duration RATE_TIME_LIMIT = Duration.ofSeconds(2);
  private static final Duration DRIFT_TIME_LIMIT = Duration.ofSeconds(10);
  private static final int RATE_SESSION_COUNT = 8;
  private static final int RATE_KEY_COUNT = 64;
  private static final int DRIFT_SCHEDULE_COUNT = 4;
  private static final int REPLAYS_PER_SCHEDULE = 5;

  /** Drift is measured on schedules of about the size and the contention of a case. */
  private static final int DRIFT_TRANSACTION_COUNT = 4;

  private static final int DRIFT_KEY_COUNT = 3;

  private final Target target;
  private final Campaign campaign;
  private final List<Long> startNanosSamples = new ArrayList<>();
  private int replayCount;
  private int divergedReplayCount;

  TargetMeter(Target target, Campaign campaign) {
    this.target = target;
    this.campaign = campaign;
  }

  /** Starts an instance and records how long that took. */
  Instance startInstance() throws InterruptedException {
    long startNanos = System.nanoTime();
    Instance instance = target.startInstance();
    startNanosSamples.add(System.nanoTime() - startNanos);
    return instance;
  }

  Diagnosis.Measurements measureTarget() throws InterruptedException {
    List<Step> steps;
    double seconds;
    try (Instance instance = startInstance()) {
      long startNanos = System.nanoTime();
      steps =
          recordSchedule(
              instance,
              new RandomTransactionSource(
                  0, campaign.isolation(), RATE_SESSION_COUNT, RATE_KEY_COUNT, Integer.MAX_VALUE),
              RATE_TIME_LIMIT);
      seconds = (System.nanoTime() - startNanos) / 1e9;
    }
    measureDrift();
    Collections.sort(startNanosSamples);
    return new Diagnosis.Measurements(
        startNanosSamples.get(startNanosSamples.size() / 2) / 1e6,
        steps.size(),
        steps.size() / seconds,
        (double) steps.stream().filter(Step::isBlocked).count() / steps.size(),
        replayCount,
        divergedReplayCount);
  }

  private void measureDrift() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + DRIFT_TIME_LIMIT.toNanos();
    for (int seed = 1;
        seed <= DRIFT_SCHEDULE_COUNT && System.nanoTime() - deadlineNanos < 0;
        seed++) {
      List<Step> schedule;
      try (Instance instance = startInstance()) {
        schedule =
            recordSchedule(
                instance,
                new RandomTransactionSource(
                    seed,
                    campaign.isolation(),
                    DRIFT_TRANSACTION_COUNT,
                    DRIFT_KEY_COUNT,
                    DRIFT_TRANSACTION_COUNT),
                DRIFT_TIME_LIMIT);
      }
      do {
        try (Instance instance = startInstance()) {
          replayCount++;
          if (ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE)
                  .firstDivergentStep()
              >= 0) {
            divergedReplayCount++;
          }
        }
      } while (replayCount % REPLAYS_PER_SCHEDULE != 0 && System.nanoTime() - deadlineNanos < 0);
    }
  }

  private static List<Step> recordSchedule(
      Instance instance, StatementSource source, Duration timeLimit) throws InterruptedException {
    Executor executor = new Executor(instance, new ContentionGuard(source));
    executor.executeSteps(Integer.MAX_VALUE, timeLimit);
    TargetFailure failure = executor.getFailure();
    if (failure != null) {
      throw new TargetFailureException(failure);
    }
    return executor.getSteps();
  }
}
