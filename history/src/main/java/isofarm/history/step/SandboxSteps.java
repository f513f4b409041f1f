package isofarm.history.step;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Finds the steps of a schedule that need the sandbox. */
public final class SandboxSteps {
  /**
   * Trials that must be independent use this many start seeds, since a bug may need one kind of
   * start.
   */
  public static final int VARIED_START_COUNT = 8;

  /** The start seeds with the agent. As many are without it. */
  public static final int START_COUNT = 64;

  /** A case whose sleeps total more than this is not replayed in real time. */
  private static final int MAX_REAL_SLEEP_MILLIS = 10_000;

  private static final int PREEMPTION_PROCESSOR_COUNT = 4;
  private static final int START_SHIFT = 24;
  private static final int WITHOUT_AGENT = START_COUNT;

  /** The sign of a seed. The seeds of formats 4 and 5 lack it, and all start at the same time. */
  private static final int OWN_WALL_TIME = 1 << 7;

  private static final long SECONDS_PER_DAY = 86_400;
  private static final int RUNS_PER_NEW_START_BITS = 9;

  private SandboxSteps() {}

  /**
   * Returns the sandbox seed of the run of {@code runSeed}. Nearby runs draw from the same {@link
   * #VARIED_START_COUNT} starts, and so share snapshots. Every 512 seeds, a new start replaces the
   * oldest. A rotation would always miss a cache with fewer snapshots.
   *
   * @param hasInstanceLimit whether {@code max_instances} may leave room for only one snapshot, so
   *     that four consecutive seeds share a draw
   */
  public static int deriveSeed(long runSeed, boolean hasPreemptions, boolean hasInstanceLimit) {
    return deriveSeedWithStart(
        runSeed,
        hasPreemptions,
        new SplittableRandom(hasInstanceLimit ? runSeed >>> 2 : runSeed)
            .nextInt(VARIED_START_COUNT));
  }

  /**
   * Like {@link #deriveSeed}, for the start that is {@code offset} after the oldest one of nearby
   * runs. They share the offsets below {@link #VARIED_START_COUNT}.
   */
  public static int deriveSeedWithStart(long runSeed, boolean hasPreemptions, int offset) {
    int startSeed = ((int) (runSeed >>> RUNS_PER_NEW_START_BITS) + offset) & (WITHOUT_AGENT - 1);
    return combineSeeds(
        OWN_WALL_TIME | (hasPreemptions ? startSeed : startSeed | WITHOUT_AGENT), runSeed);
  }

  /** Returns a seed with one of {@link #VARIED_START_COUNT} start seeds that use the agent. */
  public static int drawSeed(RandomGenerator random) {
    return combineSeeds(OWN_WALL_TIME | random.nextInt(VARIED_START_COUNT), random.nextInt());
  }

  /**
   * Returns how much later than the default the wall clock of {@code startSeed} starts, so that a
   * target which seeds its choices from that clock makes other ones. Its milliseconds are 0.
   */
  public static Duration computeWallClockOffset(int startSeed) {
    SplittableRandom random = new SplittableRandom(startSeed & ~WITHOUT_AGENT);
    return isOlderStartSeed(startSeed)
        ? Duration.ZERO
        : Duration.ofSeconds(random.nextLong(SECONDS_PER_DAY), random.nextInt(1000) * 1000L);
  }

  /** Returns whether {@code startSeed} must execute as it did in formats 4 and 5. */
  public static boolean isOlderStartSeed(int startSeed) {
    return (startSeed & OWN_WALL_TIME) == 0;
  }

  /** Returns how much higher than the default the process ids of {@code startSeed} are. */
  public static int getProcessIdOffset(int startSeed) {
    return isOlderStartSeed(startSeed) ? 0 : startSeed % START_COUNT;
  }

  /**
   * Returns how many processors the programs of {@code startSeed} see. A target that starts one
   * thread for each could run nothing else during a preemption on a single one.
   */
  public static int getProcessorCount(int startSeed) {
    return usesAgent(startSeed) && !isOlderStartSeed(startSeed) ? PREEMPTION_PROCESSOR_COUNT : 1;
  }

  /** Returns the part of {@code seed} from which a sandbox derives its choices. */
  public static int getChoiceSeed(int seed) {
    return seed & Integer.MAX_VALUE;
  }

  /**
   * Returns whether the JVMs of a start load the agent that preemptions need. It costs a fifth of
   * their time.
   */
  public static boolean usesAgent(int startSeed) {
    return (startSeed & WITHOUT_AGENT) == 0;
  }

  /**
   * Returns one of {@link #VARIED_START_COUNT} start seeds that use the agent if {@code startSeed}
   * does.
   */
  public static int varyStartSeed(int startSeed, int number) {
    return (startSeed & (WITHOUT_AGENT | OWN_WALL_TIME)) | number % VARIED_START_COUNT;
  }

  /**
   * Like {@link #varyStartSeed}, but the numbers after {@code sharedCount} first go through all
   * other start seeds. Each of those costs a real start.
   */
  public static int sweepStartSeeds(int startSeed, int number, int sharedCount) {
    int otherSeed = VARIED_START_COUNT + number - sharedCount - 1;
    return number > sharedCount && otherSeed < WITHOUT_AGENT
        ? (startSeed & (WITHOUT_AGENT | OWN_WALL_TIME)) | otherSeed
        : varyStartSeed(startSeed, number);
  }

  /** Returns the high bits of {@code seed}. The others apply only once the nodes are ready. */
  public static int getStartSeed(int seed) {
    return seed >>> START_SHIFT;
  }

  /** Returns a seed with the low bits of both arguments. */
  public static int combineSeeds(int startSeed, long runSeed) {
    return startSeed << START_SHIFT | (int) (runSeed & ((1 << START_SHIFT) - 1));
  }

  /** Returns whether no native instance can execute one of {@code steps}. */
  public static boolean needsSandbox(List<Step> steps) {
    return steps.stream().map(Step::action).anyMatch(SandboxSteps::needsSandbox);
  }

  public static boolean needsSandbox(Action action) {
    return action instanceof Action.ShiftClock
        || action instanceof Action.Preempt
        || action instanceof Action.DiskError
        || (action instanceof Action.Kill kill
            && (kill.afterOutputCount() > 0 || !kill.loss().equals(DiskLoss.ALL)))
        || (action instanceof Action.Stall stall && stall.holdsOneMessage());
  }

  /** Returns whether {@code steps} ran in a sandbox, and sleep too long for a real clock. */
  public static boolean needsVirtualTime(List<Step> steps) {
    return findSeed(steps).isPresent()
        && steps.stream()
                .mapToLong(step -> step.action() instanceof Action.Sleep sleep ? sleep.millis() : 0)
                .sum()
            > MAX_REAL_SLEEP_MILLIS;
  }

  public static OptionalInt findSeed(List<Step> steps) {
    return findSeedAction(steps).stream().mapToInt(Action.Seed::seed).findFirst();
  }

  public static Optional<Action.Seed> findSeedAction(List<Step> steps) {
    for (Step step : steps) {
      if (step.action() instanceof Action.Seed seed) {
        return Optional.of(seed);
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code steps} run on a cluster that has committed no probe at its start. */
  public static boolean skipsProbes(List<Step> steps) {
    return findSeedAction(steps).filter(Action.Seed::skipsProbes).isPresent();
  }

  /** Returns whether the seed step of {@code steps} has {@link Action.Seed#awaitsIdle}. */
  public static boolean awaitsIdle(List<Step> steps) {
    return findSeedAction(steps).filter(Action.Seed::awaitsIdle).isPresent();
  }

  /** Returns {@code steps} with {@code seed} in their seed step. */
  public static List<Step> replaceSeed(List<Step> steps, Action.Seed seed) {
    return steps.stream()
        .map(step -> step.action() instanceof Action.Seed ? new Step(0, seed, Reply.OK, 0) : step)
        .toList();
  }
}
