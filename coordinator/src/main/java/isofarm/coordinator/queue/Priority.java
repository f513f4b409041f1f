package isofarm.coordinator.queue;

/**
 * The classes of jobs, highest first. While a campaign fuzzes, a class precedes fuzzing only within
 * its budget. A flood of one bug leaves fuzzing three quarters of the core time;
 * journal/job-queue.md has the measurements.
 */
public enum Priority {
  /** The publication of a group's first reliable case, and a campaign's first reductions. */
  FIRST_CASE(0.15, true, 0),
  /** The first reduction of a fingerprint key. */
  NEW_FINGERPRINT(0.03, true, 10),
  RETEST(0.25, true, 120),
  /** Any further reduction. */
  SAMPLE(0.07, true, 120),
  /** The few repeated reductions that a drain waits for. */
  FIRST_RETRY(0.02, true, 120),
  /** A group's first case with a cycle, its first without one, or a much shorter one. */
  SECOND_CASE(0.01, true, 120),
  /** The publication of another variant of a group that has a case. */
  VARIANT(0.01, false, 0),
  /** A finding whose earlier attempts gave no result. */
  RETRY(0.01, false, 0),
  /** The label of the finding behind a case. */
  LABEL(0.01, false, 0),
  /** A seed. It preempts only for a campaign that has no slot. */
  FUZZ(1, true, 30);

  private final double budget;
  private final boolean isRequired;
  private final long minVictimAgeMillis;

  Priority(double budget, boolean isRequired, int minVictimAgeSeconds) {
    this.budget = budget;
    this.isRequired = isRequired;
    this.minVictimAgeMillis = 1000L * minVictimAgeSeconds;
  }

  /** Returns the class's fraction of the core time while a campaign fuzzes. */
  double getBudget() {
    return budget;
  }

  /** Returns whether a job on a finding costs dozens of starts. */
  boolean usesFreshInstances() {
    return this != NEW_FINGERPRINT && this != SAMPLE;
  }

  /** Returns whether a drain waits for these jobs. Only such jobs preempt others. */
  public boolean isRequired() {
    return isRequired;
  }

  /**
   * Returns the age below which a run is not preempted, so that it amortizes its target's start.
   */
  long getMinVictimAgeMillis() {
    return minVictimAgeMillis;
  }
}
