package isofarm.search;

import isofarm.config.Campaign;
import isofarm.history.run.RaceMode;
import isofarm.history.run.RunFeedback;
import isofarm.search.swarm.SeededRandom;
import java.time.Duration;

/**
 * Chooses run lengths. The first runs are short, so that results arrive early; later ones amortize
 * the measured start time of an instance; a few are long, for bugs that need accumulated state.
 */
final class RunLengthPolicy {
  /** The bounds of one run. */
  record RunLength(int operationCount, Duration timeLimit) {}

  static final int FIRST_OPERATION_COUNT = 4_000;
  static final int MAXIMUM_OPERATION_COUNT = 500_000;
  private static final int MINIMUM_OPERATION_COUNT = 200;
  private static final Duration FIRST_TIME_LIMIT = Duration.ofMinutes(3);

  /** A fresh instance also costs its warm-up, which its start time does not show. */
  private static final double MINIMUM_RUN_SECONDS = 10;

  /** A race can depend on the state of background work, so a short history helps its reduction. */
  private static final double MINIMUM_PREEMPTION_SECONDS = 3;

  private static final int FIRST_PREEMPTION_OPERATION_COUNT = 1_200;

  /** These runs reach the background work of a larger store. */
  private static final int LONGER_PREEMPTION_PERCENT = 15;

  private static final int LONGER_PREEMPTION_FACTOR = 4;

  /** A slower target needs more time to amortize its connections and its JIT compiler. */
  private static final int AMORTIZING_OPERATION_COUNT = 100_000;

  private static final double MAXIMUM_AMORTIZING_SECONDS = 30;

  private static final int RUN_TO_START_RATIO = 12;
  private static final int GROWTH_FACTOR = 2;
  private static final int LONG_RUN_PERCENT = 2;
  private static final int LONG_RUN_FACTOR = 10;
  private static final int RUNS_BEFORE_LONG_RUNS = 16;
  private static final int TIME_LIMIT_FACTOR = 4;
  private static final double DECAY = 0.9;

  private static final double FIRST_RUN_SECONDS = 1;

  /** A race run reports each sighting at once, so it gains nothing from being short. */
  private static final double MINIMUM_RACE_SECONDS = 10;

  private static final int CAMPAIGN_TO_RACE_RATIO = 6;

  /** About two outages. */
  private static final int MIN_OUTAGE_OPERATION_COUNT = 300;

  /** Runs with outages grow by their minimum after this many, which bounds the rate of seeds. */
  private static final int OUTAGE_RUNS_PER_INCREMENT = 400;

  private static final int OUTAGE_RUN_TO_START_RATIO = 3;

  private final Campaign campaign;
  private final boolean hasPreemptions;
  private int runCount;
  private int longestOperationCount;
  private long outageRunCount;

  /** The operations of the latest ordinary length that no run with outages has taken yet. */
  private double remainingOperationCount;

  // Decayed sums over the completed runs.
  private double runWeight;
  private double startSeconds;
  private double runSeconds;
  private double operationCount;

  RunLengthPolicy(Campaign campaign) {
    this(campaign, false);
  }

  RunLengthPolicy(Campaign campaign, boolean hasPreemptions) {
    this.campaign = campaign;
    this.hasPreemptions = hasPreemptions;
  }

  void acceptFeedback(RunFeedback feedback) {
    if (feedback.operationCount() <= 0) {
      return;
    }
    runCount++;
    longestOperationCount = Math.max(longestOperationCount, feedback.operationCount());
    runWeight = DECAY * runWeight + 1;
    startSeconds = DECAY * startSeconds + feedback.startTime().toNanos() / 1e9;
    runSeconds = DECAY * runSeconds + feedback.runTime().toNanos() / 1e9;
    operationCount = DECAY * operationCount + feedback.operationCount();
  }

  Duration estimateTime(RunLength length) {
    double seconds =
        runCount == 0 ? FIRST_RUN_SECONDS : length.operationCount() * runSeconds / operationCount;
    return Duration.ofNanos((long) (1e9 * seconds));
  }

  /**
   * Returns the length of a run with {@code races} that replaces one of length {@code ordinary}.
   */
  RunLength chooseRaceLength(RunLength ordinary, RaceMode races) {
    if (campaign.search().operations() != null) {
      return ordinary;
    }
    double coreSeconds =
        campaign.target().getCoreCount()
            * Math.max(
                estimateTime(ordinary).toMillis() / 1e3,
                Math.min(
                    MINIMUM_RACE_SECONDS,
                    campaign.duration().toMillis() / 1e3 / CAMPAIGN_TO_RACE_RATIO));
    return new RunLength(
        MAXIMUM_OPERATION_COUNT,
        Duration.ofMillis((long) (1e3 * coreSeconds / races.countCores(campaign.target()))));
  }

  /**
   * Returns the length of a sandboxed run on a cluster with faults that replaces one of length
   * {@code ordinary}. Such a run starts from a snapshot, and the check, the reduction and the label
   * of a sighting each replay its history (journal/fault-latency.md). Twice the length has a third
   * of the probability, so that bugs which need accumulated state are still reached.
   */
  RunLength chooseOutageLength(RunLength ordinary, SeededRandom random) {
    if (campaign.search().operations() != null) {
      return ordinary;
    }
    double count =
        MIN_OUTAGE_OPERATION_COUNT * (1 + (double) outageRunCount++ / OUTAGE_RUNS_PER_INCREMENT);
    if (runCount > 0) {
      count =
          Math.max(
              count,
              OUTAGE_RUN_TO_START_RATIO * startSeconds / runWeight * operationCount / runSeconds);
    }
    while (count < ordinary.operationCount() && random.drawIndex(3) == 0) {
      count *= 2;
    }
    count = Math.min(count, ordinary.operationCount());
    remainingOperationCount += (hasRemainder() ? 0 : ordinary.operationCount()) - count;
    return new RunLength((int) count, ordinary.timeLimit());
  }

  /**
   * Returns whether the next run should have outages too. Several of them take the turn of one
   * ordinary run, so that the native runs keep their share of the time.
   */
  boolean hasRemainder() {
    return remainingOperationCount > 0;
  }

  RunLength chooseLength(SeededRandom random) {
    Integer forcedCount = campaign.search().operations();
    if (forcedCount != null) {
      return new RunLength(forcedCount, campaign.duration());
    }
    if (runCount == 0) {
      return new RunLength(
          hasPreemptions ? FIRST_PREEMPTION_OPERATION_COUNT : FIRST_OPERATION_COUNT,
          FIRST_TIME_LIMIT);
    }
    double seconds =
        Math.max(
            hasPreemptions ? MINIMUM_PREEMPTION_SECONDS : MINIMUM_RUN_SECONDS,
            RUN_TO_START_RATIO * startSeconds / runWeight);
    double amortizingSeconds = AMORTIZING_OPERATION_COUNT * runSeconds / operationCount;
    if (!hasPreemptions) {
      seconds = Math.max(seconds, Math.min(amortizingSeconds, MAXIMUM_AMORTIZING_SECONDS));
    } else if (random.drawChance(LONGER_PREEMPTION_PERCENT)) {
      seconds *= LONGER_PREEMPTION_FACTOR;
    }
    double limit = (double) GROWTH_FACTOR * longestOperationCount;
    if (runCount >= RUNS_BEFORE_LONG_RUNS && random.drawChance(LONG_RUN_PERCENT)) {
      seconds =
          Math.max(
              seconds, Math.min(LONG_RUN_FACTOR * seconds, campaign.duration().toSeconds() / 4.0));
      limit = MAXIMUM_OPERATION_COUNT;
    } else {
      // Varied lengths keep the workers from restarting their instances in step.
      seconds *= 0.5 + random.drawFraction();
    }
    // The speed of preemption runs differs tenfold with their settings, so time ends most of them.
    int countFactor = hasPreemptions ? TIME_LIMIT_FACTOR : 1;
    double count = Math.min(countFactor * seconds * operationCount / runSeconds, limit);
    return new RunLength(
        (int) Math.max(MINIMUM_OPERATION_COUNT, Math.min(count, MAXIMUM_OPERATION_COUNT)),
        hasPreemptions
            ? Duration.ofMillis((long) (1e3 * seconds))
            : Duration.ofSeconds((long) (TIME_LIMIT_FACTOR * seconds)));
  }
}
