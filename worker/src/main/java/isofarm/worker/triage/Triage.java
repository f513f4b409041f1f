package isofarm.worker.triage;

import static java.util.Objects.requireNonNull;

import isofarm.history.finding.Cause;
import isofarm.search.Sighting;
import isofarm.worker.outbox.RunPrefix;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's unexamined sightings of one build, and the division of its time between fuzzing and
 * the stages of triage. It performs no I/O. Thread-safe.
 */
public final class Triage {
  /** Leaves fuzzing a fifth of the time, for bugs that are rare among the statements. */
  private static final int MAX_TRIAGE_TO_FUZZING_RATIO = 4;

  /**
   * Triage counts as unproductive once its time is this multiple of that at its last new cause. It
   * then gets only as much time as fuzzing, which brings the sightings of a rare bug sooner.
   */
  private static final int UNPRODUCTIVE_TIME_FACTOR = 8;

  /** The sightings after which half of the runs end. Their triage takes a few seconds. */
  private static final int SIGHTINGS_PER_RUN = 256;

  private static final int MAX_SIGHTINGS_PER_STAGE = 4096;

  /** A queued sighting keeps its run in memory. This many steps take about 100 MB. */
  private static final long MAX_RETAINED_STEP_COUNT = 1_000_000;

  private static final Comparator<QueuedSighting> BEST_FIRST =
      Comparator.comparing((QueuedSighting each) -> each.stage == Stage.EXPLAINED)
          .thenComparingDouble(each -> -each.priority)
          .thenComparingLong(each -> each.sequenceNumber);

  private final Map<Stage, NavigableSet<QueuedSighting>> queues = new EnumMap<>(Stage.class);
  final Semaphore slotPermits;
  private final KnownCauses allCauses = new KnownCauses();

  /** No cause that the baseline has can explain a slice that passes on the baseline. */
  private final KnownCauses introducedCauses = new KnownCauses();

  /** A slice takes 5 ms in the median, but one with sleeps takes seconds. So do the controls. */
  private final TimeBudget slicingBudget = new TimeBudget(Duration.ofMillis(125), 400);

  private final TimeBudget controlBudget = new TimeBudget(Duration.ofMillis(125), 400);

  /** A typical reduction takes 0.1 s, for 100 replays of 30 statements. */
  private final TimeBudget reductionBudget = new TimeBudget(Duration.ofSeconds(1), 3000);

  private long sightingCount;
  private long fuzzingNanos;
  private long screeningNanos;
  private long reductionNanos;
  private long retryNanos;

  /** The time that the runs so far have granted to triage. */
  private long grantedNanos;

  /**
   * The time that triage had spent when it last found a new cause, and at least a start-up period.
   */
  private long lastNewCauseNanos = Duration.ofSeconds(10).toNanos();

  private long statementCount;
  private boolean hasIntroducedCause;

  /** Creates a queue whose sightings at most {@code slotLimit} slots examine at once. */
  public Triage(int slotLimit) {
    slotPermits = new Semaphore(slotLimit);
    for (Stage stage : Stage.values()) {
      queues.put(stage, new TreeSet<>(BEST_FIRST));
    }
  }

  /**
   * Returns the number of sightings after which the run of {@code seed} ends, since more would not
   * be examined. Twice the limit has half the probability, so that runs of every length get the
   * same time, as in Luby, Sinclair and Zuckerman, "Optimal speedup of Las Vegas algorithms"
   * (1993). Bugs that need accumulated state are thus still reached in a flood.
   */
  public static long chooseSightingLimit(long seed) {
    return (long) SIGHTINGS_PER_RUN
        << Integer.numberOfTrailingZeros(new SplittableRandom(seed).nextInt());
  }

  public synchronized void addSightings(RunPrefix run, List<Sighting> sightings) {
    sightings.forEach(each -> queueSighting(new QueuedSighting(run, each, sightingCount++)));
  }

  /** Records a run that has ended. */
  public synchronized void addRun(long nanos, long runStatementCount) {
    fuzzingNanos += nanos;
    boolean isProductive = getTriageNanos() < UNPRODUCTIVE_TIME_FACTOR * lastNewCauseNanos;
    grantedNanos += isProductive ? MAX_TRIAGE_TO_FUZZING_RATIO * nanos : nanos;
    statementCount += runStatementCount;
    evictRuns();
  }

  public synchronized boolean hasWork() {
    return chooseStage() != null;
  }

  /** Returns the stage whose turn it is, or null if it is that of fuzzing. */
  synchronized @Nullable Stage chooseStage() {
    if (getTriageNanos() >= grantedNanos) {
      return null;
    }
    Stage leastServed =
        Stream.of(Stage.CONTROL, Stage.SLICING, Stage.UNEXPLAINED, Stage.RETRY)
            .filter(this::hasSightings)
            .min(Comparator.comparingLong(this::weighSpentTime))
            .orElse(null);
    if (leastServed != null) {
      return leastServed;
    }
    return hasSightings(Stage.EXPLAINED) && getTriageNanos() < fuzzingNanos
        ? Stage.EXPLAINED
        : null;
  }

  /**
   * Divides the time 2:2:1 between screening, first reductions and retries, while all have work.
   */
  private long weighSpentTime(Stage stage) {
    return switch (stage) {
      case SLICING, CONTROL -> screeningNanos;
      case UNEXPLAINED, EXPLAINED -> reductionNanos;
      case RETRY -> 2 * retryNanos;
    };
  }

  /** Returns the time for the next stage of {@code queued}. */
  synchronized long computeBudgetNanos(QueuedSighting queued) {
    return getBudget(queued.stage).computeNanos(fuzzingNanos / Math.max(1, statementCount))
        << queued.attemptCount;
  }

  synchronized void recordAttempt(QueuedSighting queued, boolean exceedsBudget) {
    if (queued.attemptCount == 0) {
      getBudget(queued.stage).recordAttempt(exceedsBudget);
    }
  }

  private TimeBudget getBudget(Stage stage) {
    return switch (stage) {
      case SLICING -> slicingBudget;
      case CONTROL -> controlBudget;
      case UNEXPLAINED, RETRY, EXPLAINED -> reductionBudget;
    };
  }

  /**
   * Removes the best sighting of {@code stage} that {@code isPreferred}, or else the best of all.
   */
  synchronized @Nullable QueuedSighting takeSighting(
      Stage stage, Predicate<QueuedSighting> isPreferred) {
    NavigableSet<QueuedSighting> queue = getQueue(stage);
    QueuedSighting preferred = queue.stream().filter(isPreferred).findFirst().orElse(null);
    return preferred != null && queue.remove(preferred) ? preferred : queue.pollFirst();
  }

  /** Adds {@code queued} to the queue of its stage. A full queue drops its last sighting. */
  synchronized void queueSighting(QueuedSighting queued) {
    queued.priority =
        Math.scalb(
            getCauses(queued).scoreFingerprint(queued.sighting.fingerprint()),
            -queued.attemptCount);
    NavigableSet<QueuedSighting> queue = getQueue(queued.stage);
    queue.add(queued);
    if (queue.size() > MAX_SIGHTINGS_PER_STAGE) {
      queue.pollLast();
    }
  }

  synchronized void addTime(Stage stage, long nanos) {
    switch (stage) {
      case SLICING, CONTROL -> screeningNanos += nanos;
      case UNEXPLAINED, EXPLAINED -> reductionNanos += nanos;
      case RETRY -> retryNanos += nanos;
    }
  }

  /** Returns the trigger conditions of the causes that could explain {@code queued}, best first. */
  synchronized List<Set<String>> listKnownConditions(QueuedSighting queued) {
    return getCauses(queued).listConditions(queued.sighting.fingerprint());
  }

  synchronized boolean hasIntroducedCause() {
    return hasIntroducedCause;
  }

  synchronized void recordCause(QueuedSighting queued, Cause cause) {
    hasIntroducedCause |= cause.isIntroduced();
    if (!allCauses.hasCause(cause.key())) {
      lastNewCauseNanos = Math.max(lastNewCauseNanos, getTriageNanos());
    }
    getCauses(queued).addConditions(cause.key(), cause.conditions());
    addSample(queued, cause.key());
  }

  /**
   * Lowers the priority of sightings like one without a result, which would otherwise stay novel.
   */
  synchronized void recordUndecided(QueuedSighting queued) {
    addSample(queued, "undecided");
  }

  private void addSample(QueuedSighting queued, String causeKey) {
    boolean hasChanged = allCauses.addSample(causeKey, queued.sighting.fingerprint());
    if (queued.isIntroduced) {
      hasChanged |= introducedCauses.addSample(causeKey, queued.sighting.fingerprint());
    }
    if (hasChanged) {
      List<QueuedSighting> sightings = listSightings();
      queues.values().forEach(Set::clear);
      sightings.forEach(this::queueSighting);
    }
  }

  /** Keeps the runs with the best sightings, up to the memory limit, and always the best run. */
  private void evictRuns() {
    Map<Long, Integer> stepCountsBySeed = new LinkedHashMap<>();
    listSightings().stream()
        .sorted(BEST_FIRST)
        .forEachOrdered(
            each ->
                stepCountsBySeed.merge(
                    each.run.origin().seed(), each.run.steps().size(), Math::max));
    Set<Long> evictedSeeds = new HashSet<>();
    long stepCount = 0;
    for (Map.Entry<Long, Integer> run : stepCountsBySeed.entrySet()) {
      if (stepCount > 0 && stepCount + run.getValue() > MAX_RETAINED_STEP_COUNT) {
        evictedSeeds.add(run.getKey());
      } else {
        stepCount += run.getValue();
      }
    }
    queues
        .values()
        .forEach(queue -> queue.removeIf(each -> evictedSeeds.contains(each.run.origin().seed())));
  }

  private List<QueuedSighting> listSightings() {
    return queues.values().stream().flatMap(Set::stream).toList();
  }

  private long getTriageNanos() {
    return screeningNanos + reductionNanos + retryNanos;
  }

  private KnownCauses getCauses(QueuedSighting queued) {
    return queued.isIntroduced ? introducedCauses : allCauses;
  }

  private boolean hasSightings(Stage stage) {
    return !getQueue(stage).isEmpty();
  }

  private NavigableSet<QueuedSighting> getQueue(Stage stage) {
    return requireNonNull(queues.get(stage));
  }
}
