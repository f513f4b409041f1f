package isofarm.shrinker.publication;

import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.reduction.Reduction;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.reduction.Simplifier;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Reordering;
import isofarm.shrinker.schedule.Schedule;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the schedule on which fresh instances are spent: the simplest that is as reliable as the
 * start, has its cause, and has no failing removal on a reused process.
 */
final class CandidateSearch {
  private static final int CALIBRATION_HIT_COUNT = 3;
  private static final int MAXIMUM_NEIGHBOR_COUNT = 32;

  private final SearchContext context;
  private final CauseCache causes;
  private final ReplayMode mode;

  CandidateSearch(SearchContext context, CauseCache causes, ReplayMode mode) {
    this.context = context;
    this.causes = causes;
    this.mode = mode;
  }

  /** Returns nothing if {@code start} does not reproduce in this search's mode. */
  Optional<Recording> findCandidate(Recording start) throws InterruptedException {
    if (start.isHang()) {
      return Optional.of(start);
    }
    Reduction reduction = new Reduction(context, start, mode);
    if (!reduction.isRepeatable(CALIBRATION_HIT_COUNT)) {
      return Optional.empty();
    }
    List<Recording> variants = Simplifier.listSimplifications(reduction);
    if (!start.schedule().isShort()
        || (start.schedule().hasLongSleep() && reduction.getRate() == 1)) {
      // Comparing the variants of a slow schedule would cost several times its label.
      // A counter that survives a reset can have been in the right phase by chance.
      return mode == ReplayMode.FRESH || reduction.isRepeatable(1)
          ? Optional.of(variants.get(0))
          : Optional.empty();
    }
    double rate = reduction.getRate();
    Optional<Recording> removal = Optional.empty();
    for (Recording variant : variants) {
      if (isEquivalent(variant, start, rate)) {
        removal = screenRemovals(variant, rate);
        if (removal.isEmpty()) {
          return Optional.of(variant);
        } else if (causes.haveSameCause(removal.get(), start)) {
          return Optional.of(findCandidate(removal.get()).orElse(variant));
        }
      }
    }
    Optional<Recording> neighbor = findMinimalNeighbor(start, rate);
    return neighbor.isPresent()
        ? neighbor
        : Optional.of(findCandidate(removal.orElseThrow()).orElse(start));
  }

  /**
   * A removal from {@code start} shows another bug. In a slightly different order, the finding's
   * own bug may still occur and the other not.
   */
  private Optional<Recording> findMinimalNeighbor(Recording start, double rate)
      throws InterruptedException {
    for (Schedule neighbor : Reordering.listNeighbors(start.schedule(), MAXIMUM_NEIGHBOR_COUNT)) {
      Reduction reduction = new Reduction(context, start, mode);
      if (reduction.adoptCandidate(Reordering.renumberSessions(neighbor))
          && screenRemovals(reduction.getCurrent(), rate).isEmpty()
          && isEquivalent(reduction.getCurrent(), start, rate)) {
        return Optional.of(reduction.getCurrent());
      }
    }
    return Optional.empty();
  }

  private boolean isEquivalent(Recording variant, Recording start, double rate)
      throws InterruptedException {
    // Each reproduction of a crash costs a start, and its signature already names its cause.
    if (variant.equals(start) || start.failure() instanceof TargetFailure.Crash) {
      return true;
    }
    boolean isLessReliable = rate == 1 && !isReliable(variant) && isReliable(start);
    return !isLessReliable && causes.haveSameCause(variant, start);
  }

  private boolean isReliable(Recording recording) throws InterruptedException {
    return new Reduction(context, recording, mode).isReliable();
  }

  /** On fresh instances, screening would cost more than the final check. */
  private Optional<Recording> screenRemovals(Recording recording, double rate)
      throws InterruptedException {
    return mode == ReplayMode.FRESH
        ? Optional.empty()
        : new RemovalCheck(context, recording, rate).screenRemovals();
  }
}
