package isofarm.execution.doctor;

import isofarm.base.TimeSource;
import isofarm.config.Campaign;
import isofarm.execution.AdaptiveTimeout;
import isofarm.execution.ContentionGuard;
import isofarm.execution.Executor;
import isofarm.execution.Lookahead;
import isofarm.execution.RandomTransactionSource;
import isofarm.execution.StatementSource;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Step;
import isofarm.shim.Feature;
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

  /** Shared by all runs, because a new one spends their first second on a few lock waits. */
  private final AdaptiveTimeout timeout = AdaptiveTimeout.forSingleRun();

  private int replayCount;
  private int divergedReplayCount;

  TargetMeter(Target target, Campaign campaign) {
    this.target = target;
    this.campaign = campaign;
  }

  /** Starts an instance and records how long that took. */
  Instance startInstance() throws InterruptedException {
    long startNanos = TimeSource.SYSTEM.getNanos();
    Instance instance = target.startInstance();
    // A sandbox skips the sleeps of a start, which count against start_timeout.
    startNanosSamples.add(
        Math.max(TimeSource.SYSTEM.getNanos() - startNanos, instance.getUptime().toNanos()));
    return instance;
  }

  private record TimedRun(List<Step> steps, double statementsPerSecond) {}

  Diagnosis.Measurements measureTarget() throws RuleViolation, InterruptedException {
    TimeProfile profile = new TimeProfile(createRateSource());
    TimedRun run;
    List<Diagnosis.Activity> activities;
    boolean supportsBatches;
    try (Instance instance = startInstance()) {
      run = timeRun(instance, profile, RATE_TIME_LIMIT);
      activities = profile.listActivities();
      supportsBatches = instance.getInfo().features().contains(Feature.BATCH);
    }
    List<Step> steps = run.steps();
    measureDrift();
    Collections.sort(startNanosSamples);
    return new Diagnosis.Measurements(
        startNanosSamples.get(startNanosSamples.size() / 2) / 1e6,
        steps.size(),
        run.statementsPerSecond(),
        (double) steps.stream().filter(Step::isBlocked).count() / steps.size(),
        replayCount,
        divergedReplayCount,
        activities,
        supportsBatches ? measureBatchedRate() : null);
  }

  private double measureBatchedRate() throws RuleViolation, InterruptedException {
    try (Instance instance = startInstance()) {
      return timeRun(
              instance, new Lookahead(createRateSource(), true), RATE_TIME_LIMIT.dividedBy(2))
          .statementsPerSecond();
    }
  }

  private StatementSource createRateSource() {
    return new ContentionGuard(
        new RandomTransactionSource(
            0, campaign.isolation(), RATE_SESSION_COUNT, RATE_KEY_COUNT, Integer.MAX_VALUE));
  }

  private TimedRun timeRun(Instance instance, StatementSource source, Duration timeLimit)
      throws RuleViolation, InterruptedException {
    long startNanos = TimeSource.SYSTEM.getNanos();
    List<Step> steps = recordSchedule(instance, source, timeLimit);
    return new TimedRun(steps, steps.size() * 1e9 / (TimeSource.SYSTEM.getNanos() - startNanos));
  }

  private void measureDrift() throws RuleViolation, InterruptedException {
    long deadlineNanos = TimeSource.SYSTEM.getNanos() + DRIFT_TIME_LIMIT.toNanos();
    for (int seed = 1;
        seed <= DRIFT_SCHEDULE_COUNT && TimeSource.SYSTEM.getNanos() - deadlineNanos < 0;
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
      } while (replayCount % REPLAYS_PER_SCHEDULE != 0
          && TimeSource.SYSTEM.getNanos() - deadlineNanos < 0);
    }
  }

  private List<Step> recordSchedule(Instance instance, StatementSource source, Duration timeLimit)
      throws RuleViolation, InterruptedException {
    Executor executor = new Executor(instance, source, timeout);
    executor.executeSteps(Integer.MAX_VALUE, timeLimit);
    TargetFailure failure = executor.getFailure();
    if (failure != null) {
      throw new RuleViolation(
          String.join(
              "\n",
              new TargetFailureException(failure).getMessage(),
              FailureContext.describeSchedule(executor.getSteps()),
              FailureContext.describeWaits(instance.getDriver())),
          false);
    }
    return executor.getSteps();
  }
}
