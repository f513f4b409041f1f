package isofarm.worker.build;

import isofarm.base.InconclusiveException;
import isofarm.base.TimeSource;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.shrinker.BaselineComparison;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.Shrinker;
import isofarm.shrinker.trial.RunComparison;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Replays on one slot's instances of a build and of the waived builds, on the calling thread. */
public final class SlotReplays {
  private static final int START_ATTEMPT_COUNT = 3;

  private final SlotInstances instances;

  /** By id, oldest first. A build that does not start is removed. */
  private final Map<String, Replayer> waivedBuilds = new LinkedHashMap<>();

  private final TimeSource clock;
  private final Runnable onReplayed;
  private long budgetStartNanos;
  private long budgetNanos = Long.MAX_VALUE;

  /** Ends the shrinker's call that has requested a replay beyond the budget. */
  public static final class BudgetExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Fails a task, without counting as a failed set-up of the tested build. */
  private static final class WaivedBuildUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    WaivedBuildUnavailableException(@Nullable Exception cause) {
      super("this worker cannot open or start a waived build", cause);
    }
  }

  public SlotReplays(
      SlotInstances instances,
      Map<String, SlotInstances> waivedInstances,
      TimeSource clock,
      Runnable onReplayed) {
    this.instances = instances;
    waivedInstances.forEach((id, each) -> waivedBuilds.put(id, new DirectReplayer(each, id)));
    this.clock = clock;
    this.onReplayed = onReplayed;
  }

  public Build getBuild() {
    return instances.getBuild();
  }

  public long getNanos() {
    return clock.getNanos();
  }

  /** See {@link SlotBuilds#selectSettings}. */
  public void selectSettings(TargetSpec recorded) {
    instances.selection.set(recorded);
  }

  /** Returns whether a schedule of a sandboxed run may get a native case. */
  public boolean permitsNativeCase() {
    TargetSpec target = instances.getCampaign().target();
    return target.execution() == null && target.faults().isEmpty() && target.nodes() == 1;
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

  /** Creates a shrinker for triage, which has only this slot. */
  public Shrinker createShrinker(ShrinkListener listener) throws InterruptedException {
    Shrinker shrinker = createShrinker(listener, new DirectReplayer(instances, null));
    shrinker.disableBackgroundConversion();
    return shrinker;
  }

  /** Creates a shrinker whose replays on the tested build go to {@code replayer}. */
  public Shrinker createShrinker(ShrinkListener listener, Replayer replayer)
      throws InterruptedException {
    Build.Profile profile = instances.fetchProfile();
    Shrinker shrinker =
        new Shrinker(
            instances.getCampaign().model(),
            profile.info(),
            profile.classifier(),
            replayer,
            listener);
    shrinker.setConfirmsCauses(!instances.getBuild().listWaivedIds().isEmpty());
    shrinker.setTargetSpec(instances.getCampaign().target());
    shrinker.setSandboxCheck(instances.getBuild().getModes()::awaitSandbox);
    if (hasWaivedBuild()) {
      shrinker.setWaivedBuilds(List.copyOf(waivedBuilds.values()));
    }
    return shrinker;
  }

  public boolean hasWaivedBuild() {
    return !waivedBuilds.isEmpty();
  }

  /** Returns the waived builds that have started so far, oldest first. */
  public List<String> listWaivedIds() {
    return List.copyOf(waivedBuilds.keySet());
  }

  /** Returns the campaign's waived builds that this object could not open or start. */
  public List<String> listMissingIds() {
    return instances.getBuild().listWaivedIds().stream()
        .filter(id -> !waivedBuilds.containsKey(id))
        .toList();
  }

  /** Replays {@code slice}, which fails on the tested build, until a waived build fails too. */
  public BuildMatch matchBuilds(Shrinker shrinker, Counterexample slice)
      throws InterruptedException {
    List<String> passedIds = new ArrayList<>();
    for (String waivedId : listWaivedIds()) {
      BaselineComparison result;
      try {
        result = shrinker.compareWithBaseline(slice, getWaivedBuild(waivedId));
      } catch (WaivedBuildUnavailableException e) {
        continue;
      }
      if (result == BaselineComparison.PRESENT) {
        return new BuildMatch(passedIds, waivedId);
      } else if (result == BaselineComparison.INTRODUCED) {
        passedIds.add(waivedId);
      }
    }
    return new BuildMatch(passedIds, null);
  }

  /** Replays {@code steps} of a run on the waived build {@code waivedId}. */
  public RunComparison replayRun(String waivedId, List<Step> steps) throws InterruptedException {
    return RunComparison.replayHistory(
        steps, instances.getCampaign().model(), getWaivedBuild(waivedId));
  }

  /**
   * Makes {@code shrinker} accept only schedules that pass on the builds {@code passedIds}.
   *
   * @throws WaivedBuildUnavailableException if one is missing, since the search could then reach an
   *     old bug
   */
  public void requirePassOn(Shrinker shrinker, List<String> passedIds) {
    if (!passedIds.isEmpty()) {
      shrinker.requirePassOn(passedIds.stream().map(this::getWaivedBuild).toList());
    }
  }

  private Replayer getWaivedBuild(String waivedId) {
    Replayer replayer = waivedBuilds.get(waivedId);
    if (replayer == null) {
      throw new WaivedBuildUnavailableException(null);
    }
    return replayer;
  }

  private Replay replayOnWaivedBuild(
      String waivedId, SlotInstances destination, List<Step> schedule, ReplayMode mode)
      throws InterruptedException {
    long startNanos = clock.getNanos();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return destination.replaySchedule(schedule, mode);
      } catch (InconclusiveException e) {
        if (attemptCount == START_ATTEMPT_COUNT) {
          waivedBuilds.remove(waivedId);
          instances.getBuild().suspendWaivedBuild(waivedId, e, startNanos, clock);
          throw new WaivedBuildUnavailableException(e);
        }
      }
    }
  }

  private final class DirectReplayer implements Replayer {
    private final SlotInstances destination;
    private final @Nullable String waivedId;

    DirectReplayer(SlotInstances destination, @Nullable String waivedId) {
      this.waivedId = waivedId;
      this.destination = destination;
    }

    @Override
    public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
      // The sleeps of a sandbox take target time, and budgets are in host time.
      long sleepMillis =
          SandboxSteps.findSeed(schedule).isPresent()
              ? 0
              : schedule.stream()
                  .mapToLong(
                      step -> step.action() instanceof Action.Sleep sleep ? sleep.millis() : 0)
                  .sum();
      if (clock.getNanos() - budgetStartNanos + TimeUnit.MILLISECONDS.toNanos(sleepMillis)
          >= budgetNanos) {
        throw new BudgetExhaustedException();
      }
      try {
        Replay replay =
            waivedId == null
                ? destination.replaySchedule(schedule, mode)
                : replayOnWaivedBuild(waivedId, destination, schedule, mode);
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
