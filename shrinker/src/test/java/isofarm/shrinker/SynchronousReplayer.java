package isofarm.shrinker;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;

/** A replayer whose results come from a function. */
record SynchronousReplayer(BiFunction<List<Step>, ReplayMode, Replay> function)
    implements Replayer {
  /** Returns a replay of only the first step, with a reply that depends on {@code variant}. */
  static Replay createDivergedReplay(List<Step> schedule, int variant) {
    Step first = schedule.get(0);
    Step step = new Step(first.session(), first.request(), new Reply.Failure("ERR" + variant), 0);
    return new Replay(List.of(step), new int[] {0}, 0, List.of(), true, "");
  }

  /** Returns a replayer that never gives the same trace twice. */
  static Replayer createDiverging() {
    AtomicInteger count = new AtomicInteger();
    return new SynchronousReplayer(
        (schedule, mode) -> createDivergedReplay(schedule, count.incrementAndGet()));
  }

  static Replayer createCrashing() {
    return new SynchronousReplayer(
        (schedule, mode) ->
            new Replay(
                List.of(),
                new int[0],
                0,
                List.of(new TargetFailure.Crash("exit code 134")),
                false,
                "assertion failed"));
  }

  @Override
  public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
    return CompletableFuture.completedFuture(function.apply(schedule, mode));
  }

  @Override
  public int getParallelism() {
    return 1;
  }
}
