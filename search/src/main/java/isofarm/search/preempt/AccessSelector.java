package isofarm.search.preempt;

import isofarm.execution.ThreadControl;
import isofarm.search.preempt.LocationSelector.StepKind;
import isofarm.search.swarm.SeededRandom;

/**
 * Suspends threads at the plain accesses that the sandbox draws. Such an attempt stops at a few
 * sites only, whereas {@link LocationSelector} sees every hit (journal/race-search.md).
 */
final class AccessSelector {
  private static final double MAX_ATTEMPT_SHARE = 0.35;

  /** The share of the attempts falls if fewer of them than this suspend a thread. */
  private static final double MIN_PREEMPTION_RATE = 0.3;

  /** Leaves preemptions for the later callers of a site, and for later iterations of its loop. */
  private static final double HIT_PROBABILITY = 0.3;

  private static final int MIN_ATTEMPT_COUNT = 6;

  private final SeededRandom random;
  private int attemptCount;
  private int preemptionCount;

  AccessSelector(SeededRandom random) {
    this.random = random;
  }

  /** Returns whether the next attempt uses this selector. */
  boolean drawAttempt() {
    double factor = (1 + preemptionCount) / (MIN_PREEMPTION_RATE * (1 + attemptCount));
    boolean isDrawn = random.drawFraction() < MAX_ATTEMPT_SHARE * Math.min(1, factor);
    attemptCount += isDrawn ? 1 : 0;
    return isDrawn;
  }

  /** Arms preemption {@code id} for a step of {@code kind}. */
  void armStep(ThreadControl threads, int id, StepKind kind) {
    long stepSeed = random.drawSeed();
    threads.armDrawnAccesses(
        id,
        stepSeed,
        // No transaction conflicts with a filler.
        hit ->
            !(kind == StepKind.FILLER && hit.isClientThread())
                && LocationSelector.drawFraction(stepSeed, hit) < HIT_PROBABILITY);
  }

  /** Returns whether the attempts so far suggest that no run has sampled the target's accesses. */
  boolean lacksSites() {
    return preemptionCount == 0 && attemptCount >= MIN_ATTEMPT_COUNT;
  }

  void recordPreemption() {
    preemptionCount++;
  }
}
