package isofarm.shrinker;

import isofarm.execution.replay.Replay;
import isofarm.history.step.Reply;
import isofarm.shrinker.CandidateCache.Run;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Schedule;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decides from the replays of one candidate whether it reproduces. A statement can fail because of
 * the edit or by chance, so a short replay with a new failure is a miss only if its trace repeats.
 */
final class CandidateTally {
  /** A candidate is accepted at {@code hitCount} hits, and rejected at {@code missCount} misses. */
  record Rule(int hitCount, int missCount) {
    /** Accepts 2% of the schedules that fail half of the time. */
    static final Rule RELIABLE = new Rule(10, 3);
  }

  /** For each hit that the rule needs, this many misses may be due to chance. */
  private static final int RETRY_COUNT = 2;

  private final Schedule candidate;
  private final ReplayMatcher matcher;
  private final Rule rule;
  private final Map<Long, Optional<Recording>> matchesByTrace = new HashMap<>();
  private final TraceTally misses = new TraceTally();
  private Optional<Recording> firstHit = Optional.empty();
  private int hitCount;
  private int missCount;
  private int undisturbedMissCount;

  CandidateTally(Schedule candidate, ReplayMatcher matcher, Rule rule) {
    this.candidate = candidate;
    this.matcher = matcher;
    this.rule = rule;
  }

  void addRun(Run run) {
    Optional<Recording> match =
        matchesByTrace.computeIfAbsent(
            run.trace(), unused -> matcher.matchReplay(candidate, run.replay()));
    if (match.isPresent()) {
      hitCount++;
      firstHit = firstHit.or(() -> match);
    } else {
      missCount++;
      misses.addReplay(run.replay());
      if (!CandidateCache.isShort(candidate) || !hasNewFailure(run.replay())) {
        undisturbedMissCount++;
      }
    }
  }

  /** Returns the first reproduction once the candidate is accepted. */
  Optional<Recording> findAcceptedHit() {
    return firstHit.filter(unused -> hitCount >= rule.hitCount());
  }

  boolean isRejected() {
    return undisturbedMissCount >= rule.missCount()
        || misses.getModalCount() >= Math.max(2, rule.missCount())
        || missCount >= rule.missCount() + RETRY_COUNT * rule.hitCount();
  }

  private boolean hasNewFailure(Replay replay) {
    int[] sourceIndexes = replay.sourceIndexes();
    return IntStream.range(0, sourceIndexes.length)
        .filter(index -> sourceIndexes[index] >= 0)
        .anyMatch(
            index ->
                replay.steps().get(index).reply() instanceof Reply.Failure
                    && !(candidate.getSteps().get(sourceIndexes[index]).reply()
                        instanceof Reply.Failure));
  }
}
