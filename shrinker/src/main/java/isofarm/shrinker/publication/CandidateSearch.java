package isofarm.shrinker.publication;

import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.race.RaceReducer;
import isofarm.shrinker.race.RepeatCountSearch;
import isofarm.shrinker.reduction.FaultReducer;
import isofarm.shrinker.reduction.Reduction;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.reduction.Simplifier;
import isofarm.shrinker.reduction.Stabilizer;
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

  /** The replays that compare the reliability and the cause of a variant with the start's. */
  private static final int COMPARISON_REPLAY_COUNT = 60;

  /**
   * The search cannot tell a higher rate from a reliable one, and would remove what it inserted.
   */
  private static final double HIGHEST_STABILIZED_RATE = 0.8;

  private final SearchContext context;
  private final CauseCache causes;

  /** {@code FRESH} once a reused process has misled the search. */
  private ReplayMode mode = ReplayMode.ACCELERATED;

  CandidateSearch(SearchContext context, CauseCache causes) {
    this.context = context;
    this.causes = causes;
  }

  /** Returns a fresh recording of the simplest form of {@code start}, if one fails. */
  Optional<Recording> findCandidate(Recording start) throws InterruptedException {
    if (start.schedule().hasFault()) {
      return new FaultReducer(context, start, unused -> {}).simplifyRecording();
    }
    if (start.isRepeated()) {
      Optional<Recording> prepared = RaceReducer.prepareCase(context, start);
      return prepared.isEmpty() || prepared.get().isRepeated()
          ? prepared
          : findCandidate(prepared.get());
    }
    if (mode == ReplayMode.ACCELERATED) {
      Optional<Recording> candidate = simplifyRecording(start);
      Optional<Recording> verified =
          candidate.isEmpty() ? candidate : context.verifyRecording(candidate.get());
      if (verified.isPresent()) {
        return verified;
      }
      mode = ReplayMode.FRESH;
    }
    Optional<Recording> verified = context.verifyRecording(start);
    return verified.isEmpty() ? verified : simplifyRecording(verified.get()).or(() -> verified);
  }

  /** Returns a variant of {@code recording} that fails above {@code rate}, or else itself. */
  Recording stabilizeRecording(Recording recording, double rate) throws InterruptedException {
    if (recording.isRepeated()) {
      return RepeatCountSearch.extendBlock(recording);
    }
    Reduction reduction = new Reduction(context, recording, ReplayMode.FRESH);
    boolean isStabilized =
        rate <= HIGHEST_STABILIZED_RATE
            && Stabilizer.stabilizeReduction(
                reduction, context.target(), context.countSleepDurations(), List.of());
    return isStabilized ? reduction.getCurrent() : recording;
  }

  /** Returns nothing if {@code start} does not reproduce in this search's mode. */
  private Optional<Recording> simplifyRecording(Recording start) throws InterruptedException {
    if (start.isHang()) {
      return Optional.of(start);
    }
    Reduction reduction = new Reduction(context, start, mode);
    if (!reduction.isRepeatable(CALIBRATION_HIT_COUNT)) {
      return Optional.empty();
    }
    List<Recording> variants = Simplifier.listSimplifications(reduction);
    boolean isComparisonCostly =
        reduction.getRate() == 1
            && context.runner().countAffordableReplays(mode) < COMPARISON_REPLAY_COUNT;
    if (!start.schedule().isShort() || isComparisonCostly) {
      causes.copyCause(start, variants.get(0));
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
          return Optional.of(simplifyRecording(removal.get()).orElse(variant));
        }
      }
    }
    Optional<Recording> neighbor = findMinimalNeighbor(start, rate);
    return neighbor.isPresent()
        ? neighbor
        : Optional.of(simplifyRecording(removal.orElseThrow()).orElse(start));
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
