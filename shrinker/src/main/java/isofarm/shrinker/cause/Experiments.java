package isofarm.shrinker.cause;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Replays schedules in one mode, and applies one oracle to them. */
record Experiments(Replayer replayer, ReplayMode mode, Oracle oracle) {
  /** The result of repeating one schedule. */
  record Series(int hitCount, int missCount) {
    /**
     * Returns the number of consecutive misses, at most {@code maximumCount}, that a schedule with
     * the rate of this series has with a probability below {@code error}. The rate has Jeffreys'
     * prior, Beta(1/2, 1/2).
     */
    int countSignificantMisses(double error, int maximumCount) {
      int count = 0;
      for (double probability = 1; probability >= error && count < maximumCount; count++) {
        probability *= (missCount + count + 0.5) / (hitCount + missCount + count + 1);
      }
      return count;
    }
  }

  /** Returns the first hit in {@code attemptCount} replays of {@code schedule}. */
  Optional<Occurrence> findHit(List<Step> schedule, int attemptCount) throws InterruptedException {
    Optional<Occurrence> hit = Optional.empty();
    for (int attempt = 0; attempt < attemptCount && hit.isEmpty(); attempt++) {
      hit = oracle.findOccurrence(replaySchedule(schedule));
    }
    return hit;
  }

  /** Repeats {@code schedule} until it has {@code hitLimit} hits or {@code missLimit} misses. */
  Series runSeries(List<Step> schedule, int hitLimit, int missLimit) throws InterruptedException {
    int hitCount = 0;
    int missCount = 0;
    while (hitCount < hitLimit && missCount < missLimit) {
      if (findHit(schedule, 1).isPresent()) {
        hitCount++;
      } else {
        missCount++;
      }
    }
    return new Series(hitCount, missCount);
  }

  private Replay replaySchedule(List<Step> schedule) throws InterruptedException {
    CompletableFuture<Replay> replay = replayer.replaySchedule(schedule, mode);
    try {
      return replay.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e);
    } finally {
      replay.cancel(false);
    }
  }
}
