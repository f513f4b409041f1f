package isofarm.shrinker;

import isofarm.history.run.ReplayMode;
import isofarm.shrinker.TrialRunner.Trial;
import isofarm.shrinker.edit.Cuts;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Rewrites;
import isofarm.shrinker.edit.Schedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a small cut that reproduces. A miss can mean that the cut is too narrow, that the bug is
 * flaky, or that the reused instance differs from a fresh one. Each pair of a cut and a replay mode
 * is therefore retried, and the pair with the lowest cost times squared attempt number runs next.
 */
final class CutSearch {
  /** A recording of a cut, and the mode in which it reproduced. */
  record Hit(Recording recording, ReplayMode mode) {}

  /** A start takes as long as 300 statements on a slow target and 5,000 on the stand-in. */
  private static final long START_COST_IN_STATEMENTS = 1000;

  /** A cut up to this many steps gets all attempts; a longer one gets proportionally fewer. */
  private static final int SHORT_CUT_STEP_COUNT = 2000;

  /** The cost factor of a cut with explicit aborts, which only a noisy target needs. */
  private static final int EXPLICIT_ABORT_WEIGHT = 8;

  private static final int ACCELERATED_ATTEMPTS_PER_FRESH = 3;
  private static final int MINIMUM_FRESH_ATTEMPTS = 3;

  private final TrialRunner runner;
  private final AnomalyMatcher matcher;
  private final Set<ReplayMode> modes;
  private final int maximumAttempts;
  private final List<Candidate> candidates = new ArrayList<>();
  private final List<Schedule> untriedCuts = new ArrayList<>();
  private int stepLimit = Integer.MAX_VALUE;
  private @Nullable Hit bestHit;

  CutSearch(
      TrialRunner runner, AnomalyMatcher matcher, Set<ReplayMode> modes, int maximumAttempts) {
    this.runner = runner;
    this.matcher = matcher;
    this.modes = modes;
    this.maximumAttempts = maximumAttempts;
  }

  /** Widens no further once a cut has more than {@code maximumSteps} steps. */
  Optional<Hit> searchCuts(Cuts cuts, int maximumSteps) throws InterruptedException {
    Iterator<Supplier<Schedule>> remaining = cuts.listCuts().iterator();
    addCut(remaining.next().get());
    stepLimit = maximumSteps;
    // The first attempt runs alone: it usually succeeds, and then nothing else is worth a start.
    runner.runTrials(List.of(findCheapest().orElseThrow().createTrial()).iterator());
    runner.runTrials(() -> bestHit == null ? chooseTrial(remaining) : null);
    return Optional.ofNullable(bestHit);
  }

  /** Builds a wider cut only once each narrower one has had an attempt. */
  private @Nullable Trial chooseTrial(Iterator<Supplier<Schedule>> remaining) {
    while (remaining.hasNext() && untriedCuts.isEmpty()) {
      Schedule cut = remaining.next().get();
      if (cut.countSteps() > stepLimit) {
        remaining.forEachRemaining(unused -> {});
      } else {
        addCut(cut);
      }
    }
    return findCheapest().map(Candidate::createTrial).orElse(null);
  }

  private void addCut(Schedule cut) {
    if (candidates.stream().anyMatch(candidate -> candidate.cut.hasSameRequests(cut))) {
      return;
    }
    untriedCuts.add(cut);
    addCandidates(cut, 1);
    if (cut.countSteps() <= SHORT_CUT_STEP_COUNT) {
      Schedule explicit = Rewrites.makeAbortsExplicit(cut);
      if (!explicit.hasSameRequests(cut)) {
        addCandidates(explicit, EXPLICIT_ABORT_WEIGHT);
      }
    }
  }

  private void addCandidates(Schedule cut, int weight) {
    for (ReplayMode mode : ReplayMode.values()) {
      if (modes.contains(mode)) {
        candidates.add(new Candidate(cut, mode, weight));
      }
    }
  }

  private Optional<Candidate> findCheapest() {
    return candidates.stream()
        .filter(Candidate::hasAttemptsLeft)
        .min(Comparator.comparingLong(Candidate::computePriority));
  }

  private void acceptHit(Hit hit) {
    if (bestHit == null
        || hit.recording().schedule().countSteps() < bestHit.recording().schedule().countSteps()) {
      bestHit = hit;
    }
  }

  private final class Candidate {
    private final Schedule cut;
    private final ReplayMode mode;
    private final int weight;
    private long attemptCount;

    Candidate(Schedule cut, ReplayMode mode, int weight) {
      this.cut = cut;
      this.mode = mode;
      this.weight = weight;
    }

    boolean hasAttemptsLeft() {
      boolean isFresh = mode == ReplayMode.FRESH;
      long limit =
          (long) (isFresh ? maximumAttempts / ACCELERATED_ATTEMPTS_PER_FRESH : maximumAttempts)
              * SHORT_CUT_STEP_COUNT
              / Math.max(SHORT_CUT_STEP_COUNT, cut.countSteps())
              / weight;
      return attemptCount < Math.max(isFresh && weight == 1 ? MINIMUM_FRESH_ATTEMPTS : 1, limit);
    }

    long computePriority() {
      long cost = cut.countSteps() + (mode == ReplayMode.FRESH ? START_COST_IN_STATEMENTS : 0);
      return weight * cost * (attemptCount + 1) * (attemptCount + 1);
    }

    Trial createTrial() {
      attemptCount++;
      untriedCuts.remove(cut);
      return new Trial(
          cut,
          mode,
          replay ->
              matcher
                  .matchReplay(cut, replay)
                  .ifPresent(recording -> acceptHit(new Hit(recording, mode))));
    }
  }
}
