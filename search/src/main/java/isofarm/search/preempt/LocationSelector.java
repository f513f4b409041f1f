package isofarm.search.preempt;

import isofarm.history.step.Action;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.search.swarm.SeededRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Chooses the hits at which threads are suspended, without a profiling pass. Each point has a
 * weight that falls with its preemptions. Its probability is its share of the total weight of the
 * latest <em>attempt</em> that passed it without a preemption. An attempt is a series of steps,
 * such as a transaction. So its late points get as many preemptions as its early ones, and a rare
 * point gets about as many as a frequent one.
 */
final class LocationSelector {
  /** The kinds of step, each of which reaches its own locations. */
  enum StepKind {
    STATEMENT,
    RESUMPTION,
    /** A commit of a filler, which can start background work. */
    FILLER,
    SLEEP,
    /** A sleep whose first seconds are skipped, so that only rare timers have first hits. */
    LONG_SLEEP;

    /** Returns the kind of a sleep or a resumption. */
    static StepKind forAction(Action action) {
      if (action instanceof Action.Sleep sleep) {
        return SleepBudget.isLong(sleep.millis()) ? LONG_SLEEP : SLEEP;
      }
      return RESUMPTION;
    }
  }

  /** The later hits of one location in a step, as in a loop, are one point. */
  private static final int HIT_CLASS_COUNT = 3;

  /** The preemptions with which a location that earlier runs have tried most starts. */
  private static final int TRIED_COUNT = 6;

  /** The same for the shim library and the JDBC adapter, which are not under test. */
  private static final int ADAPTER_COUNT = 50;

  private static final Pattern ADAPTER_LOCATION =
      Pattern.compile("java:isofarm[./](shim|jdbc)[./]");

  /** The runs that use plain accesses too, which cost up to ten times as many stops. */
  private static final int PLAIN_ACCESS_PERCENT = 30;

  private static final int SERIAL_TARGET_STEP_COUNT = 1_000;
  private static final int SKIPPED_MILLIS = 3_000;
  private static final double MAX_PROBABILITY = 0.7;

  /** The range of a run's probability for a new point. Some are reached once by each process. */
  private static final int MIN_FIRST_PERMILLE = 10;

  private static final int MAX_FIRST_PERMILLE = 60;

  /** The locations of one critical section differ only for code that ignores its lock. */
  private static final double LOCKED_COST = 4;

  /** A lock and the fields that it protects mostly lie within this many bytes. */
  private static final int BLOCK_SIZE = 128;

  private static final double RELATED_FACTOR = 12;
  private static final int RARE_POINT_DIVISOR = 50;
  private static final int RARE_BLOCK_DIVISOR = 3;
  private static final int MAX_BLOCK_COUNT = 50_000;

  /** Leaves most fillers to the background work that follows them. */
  private static final double FILLER_CLIENT_FACTOR = 0.2;

  /** An attempt with up to this many times the mean weight counts as so many attempts. */
  private static final double MAX_EXCESS = 4;

  /** An attempt that aborts or blocks passes few points, so a total falls only slowly. */
  private static final double TOTAL_DECAY = 0.93;

  /** The weight of the latest attempt in the mean of a kind's total weights. */
  private static final double MEAN_GAIN = 0.2;

  /** One location and one class of its hit counts. */
  private static final class Point {
    final int initialCount;
    int preemptionCount;
    boolean isNew = true;
    int statementCount;

    /** The kind of the latest step that reached it. */
    int attemptKind;

    /** By kind of step; 0 before the first attempt without a preemption. */
    final double[] totalWeights = new double[StepKind.values().length];

    Point(int initialCount) {
      this.initialCount = initialCount;
    }
  }

  private static final class LockState {
    int count;
    boolean hasIncreased;
  }

  private final SeededRandom random;
  private final LongSupplier clock;
  private final Predicate<String> isTried;
  private final double rate;
  private final double firstProbability;
  private final Map<String, List<Point>> pointsByLocation = new HashMap<>();
  private final Map<Integer, Long> firstThreadsByNode = new HashMap<>();
  private final double[] meanWeights = new double[StepKind.values().length];
  private final Map<Long, LockState> locksByThread = new HashMap<>();
  private final Set<Point> attemptPoints = new HashSet<>();
  private final Set<Long> attemptBlocks = new HashSet<>();
  private final Map<Long, Integer> attemptCountsByBlock = new HashMap<>();
  private int attemptCount;
  private Set<Long> relatedBlocks = Set.of();
  private final double[] attemptWeights = new double[StepKind.values().length];
  private boolean hasSeenSecondThread;
  private boolean hasFillerWokenThread;
  private boolean hasNativeHit;
  private long stepSeed;
  private long stepStartMillis;
  private StepKind stepKind = StepKind.STATEMENT;
  private int stepHitCount;
  private int statementCount;
  private int nativeAccessCount;

  LocationSelector(SeededRandom random, LongSupplier clock, Predicate<String> isTried) {
    this(random, clock, isTried, 0.4);
  }

  /**
   * @param clock reads the target time in milliseconds
   * @param isTried names the locations that earlier runs have tried most
   * @param rate the probability of a preemption in an attempt that has at least the mean weight
   */
  LocationSelector(
      SeededRandom random, LongSupplier clock, Predicate<String> isTried, double rate) {
    this.isTried = isTried;
    this.clock = clock;
    this.random = random;
    this.rate = rate;
    firstProbability = random.drawLogUniform(MIN_FIRST_PERMILLE, MAX_FIRST_PERMILLE) / 1e3;
  }

  /** Returns the kinds of site that one run uses. */
  static Set<SiteKind> drawSiteKinds(SeededRandom random) {
    return random.drawChance(PLAIN_ACCESS_PERCENT)
        ? EnumSet.allOf(SiteKind.class)
        : EnumSet.complementOf(EnumSet.of(SiteKind.SHARED_ACCESS));
  }

  void startStep(StepKind kind) {
    stepSeed = random.drawSeed();
    stepKind = kind;
    statementCount += kind == StepKind.STATEMENT ? 1 : 0;
    stepStartMillis = clock.getAsLong();
    stepHitCount = 0;
    locksByThread.clear();
  }

  /**
   * The draw depends only on the step, the location and the hit count. So a node's hit is selected
   * only if it is the first with these values, which is the one that a replay selects.
   */
  boolean selectHit(Hit hit) {
    stepHitCount++;
    nativeAccessCount += hit.kind() == SiteKind.SHARED_ACCESS && hit.address() != 0 ? 1 : 0;
    if (!hasSeenSecondThread) {
      hasSeenSecondThread =
          firstThreadsByNode.computeIfAbsent(hit.node(), unused -> hit.threadId())
              != hit.threadId();
    }
    boolean isInCriticalSection = recordLockCount(hit);
    if (stepKind == StepKind.LONG_SLEEP
        && (hit.hitCount() > 1 || clock.getAsLong() - stepStartMillis < SKIPPED_MILLIS)) {
      return false;
    }
    Point point = getPoint(hit);
    point.statementCount += stepKind == StepKind.STATEMENT ? 1 : 0;
    if (stepKind == StepKind.FILLER) {
      // A thread of a pool runs statements without reading from a client.
      if (point.statementCount
          > (hit.isClientThread() ? 0 : 1 + statementCount / RARE_POINT_DIVISOR)) {
        return false; // No transaction conflicts with a filler.
      }
      hasFillerWokenThread |= !hit.isClientThread();
    }
    double cost = (isInCriticalSection ? LOCKED_COST : 1) * getCost(hit);
    if (hit.address() != 0) {
      hasNativeHit = true;
      attemptBlocks.add(hit.address() / BLOCK_SIZE);
    }
    // The sum over the hits of a loop or of a periodic timer converges, so later code is reached.
    double share = 1 / (cost * hit.hitCount() * hit.hitCount());
    double charge = 1 + cost * (point.initialCount + point.preemptionCount);
    double weight =
        share
            / (charge * charge)
            * (relatedBlocks.contains(hit.address() / BLOCK_SIZE) ? RELATED_FACTOR : 1);
    int kind = stepKind.ordinal();
    attemptWeights[kind] += weight;
    attemptPoints.add(point);
    point.attemptKind = kind;
    double probability = computeProbability(point, weight);
    if (stepKind == StepKind.FILLER && hit.isClientThread()) {
      probability *= FILLER_CLIENT_FACTOR;
    }
    point.isNew = false;
    return drawFraction(stepSeed, hit) < probability;
  }

  /** Returns a value in [0, 1) that depends only on the seed, the location and the hit count. */
  static double drawFraction(long stepSeed, Hit hit) {
    long key = ((long) hit.location().hashCode() << Integer.SIZE) + hit.hitCount();
    return new SeededRandom(stepSeed ^ key).drawFraction();
  }

  /**
   * Returns whether the thread has taken a lock, and released none since. An outer lock does not
   * count, because it is often the session's own, or one that only some threads take.
   */
  private boolean recordLockCount(Hit hit) {
    LockState state = locksByThread.computeIfAbsent(hit.threadId(), unused -> new LockState());
    if (hit.lockCount() != state.count) {
      state.hasIncreased = hit.lockCount() > state.count;
      state.count = hit.lockCount();
    }
    return state.hasIncreased;
  }

  /**
   * A point after an atomic instruction, or at a plain access, differs from the next atomic
   * instruction only if a plain access races. Few runs have plain accesses, so they prefer those.
   */
  private static double getCost(Hit hit) {
    return switch (hit.kind()) {
      case ATOMIC, SYSTEM_CALL -> 1;
      case AFTER_ATOMIC -> 3;
      case SHARED_ACCESS -> hit.isUncontended() ? 30 : hit.isRacingAfterRead() ? 0.15 : 2;
    };
  }

  /**
   * Prefers the points that touch what the current attempt of {@code outer} has touched, and few of
   * its other attempts. Such memory belongs to a key, and not to the whole store.
   */
  void relateTo(LocationSelector outer) {
    relatedBlocks =
        outer.attemptBlocks.stream()
            .filter(
                block ->
                    RARE_BLOCK_DIVISOR * outer.attemptCountsByBlock.getOrDefault(block, 0)
                        <= outer.attemptCount)
            .collect(Collectors.toSet());
  }

  /** Prefers the points that touch memory near the operand of {@code outer}. */
  void relateTo(Hit outer) {
    relatedBlocks = Set.of(outer.address() / BLOCK_SIZE);
  }

  /** A job whose length is unknown runs to its end once, so that its late points are known too. */
  private double computeProbability(Point point, double weight) {
    double meanWeight = meanWeights[stepKind.ordinal()];
    double totalWeight = point.totalWeights[stepKind.ordinal()];
    if (totalWeight > 0 || (stepKind == StepKind.STATEMENT && meanWeight > 0)) {
      double excess = Math.max(1, Math.min(MAX_EXCESS, totalWeight / meanWeight));
      double missRate = StrictMath.pow(1 - rate, excess);
      double total = Math.max(totalWeight, meanWeight) / (1 - missRate);
      // The condition that no earlier point was selected leaves a smaller total.
      double passedWeight = attemptWeights[stepKind.ordinal()] - weight;
      return Math.min(MAX_PROBABILITY, weight / Math.max(total - passedWeight, missRate * total));
    }
    return point.isNew ? firstProbability * weight : 0;
  }

  private Point getPoint(Hit hit) {
    List<Point> points =
        pointsByLocation.computeIfAbsent(hit.location(), unused -> new ArrayList<>(1));
    int hitClass = Math.min(hit.hitCount(), HIT_CLASS_COUNT) - 1;
    while (points.size() <= hitClass) {
      points.add(
          new Point(
              ADAPTER_LOCATION.matcher(hit.location()).lookingAt()
                  ? ADAPTER_COUNT
                  : isTried.test(hit.location()) ? TRIED_COUNT : 0));
    }
    return points.get(hitClass);
  }

  /** Returns the preemptions of each location that has had any. */
  Map<String, Integer> countPreemptions() {
    Map<String, Integer> counts =
        pointsByLocation.entrySet().stream()
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey,
                    each -> each.getValue().stream().mapToInt(point -> point.preemptionCount).sum(),
                    Integer::sum,
                    HashMap::new));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  /** Returns whether a background thread has run during the commit of a filler. */
  boolean hasFillerWokenThread() {
    return hasFillerWokenThread;
  }

  /** False for a JVM without a native library, which has no accesses to draw. */
  boolean hasNativeHit() {
    return hasNativeHit;
  }

  /** Returns the hits so far at plain accesses of native code. */
  int getNativeAccessCount() {
    return nativeAccessCount;
  }

  int getStepHitCount() {
    return stepHitCount;
  }

  /** Returns whether the run has had many steps, and no node has run a second thread in them. */
  boolean isTargetSerial(int stepCount) {
    return stepCount >= SERIAL_TARGET_STEP_COUNT && !hasSeenSecondThread;
  }

  /** Ends an attempt that has suspended no thread. */
  void recordMiss() {
    attemptPoints.forEach(
        point ->
            point.totalWeights[point.attemptKind] =
                Math.max(
                    attemptWeights[point.attemptKind],
                    TOTAL_DECAY * point.totalWeights[point.attemptKind]));
    for (int kind = 0; kind < meanWeights.length; kind++) {
      if (attemptWeights[kind] > 0) {
        meanWeights[kind] +=
            (meanWeights[kind] == 0 ? 1 : MEAN_GAIN) * (attemptWeights[kind] - meanWeights[kind]);
      }
    }
    clearAttempt();
  }

  /** Ends an attempt, and returns the number of earlier preemptions at the point of {@code hit}. */
  int recordPreemption(Hit hit) {
    clearAttempt();
    return getPoint(hit).preemptionCount++;
  }

  private void clearAttempt() {
    attemptPoints.clear();
    if (attemptCountsByBlock.size() < MAX_BLOCK_COUNT) {
      attemptCount++;
      attemptBlocks.forEach(block -> attemptCountsByBlock.merge(block, 1, Integer::sum));
    }
    attemptBlocks.clear();
    Arrays.fill(attemptWeights, 0);
  }
}
