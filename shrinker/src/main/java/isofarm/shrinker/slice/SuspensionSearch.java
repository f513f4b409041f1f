package isofarm.shrinker.slice;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.Step;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.trial.Oracle;
import isofarm.shrinker.trial.Trial;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.IntPredicate;

/**
 * Replays each {@link RaceWindow} with one location after another, as many at once as there are
 * slots. The windows advance in proportion to their weights, until they have no location left.
 */
final class SuspensionSearch {
  private static final SequentialTest SINGLE_REPLAY_TEST = SequentialTest.forAbsence(0.95, 0.05);

  /** The progress of one window. */
  private static final class Cursor {
    final RaceWindow window;
    final Queue<Preempt> locations = new ArrayDeque<>();
    int rank;

    Cursor(RaceWindow window) {
      this.window = window;
    }

    boolean hasLocation() {
      return rank == 0 || !locations.isEmpty();
    }

    double getPriority() {
      return window.weight() / (rank + 1);
    }
  }

  private final SearchContext context;
  private final Oracle oracle;
  private final List<Cursor> cursors;
  private final IntPredicate hasBudget;
  private final Queue<Recording> hits = new ArrayDeque<>();
  private int replayCount;

  /**
   * @param windows of equal ones, only the first counts
   * @param hasBudget decides by the number of replays so far whether another may start
   */
  SuspensionSearch(
      SearchContext context, Oracle oracle, List<RaceWindow> windows, IntPredicate hasBudget) {
    this.context = context;
    this.oracle = oracle;
    this.hasBudget = hasBudget;
    LongSet hashes = new LongOpenHashSet();
    cursors =
        windows.stream()
            .filter(window -> hashes.add(window.schedule().hashActions()))
            .map(Cursor::new)
            .toList();
  }

  /** Returns the next replay that the oracle matches. Its preemption has a location. */
  Optional<Recording> findNextHit() throws InterruptedException {
    // No trial is accepted, so that the replays in flight at a hit are not lost to the next call.
    Iterator<Trial> trials =
        new Iterator<>() {
          @Override
          public boolean hasNext() {
            return hits.isEmpty() && hasBudget.test(replayCount) && findCursor().isPresent();
          }

          @Override
          public Trial next() {
            return createTrial(findCursor().orElseThrow());
          }
        };
    try {
      var unused = context.evaluator().searchTrials(trials, ReplayMode.FRESH);
    } catch (InvalidInputException | InconclusiveException e) {
      // The sandbox cannot serve this schedule, but a native replay can.
    }
    return Optional.ofNullable(hits.poll());
  }

  private Optional<Cursor> findCursor() {
    return cursors.stream()
        .filter(Cursor::hasLocation)
        .max(Comparator.comparingDouble(Cursor::getPriority));
  }

  private Trial createTrial(Cursor cursor) {
    replayCount++;
    RaceWindow window = cursor.window;
    return new Trial(
        cursor.rank++ == 0 ? window.schedule() : window.withLocation(cursor.locations.remove()),
        (schedule, replay) -> {
          cursor.locations.addAll(window.orderLocations(replay.locations(), context.effort()));
          if (replay.steps().stream().noneMatch(SuspensionSearch::isMissedPreemption)) {
            oracle.matchTrace(schedule, replay).ifPresent(hits::add);
          }
          return Optional.empty();
        },
        SINGLE_REPLAY_TEST,
        0);
  }

  private static boolean isMissedPreemption(Step step) {
    return step.action() instanceof Preempt preempt && preempt.isMissed();
  }
}
