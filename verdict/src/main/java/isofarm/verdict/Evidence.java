package isofarm.verdict;

/** The pooled replays of one schedule on one build. */
record Evidence(ReplayOutcome outcome, int runCount, int hitCount, boolean isControlled) {
  static final Evidence NONE = new Evidence(ReplayOutcome.UNUSABLE, 0, 0, false);
  static final Evidence SIGHTING = new Evidence(ReplayOutcome.REPRODUCED, 0, 0, false);

  /** Runs that decided nothing, or met another failure, may not have executed the trigger. */
  static Evidence fromReplay(Replay replay) {
    return replay.outcome() == ReplayOutcome.UNUSABLE
            || replay.outcome() == ReplayOutcome.OTHER_FAILURE
        ? new Evidence(replay.outcome(), 0, 0, false)
        : new Evidence(
            replay.outcome(), replay.runCount(), replay.hitCount(), replay.isControlled());
  }

  Evidence addEvidence(Evidence other) {
    return new Evidence(
        other.outcome.compareTo(outcome) < 0 ? other.outcome : outcome,
        runCount + other.runCount,
        hitCount + other.hitCount,
        isControlled || other.isControlled);
  }

  double getHitRate() {
    return runCount == 0 ? 0 : (double) hitCount / runCount;
  }

  /**
   * Returns the probability that equal hit rates give this evidence so many of the hits of both, or
   * more (Fisher's exact test). A retest often has one run, for which a z-score is far too high.
   */
  double computeExcessProbability(Evidence other) {
    Evidence pooled = addEvidence(other);
    int missCount = pooled.runCount - pooled.hitCount;
    double term =
        Math.exp(
            computeLogBinomial(pooled.hitCount, hitCount)
                + computeLogBinomial(missCount, runCount - hitCount)
                - computeLogBinomial(pooled.runCount, runCount));
    double sum = 0;
    for (int hits = hitCount; hits <= Math.min(runCount, pooled.hitCount); hits++) {
      sum += term;
      term *= (pooled.hitCount - hits) / (hits + 1.0);
      term *= (runCount - hits) / (missCount - runCount + hits + 1.0);
    }
    return sum;
  }

  private static double computeLogBinomial(int total, int chosen) {
    double sum = 0;
    for (int index = 1; index <= chosen; index++) {
      sum += Math.log((double) (total - chosen + index) / index);
    }
    return sum;
  }
}
