package isofarm.verdict;

/** The pooled replays of one schedule on one build. */
record Evidence(ReplayOutcome outcome, int runCount, int hitCount, boolean isControlled) {
  static final Evidence NONE = new Evidence(ReplayOutcome.UNUSABLE, 0, 0, false);
  static final Evidence SIGHTING = new Evidence(ReplayOutcome.REPRODUCED, 0, 0, false);

  /** Runs of a series that decided nothing may not have executed the trigger. */
  static Evidence fromReplay(Replay replay) {
    return replay.outcome() == ReplayOutcome.UNUSABLE
        ? NONE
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

  /** Returns the two-proportion z-score by which this hit rate exceeds that of {@code other}. */
  double computeExcessScore(Evidence other) {
    if (other.runCount == 0 || getHitRate() <= other.getHitRate()) {
      return 0;
    }
    double pooledRate = addEvidence(other).getHitRate();
    return (getHitRate() - other.getHitRate())
        / Math.sqrt(pooledRate * (1 - pooledRate) * (1.0 / runCount + 1.0 / other.runCount));
  }
}
