package isofarm.search.preempt;

import isofarm.sandbox.preempt.Hit;
import isofarm.search.swarm.SeededRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Chooses the hits at which threads are suspended, without a profiling pass. The probability falls
 * with the preemptions that a location has had, so a rare location gets about as many as a frequent
 * one. A step has one preemption, so most steps must have none for their later code to be reached.
 */
final class LocationSelector {
  /** The kinds of step, each of which reaches its own locations. */
  enum StepKind {
    STATEMENT(0.3),
    RESUMPTION(0.35),

    /** A commit of a filler, which can start background work. */
    FILLER(0.3),
    SLEEP(0.45),

    /** A sleep whose first seconds are skipped, so that only rare timers have first hits. */
    LONG_SLEEP(0.5);

    /** The share of the armed steps that should suspend a thread. */
    final double targetRate;

    StepKind(double targetRate) {
      this.targetRate = targetRate;
    }
  }

  /** The later hits of one location in a step, as in a loop, share their count. */
  private static final int HIT_CLASS_COUNT = 3;

  /** The preemptions with which a location that earlier runs have tried most starts. */
  private static final int TRIED_COUNT = 6;

  private static final int SKIPPED_MILLIS = 3_000;
  private static final double SCALE_STEP = 0.15;
  private static final double MIN_SCALE = 0.01;
  private static final double MAX_SCALE = 1e6;

  /** The locations of one critical section differ only for code that ignores its lock. */
  private static final double LOCKED_COST = 3;

  /** Background work is rare, so each of its locations gets more preemptions when it runs. */
  private static final double BACKGROUND_COST = 0.3;

  private final SeededRandom random;
  private final LongSupplier clock;
  private final Predicate<String> isTried;
  private final Map<String, int[]> countsByLocation = new HashMap<>();
  private final Map<Integer, Long> firstThreadsByNode = new HashMap<>();
  private final double[] scalesByKind = new double[StepKind.values().length];
  private boolean hasSeenSecondThread;
  private long stepSeed;
  private long stepStartMillis;
  private StepKind stepKind = StepKind.STATEMENT;
  private int stepHitCount;

  /**
   * {@code clock} reads the target time in milliseconds, and {@code isTried} names the locations
   * that earlier runs have tried most.
   */
  LocationSelector(SeededRandom random, LongSupplier clock, Predicate<String> isTried) {
    this.isTried = isTried;
    this.clock = clock;
    this.random = random;
    Arrays.fill(scalesByKind, 1);
  }

  void startStep(StepKind kind) {
    stepSeed = random.drawSeed();
    stepKind = kind;
    stepStartMillis = clock.getAsLong();
    stepHitCount = 0;
  }

  /**
   * The draw depends only on the step, the location and the hit count. So a node's hit is selected
   * only if it is the first with these values, which is the one that a replay selects.
   */
  boolean selectHit(Hit hit) {
    stepHitCount++;
    if (!hasSeenSecondThread) {
      hasSeenSecondThread =
          firstThreadsByNode.computeIfAbsent(hit.node(), unused -> hit.threadId())
              != hit.threadId();
    }
    if (stepKind == StepKind.LONG_SLEEP
        && (hit.hitCount() > 1 || clock.getAsLong() - stepStartMillis < SKIPPED_MILLIS)) {
      return false;
    }
    int[] counts = countsByLocation.get(hit.location());
    double attempt =
        1
            + (counts == null ? 0 : counts[findHitClass(hit)])
            + (isTried.test(hit.location()) ? TRIED_COUNT : 0);
    double weight =
        attempt
            * (hit.lockCount() > 0 ? LOCKED_COST : 1)
            * (hit.isClientThread() ? 1 : BACKGROUND_COST);
    double probability =
        Math.max(
            Math.min(scalesByKind[stepKind.ordinal()] / (weight * weight), 1 / Math.sqrt(attempt)),
            (hit.lockCount() > 0 ? 1 / LOCKED_COST : 1) / (attempt * attempt * attempt));
    long key = ((long) hit.location().hashCode() << Integer.SIZE) + hit.hitCount();
    // The sum over the hits of a loop or of a periodic timer converges, so later code is reached.
    return new SeededRandom(stepSeed ^ key).drawFraction() * hit.hitCount() * hit.hitCount()
        < probability;
  }

  private static int findHitClass(Hit hit) {
    return Math.min(hit.hitCount(), HIT_CLASS_COUNT) - 1;
  }

  Map<String, Integer> countPreemptions() {
    return countsByLocation.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, each -> Arrays.stream(each.getValue()).sum()));
  }

  int getStepHitCount() {
    return stepHitCount;
  }

  boolean hasSeenSecondThread() {
    return hasSeenSecondThread;
  }

  void recordMiss() {
    multiplyScale(1 + SCALE_STEP * stepKind.targetRate);
  }

  /** Returns the number of earlier preemptions at the location of {@code hit}. */
  int recordPreemption(Hit hit) {
    multiplyScale(1 - SCALE_STEP * (1 - stepKind.targetRate));
    return countsByLocation
        .computeIfAbsent(hit.location(), unused -> new int[HIT_CLASS_COUNT])[findHitClass(hit)]++;
  }

  private void multiplyScale(double factor) {
    scalesByKind[stepKind.ordinal()] =
        Math.min(MAX_SCALE, Math.max(MIN_SCALE, scalesByKind[stepKind.ordinal()] * factor));
  }
}
