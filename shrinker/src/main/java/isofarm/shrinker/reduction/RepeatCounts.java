package isofarm.shrinker.reduction;

import isofarm.execution.replay.Replay;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Oracle;
import java.util.Optional;

/** Chooses the repeat count of a race block from its measured failure rate. */
public final class RepeatCounts {
  /**
   * How a rate is measured and used.
   *
   * @param sampleHitCount the failed repetitions from which the rate is estimated
   * @param firstHitLimit the repetitions without a failure after which effort 0 gives up
   * @param repetitionLimit the repetitions after which the measurement ends at effort 0
   * @param hitsPerReplay the failed repetitions that a replay of the result expects
   * @param processCount the replays of each count, since the rate varies between processes
   */
  private record Goal(
      int sampleHitCount,
      long firstHitLimit,
      long repetitionLimit,
      double hitsPerReplay,
      int processCount) {}

  /** A replay fails 999 times in 1,000, and 97 times in 100 if the rate is half the estimate. */
  private static final Goal CASE_GOAL = new Goal(12, 30_000, 30_000, 7, 3);

  private static final Goal REDUCTION_GOAL = new Goal(3, 1200, 12_000, 6, 1);

  /** The first repetitions seldom fail, because they search for the outer statement's offsets. */
  private static final int WARM_UP_COUNT = 20;

  /** Keeps a case file, which lists every repetition, to about 20 MB. */
  private static final int MAXIMUM_COUNT = 20_000;

  /** Six hits are expected. A single one often comes from a candidate with a far lower rate. */
  private static final int CANDIDATE_HIT_COUNT = 2;

  /** So many repetitions take about as long as the start of an instance. */
  private static final int FIRST_COUNT = 150;

  private static final int GROWTH_FACTOR = 3;

  /**
   * From this count on, a replay is as long as those of fuzzing, and idle slots get further ones.
   */
  private static final int PARALLEL_COUNT = 1000;

  /** More repetitions would find only rates that {@link #MAXIMUM_COUNT} cannot make reliable. */
  private static final int MAXIMUM_EFFORT_FACTOR = 4;

  private RepeatCounts() {}

  /**
   * Returns a new recording of {@code block} that fails in nearly every replay, if it fails at all.
   */
  public static Optional<Recording> sizeForCase(SearchContext context, Recording block)
      throws InterruptedException {
    return sizeBlock(context, block, CASE_GOAL);
  }

  /** Returns whether two short replays of {@code block} show a rate that a reduction can afford. */
  public static boolean failsOften(SearchContext context, Recording block)
      throws InterruptedException {
    Schedule schedule = setCount(block, FIRST_COUNT, 0).schedule();
    Oracle oracle = new FailureMatcher(context.model(), block, Criterion.SIGNATURE);
    return context.evaluator().collectFreshReplays(schedule, 2).stream()
            .mapToInt(replay -> oracle.countMatches(schedule, replay))
            .sum()
        >= CANDIDATE_HIT_COUNT;
  }

  /** Returns a new recording of {@code block} that fails in most replays, if it fails at all. */
  public static Optional<Recording> sizeForReduction(SearchContext context, Recording block)
      throws InterruptedException {
    // On one core repetitions are faster, and they fail more often unless they need parallelism.
    Optional<Recording> sized =
        sizeBlock(context, setRepeat(block, new Action.Repeat(FIRST_COUNT, 1, 0)), REDUCTION_GOAL);
    return sized.isPresent() || getBlock(block).coreCount() == 1
        ? sized
        : sizeBlock(context, setCount(block, FIRST_COUNT, 0), REDUCTION_GOAL);
  }

  /**
   * Returns an oracle that accepts an edit of the race block {@code reference} only if it fails
   * about as often or more often. A removal can multiply the rate, so a hit has a count of its own.
   */
  static Oracle requireSameRate(Oracle oracle, Recording reference) {
    return new Oracle() {
      @Override
      public Optional<Recording> matchTrace(Schedule schedule, Replay trace) {
        return oracle.matchTrace(schedule, trace);
      }

      @Override
      public Optional<Recording> matchReplay(Schedule schedule, Replay replay) {
        int hitCount = oracle.countMatches(schedule, replay);
        // A crash, a hang or an error reply ends the repetitions.
        boolean needsOneHit =
            reference.failure() instanceof TargetFailure
                || schedule.hashActions() == reference.schedule().hashActions();
        // Only a clearly higher rate lowers the count, since noise would do so at every other edit.
        double factor = Math.min(1, 1.5 * REDUCTION_GOAL.hitsPerReplay() / hitCount);
        return oracle
            .matchReplay(schedule, replay)
            .filter(hit -> needsOneHit || hitCount >= CANDIDATE_HIT_COUNT)
            .map(
                hit ->
                    setCount(
                        hit,
                        factor * (getBlock(hit).count() - WARM_UP_COUNT),
                        getSuspendedPercent(replay)));
      }
    };
  }

  private static int getSuspendedPercent(Replay replay) {
    return replay.repetitions() == null
        ? 0
        : replay.repetitions().raceCounts().computeSuspendedPercent();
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
    Oracle oracle = new FailureMatcher(context.model(), block, Criterion.SIGNATURE);
    Optional<Recording> firstHit = Optional.empty();
    long repetitionCount = 0;
    int hitCount = 0;
    int suspendedPercent = 0;
    for (Recording trial = block;
        hitCount < (block.isHang() ? 1 : goal.sampleHitCount())
            && repetitionCount
                < (context.effort() == 0 && hitCount == 0 ? goal.firstHitLimit() : repetitionLimit);
        trial = extendBlock(trial)) {
      int count = getBlock(trial).count();
      // Without a hit so far, all repetitions up to the limit will probably be needed.
      long parallelCount =
          hitCount == 0 && context.effort() > 0 && count >= PARALLEL_COUNT
              ? Math.min(
                  context.evaluator().getParallelism(),
                  (repetitionLimit - repetitionCount + count - 1) / count)
              : 1;
      for (Replay replay :
          context
              .evaluator()
              .collectFreshReplays(
                  trial.schedule(), (int) Math.max(goal.processCount(), parallelCount))) {
        repetitionCount += replay.repetitions() == null ? 1 : replay.repetitions().count();
        hitCount += oracle.countMatches(trial.schedule(), replay);
        suspendedPercent = getSuspendedPercent(replay);
        firstHit = firstHit.isPresent() ? firstHit : oracle.matchReplay(trial.schedule(), replay);
      }
    }
    return firstHit.isEmpty()
        ? firstHit
        : Optional.of(
            setCount(
                firstHit.get(),
                goal.hitsPerReplay() * repetitionCount / hitCount,
                suspendedPercent));
  }

  /** Rounds {@code count} up to two significant digits. */
  private static Recording setCount(Recording block, double count, int suspendedPercent) {
    double bounded = Math.min(MAXIMUM_COUNT, WARM_UP_COUNT + count);
    double unit = Math.pow(10, Math.floor(Math.log10(bounded)) - 1);
    return setRepeat(
        block,
        new Action.Repeat(
            (int) (Math.ceil(bounded / unit) * unit),
            getBlock(block).coreCount(),
            suspendedPercent));
  }

  private static Recording setRepeat(Recording block, Action.Repeat repeat) {
    return new Recording(
        block.schedule().withSteps(new RaceBlock(getBlock(block).steps(), repeat).toSchedule()),
        block.failure());
  }

  static RaceBlock getBlock(Recording recording) {
    return RaceBlock.fromSchedule(recording.schedule().getSteps()).orElseThrow();
  }
}
