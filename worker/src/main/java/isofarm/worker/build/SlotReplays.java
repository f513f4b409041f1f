package isofarm.worker.build;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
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
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Replays on one slot's instances of a build and of its baseline, on the calling thread. */
public final class SlotReplays {
  private final SlotInstances instances;
  private final @Nullable Replayer baseline;
  private final TimeSource clock;
  private final Runnable onReplayed;
  private long budgetStartNanos;
  private long budgetNanos = Long.MAX_VALUE;

  /** Ends the shrinker's call that has requested a replay beyond the budget. */
  public static final class BudgetExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;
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
    return baseline != null && !instances.getBuild().ignoresBaseline();
  }

  /** Returns whether {@code slice}, which fails on the tested build, passes on the baseline. */
  public boolean isIntroduced(Shrinker shrinker, Counterexample slice) throws InterruptedException {
    return baseline != null
        && hasBaseline()
        && shrinker.compareWithBaseline(slice, baseline) == BaselineComparison.INTRODUCED;
  }

  /** Makes {@code shrinker} accept only schedules that pass on the baseline, if there is one. */
  public void requirePassOnBaseline(Shrinker shrinker) {
    if (baseline != null && hasBaseline()) {
      shrinker.requirePassOn(baseline);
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
        Replay replay = destination.replaySchedule(schedule, mode);
        onReplayed.run();
        return CompletableFuture.completedFuture(replay);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the replay was interrupted");
      } catch (InconclusiveException | InvalidInputException e) {
        if (!destination.equals(instances)) {
          instances.getBuild().ignoreBaseline(e.toString());
        }
        throw e;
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
