package isofarm.worker.build;

import isofarm.base.InconclusiveException;
import isofarm.base.TimeSource;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.shrinker.BaselineComparison;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.Shrinker;
import isofarm.shrinker.trial.RunComparison;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Replays on one slot's instances of a build and of its baseline, on the calling thread. */
public final class SlotReplays {
  private static final int BASELINE_ATTEMPT_COUNT = 3;

  private final SlotInstances instances;
  private final @Nullable Replayer baseline;
  private final TimeSource clock;
  private final Runnable onReplayed;
  private boolean hasBaselineFailed;
  private long budgetStartNanos;
  private long budgetNanos = Long.MAX_VALUE;

  /** Ends the shrinker's call that has requested a replay beyond the budget. */
  public static final class BudgetExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Fails a task, without counting as a failed set-up of the tested build. */
  private static final class BaselineUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BaselineUnavailableException(@Nullable Exception cause) {
      super("this worker cannot open or start the baseline", cause);
    }
  }

  public SlotReplays(
      SlotInstances instances,
      @Nullable SlotInstances baseline,
      TimeSource clock,
      Runnable onReplayed) {
    this.instances = instances;
    this.baseline = baseline == null ? null : new DirectReplayer(baseline);
    this.clock = clock;
    this.onReplayed = onReplayed;
  }

  public long getNanos() {
    return clock.getNanos();
  }

  /** See {@link SlotBuilds#selectSettings}. */
  public void selectSettings(TargetSpec recorded) {
    instances.selection.set(recorded);
  }

  /** Returns the settings under which a replay needs no new instance. */
  public Map<String, String> getPoolSettings() {
    return instances.getPoolSettings();
  }

  public Duration getStartTime() {
    return instances.getStartTime();
  }

  /** Permits replays that start, and whose sleeps end, within {@code nanos}. */
  public void startBudget(long nanos) {
    budgetStartNanos = clock.getNanos();
    budgetNanos = nanos;
  }

  public Shrinker createShrinker(ShrinkListener listener) throws InterruptedException {
    return createShrinker(listener, new DirectReplayer(instances));
  }

  /** Creates a shrinker whose replays on the tested build go to {@code replayer}. */
  public Shrinker createShrinker(ShrinkListener listener, Replayer replayer)
      throws InterruptedException {
    Build.Profile profile = instances.fetchProfile();
    return new Shrinker(
        instances.getCampaign().model(), profile.info(), profile.classifier(), replayer, listener);
  }

  public boolean hasBaseline() {
    return baseline != null && !hasBaselineFailed;
  }

  /** Returns whether the campaign has a baseline that this object could not open or start. */
  public boolean lacksBaseline() {
    return hasBaselineFailed || (baseline == null && instances.getBuild().mayHaveBaseline());
  }

  /** Returns whether {@code slice}, which fails on the tested build, passes on the baseline. */
  public boolean isIntroduced(Shrinker shrinker, Counterexample slice) throws InterruptedException {
    try {
      return baseline != null
          && hasBaseline()
          && shrinker.compareWithBaseline(slice, baseline) == BaselineComparison.INTRODUCED;
    } catch (BaselineUnavailableException e) {
      return false;
    }
  }

  /** Replays {@code steps} of a run on the baseline. Requires {@link #hasBaseline}. */
  public RunComparison replayRunOnBaseline(List<Step> steps) throws InterruptedException {
    return RunComparison.replayHistory(
        steps, instances.getCampaign().model(), Objects.requireNonNull(baseline));
  }

  /**
   * Makes {@code shrinker} accept only schedules that pass on the baseline, if there is one.
   *
   * @throws BaselineUnavailableException if {@link #lacksBaseline}, since the search could then
   *     reach an old bug
   */
  public void requirePassOnBaseline(Shrinker shrinker) {
    if (lacksBaseline()) {
      throw new BaselineUnavailableException(null);
    } else if (baseline != null) {
      shrinker.requirePassOn(baseline);
    }
  }

  private Replay replayOnBaseline(SlotInstances destination, List<Step> schedule, ReplayMode mode)
      throws InterruptedException {
    long startNanos = clock.getNanos();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return destination.replaySchedule(schedule, mode);
      } catch (InconclusiveException e) {
        if (attemptCount == BASELINE_ATTEMPT_COUNT) {
          hasBaselineFailed = true;
          instances.getBuild().suspendBaseline(e, startNanos, clock);
          throw new BaselineUnavailableException(e);
        }
      }
    }
  }

  private final class DirectReplayer implements Replayer {
    private final SlotInstances destination;

    DirectReplayer(SlotInstances destination) {
      this.destination = destination;
    }

    @Override
    public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
      long sleepMillis =
          schedule.stream()
              .mapToLong(step -> step.action() instanceof Action.Sleep sleep ? sleep.millis() : 0)
              .sum();
      if (clock.getNanos() - budgetStartNanos + TimeUnit.MILLISECONDS.toNanos(sleepMillis)
          >= budgetNanos) {
        throw new BudgetExhaustedException();
      }
      try {
        Replay replay =
            destination.equals(instances)
                ? destination.replaySchedule(schedule, mode)
                : replayOnBaseline(destination, schedule, mode);
        onReplayed.run();
        return CompletableFuture.completedFuture(replay);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the replay was interrupted");
      }
    }

    @Override
    public int getParallelism() {
      return 1;
    }

    @Override
    public long getNanos() {
      return clock.getNanos();
    }
  }
}
