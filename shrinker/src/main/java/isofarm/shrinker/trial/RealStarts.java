package isofarm.shrinker.trial;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Neighborhood.Scope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Replays on {@code build} without its snapshots, whose kernel state can differ from a start's. */
public record RealStarts(Replayer build) implements Replayer {
  /** Two real starts that agree also end the use of snapshots whose trace differs from theirs. */
  private static final int ATTEMPT_COUNT = 2;

  /** Returns whether {@code recording} is sandboxed, and no real start shows its failure. */
  public static boolean refutesRecording(
      ReplayEvaluator evaluator, ConsistencyModel model, Recording recording)
      throws InterruptedException {
    FailureMatcher matcher = new FailureMatcher(model, recording, Criterion.SAME_KIND);
    AtomicBoolean isRefuted = new AtomicBoolean(Neighborhood.hasMembers(recording.schedule()));
    for (int count = 0; count < ATTEMPT_COUNT && isRefuted.get(); count++) {
      evaluator.consumeFreshReplays(
          recording.schedule(),
          Scope.STORED,
          1,
          replay -> {
            isRefuted.set(matcher.matchReplay(recording.schedule(), replay).isEmpty());
            return false;
          });
    }
    return isRefuted.get();
  }

  @Override
  public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
    return build.replaySchedule(schedule, chooseMode(schedule, mode));
  }

  @Override
  public CompletableFuture<Replay> prefetchReplay(List<Step> schedule, ReplayMode mode) {
    return build.prefetchReplay(schedule, chooseMode(schedule, mode));
  }

  @Override
  public void requireReplay(CompletableFuture<Replay> prefetched) {
    build.requireReplay(prefetched);
  }

  private static ReplayMode chooseMode(List<Step> schedule, ReplayMode mode) {
    return SandboxSteps.findSeed(schedule).isPresent() ? ReplayMode.REAL_START : mode;
  }

  @Override
  public int getParallelism() {
    return build.getParallelism();
  }

  @Override
  public int countIdleSlots() {
    return build.countIdleSlots();
  }

  @Override
  public long getNanos() {
    return build.getNanos();
  }
}
