package isofarm.search.dispatch;

/**
 * Infers from replies whether the target aborts transactions above some age. Age is counted in
 * steps, which is proportional to time on a slow target and keeps the run free of clocks.
 *
 * <p>Conflicts abort only some old transactions, whereas a lifetime limit aborts all of them.
 */
final class LifetimeLimit {
  /** Lower bounds of the age buckets. Below the first, two transactions could barely overlap. */
  private static final int[] BUCKET_AGES = {10, 14, 20, 28, 40, 56, 80, 112, 160, 224, 320};

  private static final int MINIMUM_SAMPLE_COUNT = 16;
  private static final double MAXIMUM_COMMIT_RATE = 0.07;

  /** By bucket, the transactions that ended at that age or above. */
  private final int[] endCounts = new int[BUCKET_AGES.length];

  private final int[] commitCounts = new int[BUCKET_AGES.length];
  private final int priorLimit;
  private int limit;

  /** Starts from the limit of earlier runs, which holds until this run's replies contradict it. */
  LifetimeLimit(int priorLimit) {
    this.priorLimit = priorLimit;
    limit = priorLimit;
  }

  /** Returns the age that transactions should stay below, or 0 if there is no limit. */
  int getLimit() {
    return limit;
  }

  /** Returns false once a commit at {@code age} is so clearly possible that it may be assumed. */
  boolean needsOutcome(int age) {
    for (int bucket = 0; bucket < BUCKET_AGES.length && BUCKET_AGES[bucket] <= age; bucket++) {
      if (limit != 0 || commitCounts[bucket] < MINIMUM_SAMPLE_COUNT) {
        return true;
      }
    }
    return false;
  }

  void recordOutcome(int age, boolean isCommitted) {
    if (age < BUCKET_AGES[0]) {
      return;
    }
    for (int bucket = 0; bucket < BUCKET_AGES.length && BUCKET_AGES[bucket] <= age; bucket++) {
      endCounts[bucket]++;
      commitCounts[bucket] += isCommitted ? 1 : 0;
    }
    limit = inferLimit();
  }

  /** The target's limit lies in the bucket below the first in which nothing commits. */
  private int inferLimit() {
    for (int bucket = 1; bucket < BUCKET_AGES.length; bucket++) {
      int safeAge = BUCKET_AGES[bucket - 1];
      boolean hasEvidence = endCounts[bucket] >= MINIMUM_SAMPLE_COUNT || safeAge == priorLimit;
      if (hasEvidence && commitCounts[bucket] <= MAXIMUM_COMMIT_RATE * endCounts[bucket]) {
        return safeAge;
      }
    }
    return 0;
  }
}
