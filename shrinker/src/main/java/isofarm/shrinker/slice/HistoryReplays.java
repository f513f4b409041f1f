package isofarm.shrinker.slice;

import isofarm.execution.replay.Replay;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The fresh replays of a long native history. Each takes as long as the run did, so all questions
 * of one attempt share two or three of them.
 */
final class HistoryReplays {
  /** One hit can be chance, and no reduction of a long history would keep such a rate. */
  private static final int MIN_HIT_COUNT = 2;

  private final SearchContext context;
  private final Schedule history;
  private final List<Replay> replays = new ArrayList<>();

  HistoryReplays(SearchContext context, Schedule history) {
    this.context = context;
    this.history = history;
  }

  /**
   * Returns whether two of three replays have the proof of {@code recording}, which is the history
   * or one of these replays. At a rate of 0.03, that happens once in 400 attempts.
   */
  boolean repeatsProof(Recording recording) throws InterruptedException {
    collectReplays(MIN_HIT_COUNT);
    if (streamHits(recording, Criterion.OWN_PROOF).count() == MIN_HIT_COUNT - 1) {
      collectReplays(MIN_HIT_COUNT + 1);
    }
    return streamHits(recording, Criterion.OWN_PROOF).count() >= MIN_HIT_COUNT;
  }

  /** Returns a replay with a failure of the same kind as that of {@code finding}. */
  Optional<Recording> findSameKind(Recording finding) throws InterruptedException {
    collectReplays(1);
    return streamHits(finding, Criterion.SAME_KIND).findFirst();
  }

  private void collectReplays(int count) throws InterruptedException {
    replays.addAll(
        context.evaluator().collectFreshReplays(history, Math.max(0, count - replays.size())));
  }

  private Stream<Recording> streamHits(Recording reference, Criterion criterion) {
    FailureMatcher matcher = new FailureMatcher(context.model(), reference, criterion);
    return replays.stream().flatMap(replay -> matcher.matchReplay(history, replay).stream());
  }
}
