package isofarm.shrinker.race;

import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import java.util.Optional;

/** Chooses the repeat count of a race block from its measured failure rate. */
public final class RepeatCountSearch {
  /**
   * How a rate is measured and used.
   *
   * @param sampleHitCount the failed repetitions from which the rate is estimated
   * @param firstHitLimit the repetitions without a failure after which effort 0 gives up
   * @param repetitionLimit the repetitions after which the measurement ends at effort 0
   * @param hitsPerReplay the failed repetitions that a replay of the result expects
   */
  private record Goal(
      int sampleHitCount, long firstHitLimit, long repetitionLimit, double hitsPerReplay) {}

  /** A replay fails 999 times in 1,000, and 97 times in 100 if the rate is half the estimate. */
  private static final Goal CASE_GOAL = new Goal(12, 30_000, 30_000, 7);

  private static final Goal REDUCTION_GOAL = new Goal(3, 1200, 12_000, 2.5);

  /** The first repetitions seldom fail, because they search for the outer statement's offsets. */
  private static final int WARM_UP_COUNT = 20;

  /** Keeps a case file, which lists every repetition, to about 20 MB. */
  private static final int MAXIMUM_COUNT = 20_000;

  /** Five hits are expected. A single one often comes from a candidate with a far lower rate. */
  private static final int CANDIDATE_HIT_COUNT = 2;

  /** So many repetitions take about as long as the start of an instance. */
  private static final int REPETITIONS_PER_START = 150;

  private static final int FIRST_COUNT = 60;
  private static final int GROWTH_FACTOR = 3;
  private static final int BATCH_SIZE = 3;

  /** More repetitions would find only rates that {@link #MAXIMUM_COUNT} cannot make reliable. */
  private static final int MAXIMUM_EFFORT_FACTOR = 4;

  private RepeatCountSearch() {}

  /**
   * Returns a new recording of {@code block} that fails in nearly every replay, if it fails at all.
   */
  static Optional<Recording> sizeForCase(SearchContext context, Recording block)
      throws InterruptedException {
    return sizeBlock(context, block, CASE_GOAL);
  }

  /** Returns a new recording of {@code block} that fails in most replays, if it fails at all. */
  static Optional<Recording> sizeForReduction(SearchContext context, Recording block)
      throws InterruptedException {
    return sizeBlock(context, setCount(block, FIRST_COUNT, 0), REDUCTION_GOAL);
  }

  /**
   * Returns a recording of {@code candidate}, an edit of {@code current}, if it fails about as
   * often or more often. A removal can multiply the rate, so the result has a count of its own.
   */
  static Optional<Recording> measureCandidate(
      SearchContext context, Recording current, Schedule candidate) throws InterruptedException {
    int count = getBlock(current).count() - WARM_UP_COUNT;
    int replayCount =
        Math.max(2, Math.min(context.runner().getParallelism(), 2 * count / REPETITIONS_PER_START));
    HitSample sample = new HitSample(context, current);
    sample.addReplays(
        setCount(new Recording(candidate, current.failure()), 2.0 * count / replayCount, 0)
            .schedule(),
        replayCount);
    // Only a clearly higher rate lowers the count, since noise would do so at every other edit.
    double factor = Math.min(1, 3 * REDUCTION_GOAL.hitsPerReplay() / sample.getHitCount());
    return sample
        .findFirstHit()
        .filter(unused -> sample.getHitCount() >= CANDIDATE_HIT_COUNT)
        .map(hit -> setCount(hit, factor * count, sample.getSuspendedPercent()));
  }

  /** Returns {@code block} with more repetitions, for a rate that varies between processes. */
  public static Recording extendBlock(Recording block) {
    return setCount(
        block,
        (double) GROWTH_FACTOR * getBlock(block).count(),
        getBlock(block).repeat().suspendedPercent());
  }

  private static Optional<Recording> sizeBlock(SearchContext context, Recording block, Goal goal)
      throws InterruptedException {
    long repetitionLimit =
        goal.repetitionLimit() * Math.min(context.getEffortFactor(), MAXIMUM_EFFORT_FACTOR);
    HitSample sample = new HitSample(context, block);
    for (Recording trial = block;
        sample.getHitCount() < (block.isHang() ? 1 : goal.sampleHitCount())
            && sample.getRepetitionCount()
                < (context.effort() == 0 && sample.getHitCount() == 0
                    ? goal.firstHitLimit()
                    : repetitionLimit);
        trial = extendBlock(trial)) {
      sample.addReplays(trial.schedule(), BATCH_SIZE);
    }
    double count = goal.hitsPerReplay() * sample.getRepetitionCount() / sample.getHitCount();
    return sample.findFirstHit().map(hit -> setCount(hit, count, sample.getSuspendedPercent()));
  }

  /** Rounds {@code count} up to two significant digits. */
  private static Recording setCount(Recording block, double count, int suspendedPercent) {
    double bounded = Math.min(MAXIMUM_COUNT, WARM_UP_COUNT + count);
    double unit = Math.pow(10, Math.floor(Math.log10(bounded)) - 1);
    RaceBlock sized =
        new RaceBlock(
            getBlock(block).steps(),
            new Action.Repeat(
                (int) (Math.ceil(bounded / unit) * unit),
                getBlock(block).coreCount(),
                suspendedPercent));
    return new Recording(Schedule.fromSteps(sized.toSchedule()), block.failure());
  }

  static RaceBlock getBlock(Recording recording) {
    return RaceBlock.fromSchedule(recording.schedule().getSteps()).orElseThrow();
  }
}
