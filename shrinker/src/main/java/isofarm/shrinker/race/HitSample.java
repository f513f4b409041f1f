package isofarm.shrinker.race;

import isofarm.execution.replay.Repetitions;
import isofarm.execution.replay.Replay;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher;
import java.util.Optional;

/** Counts the repetitions of fresh replays that show the signature of a recording. */
final class HitSample {
  private final SearchContext context;
  private final FailureMatcher matcher;
  private Optional<Recording> firstHit = Optional.empty();
  private long repetitionCount;
  private int hitCount;
  private int suspendedPercent;

  HitSample(SearchContext context, Recording reference) {
    this.context = context;
    matcher = new FailureMatcher(context.model(), reference, FailureMatcher.Criterion.SIGNATURE);
  }

  void addReplays(Schedule schedule, int replayCount) throws InterruptedException {
    for (Replay replay : context.runner().collectFreshReplays(schedule, replayCount)) {
      if (replay.repetitions() != null) {
        repetitionCount += replay.repetitions().count();
        suspendedPercent = replay.repetitions().raceCounts().computeSuspendedPercent();
      }
      for (Repetitions.Trace trace : replay.listTraces()) {
        Optional<Recording> hit = matcher.matchReplay(schedule, trace.replay());
        hitCount += hit.isPresent() ? trace.count() : 0;
        firstHit = firstHit.or(() -> hit);
      }
    }
  }

  Optional<Recording> findFirstHit() {
    return firstHit;
  }

  long getRepetitionCount() {
    return repetitionCount;
  }

  int getSuspendedPercent() {
    return suspendedPercent;
  }

  int getHitCount() {
    return hitCount;
  }
}
