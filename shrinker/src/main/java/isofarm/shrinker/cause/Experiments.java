package isofarm.shrinker.cause;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.shrinker.cause.edit.Minimizer;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import isofarm.shrinker.cause.phenomenon.Oracle;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.statistics.SequentialTest.Decision;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;

/** Replays schedules in one mode, as often as a decision takes, and applies one oracle to them. */
final class Experiments {
  /** Separates a deterministic schedule under drift from one that depends on chance. */
  private static final SequentialTest RELIABILITY = new SequentialTest(0.5, 0.95, 0.01, 0.002);

  /** A replay of a dozen statements takes this long only on a slow target. */
  private static final Duration SLOW_REPLAY_TIME = Duration.ofMillis(400);

  private final Replayer replayer;
  private final ReplayMode mode;
  private final Oracle oracle;
  private final Map<List<Map.Entry<Integer, Action>>, Integer> missCounts = new HashMap<>();
  private long fastestNanos = Long.MAX_VALUE;

  Experiments(Replayer replayer, ReplayMode mode, Oracle oracle) {
    this.replayer = replayer;
    this.mode = mode;
    this.oracle = oracle;
  }

  /**
   * Replays {@code schedule} until a hit, or {@code missLimit} misses with those of earlier calls.
   */
  Optional<Occurrence> findHit(List<Step> schedule, int missLimit) throws InterruptedException {
    var releases = Minimizer.listReleases(schedule);
    while (missCounts.getOrDefault(releases, 0) < missLimit) {
      Optional<Occurrence> hit = replaySchedule(schedule);
      if (hit.isPresent()) {
        // A random abort must not become part of the schedule, so such a hit is repeated once.
        return countFailures(hit.get().trace().getSteps()) > countFailures(schedule)
            ? replaySchedule(schedule).or(() -> hit)
            : hit;
      }
      missCounts.merge(releases, getReplayWeight(), Integer::sum);
    }
    return Optional.empty();
  }

  /** Returns a hit if nearly all replays of {@code schedule} hit. */
  Optional<Occurrence> findReliableHit(List<Step> schedule) throws InterruptedException {
    return runSeries(RELIABILITY, unusedIndex -> schedule);
  }

  /**
   * Returns a hit if {@code test} finds the rate high. Replay i runs {@code schedules.apply(i)}.
   */
  Optional<Occurrence> runSeries(SequentialTest test, IntFunction<List<Step>> schedules)
      throws InterruptedException {
    Optional<Occurrence> lastHit = Optional.empty();
    int hitCount = 0;
    int missCount = 0;
    for (int index = 0; test.decide(hitCount, missCount) == Decision.UNDECIDED; index++) {
      Optional<Occurrence> hit = replaySchedule(schedules.apply(index));
      if (hit.isPresent()) {
        lastHit = hit;
        hitCount += getReplayWeight();
      } else {
        missCount += getReplayWeight();
      }
    }
    return test.decide(hitCount, missCount) == Decision.HIGH ? lastHit : Optional.empty();
  }

  /**
   * Returns Laplace's estimate of the rate at which {@code schedule} hits, after {@code hitCount}
   * hits; or 0 if {@code missLimit} misses come first.
   */
  double measureRate(List<Step> schedule, int hitCount, int missLimit) throws InterruptedException {
    int runCount = 0;
    for (int missCount = 0; runCount - missCount < hitCount; runCount++) {
      if (replaySchedule(schedule).isEmpty() && ++missCount == missLimit) {
        return 0;
      }
    }
    return (hitCount + 1.0) / (runCount + 2);
  }

  /** A slow replay counts twice, which takes the root of each decision's error probability. */
  private int getReplayWeight() {
    return mode == ReplayMode.ACCELERATED && fastestNanos > SLOW_REPLAY_TIME.toNanos() ? 2 : 1;
  }

  private static long countFailures(List<Step> steps) {
    return steps.stream().filter(step -> step.reply() instanceof Reply.Failure).count();
  }

  private Optional<Occurrence> replaySchedule(List<Step> schedule) throws InterruptedException {
    long startNanos = replayer.getNanos();
    CompletableFuture<Replay> replay = replayer.replaySchedule(schedule, mode);
    try {
      return oracle.findOccurrence(replay.get());
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e);
    } finally {
      replay.cancel(false);
      fastestNanos = Math.min(fastestNanos, replayer.getNanos() - startNanos);
    }
  }
}
