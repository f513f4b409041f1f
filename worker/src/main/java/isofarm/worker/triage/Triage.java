package isofarm.worker.triage;

import static java.util.Objects.requireNonNull;

import isofarm.history.finding.Cause;
import isofarm.history.finding.Fingerprint;
import isofarm.search.Sighting;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.worker.build.BuildMatch;
import isofarm.worker.outbox.RunPrefix;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's unexamined sightings of one build, and the division of its time between fuzzing and
 * the stages of triage. It performs no I/O. Thread-safe.
 */
public final class Triage {
  /** Leaves fuzzing a fifth of the time, for bugs that are rare among the statements. */
  private static final int MAX_TRIAGE_TO_FUZZING_RATIO = 4;

  /** A fault costs as much as hundreds of statements, so most bugs that need one are rare. */
  private static final double MAX_RATIO_WITH_FAULTS = 1.5;

  /**
   * Triage counts as unproductive once its time is this multiple of that at its last new cause. It
   * then gets only as much time as fuzzing, which brings the sightings of a rare bug sooner.
   */
  private static final int UNPRODUCTIVE_TIME_FACTOR = 8;

  /**
   * The time of fuzzing for each unit that the sightings of a waived build's bugs get. Their causes
   * are seldom new, and a rare regression needs the fuzzing.
   */
  private static final int FUZZING_TO_MATCHED_RATIO = 2;

  /** The sightings after which half of the runs end. Their triage takes a few seconds. */
  private static final int SIGHTINGS_PER_RUN = 256;

  private static final int MIN_BACKLOG_SIZE = 8;
  private static final int MIN_RUN_TO_START_RATIO = 3;

  /** The share of triage's time in which the search for a regression precedes all other stages. */
  private static final double COMPARISON_SHARE = 0.75;

  /** Once a slice has passed on the baseline, its reduction needs the time. */
  private static final double COMPARISON_SHARE_AFTER_REGRESSION = 0.25;

  /** The first comparisons include the start and the warm-up of the baseline. */
  private static final Duration INITIAL_COMPARISON_TIME = Duration.ofSeconds(10);

  /** Attempts below this fraction of their stage's budget rank as equally cheap. */
  private static final int CHEAP_BUDGET_DIVISOR = 8;

  /** A plain form can fail through the known bug although the slice shows another. */
  private static final double EXPLAINED_PRIORITY_FACTOR = 1 / 8.0;

  private static final int MAX_SIGHTINGS_PER_STAGE = 4096;

  /** A queued sighting keeps its run in memory. This many steps take about 100 MB. */
  private static final long MAX_RETAINED_STEP_COUNT = 1_000_000;

  private static final Comparator<QueuedSighting> BEST_FIRST =
      Comparator.comparing((QueuedSighting each) -> each.stage == Stage.EXPLAINED)
          .thenComparing(each -> !each.isUnmatched)
          .thenComparingDouble(each -> -each.priority)
          .thenComparingLong(each -> each.sequenceNumber);

  private final Map<Stage, NavigableSet<QueuedSighting>> queues = new EnumMap<>(Stage.class);
  private final Map<Long, List<QueuedSighting>> sightingsByRunningSeed = new HashMap<>();
  private final Deque<RunSightings> uncomparedRuns = new ArrayDeque<>();
  private final double maxRatio;
  final Semaphore slotPermits;
  final RunReplayLimit runReplayLimit = new RunReplayLimit();
  public final SharedReductions sharedReductions = new SharedReductions();
  private final Set<String> sightedValues = new HashSet<>();
  private final KnownCauses allCauses = new KnownCauses();

  /** No cause that a waived build has can explain a slice that passes on that build. */
  private final Map<BuildMatch, KnownCauses> introducedCauses = new HashMap<>();

  /** The matches for which fresh instances have confirmed an introduced cause. */
  private final Set<BuildMatch> confirmedMatches = new HashSet<>();

  /**
   * The sightings that have recurred on the baseline, by fingerprint key. The unmatched sightings
   * of an intermittent old bug resemble them, and those of an added bug do not.
   */
  private final KnownCauses recurringSamples = new KnownCauses();

  /** A slice takes 5 ms in the median, but one with sleeps takes seconds. So do the controls. */
  private final TimeBudget slicingBudget = new TimeBudget(Duration.ofMillis(125), 400);

  private final TimeBudget controlBudget = new TimeBudget(Duration.ofMillis(125), 400);

  /** A typical reduction takes 0.1 s, for 100 replays of 30 statements. */
  private final TimeBudget reductionBudget = new TimeBudget(Duration.ofSeconds(1), 3000);

  private final AttemptCosts costs = new AttemptCosts();

  private long sightingCount;
  private long fuzzingNanos;
  private long screeningNanos;
  private long reductionNanos;
  private long retryNanos;

  /** The part of {@link #screeningNanos} that went to whole runs and to unmatched sightings. */
  private long comparisonNanos;

  /** The time of all stages that went to sightings other than the unmatched ones. */
  private long matchedNanos;

  private boolean hasComparedRun;

  /** The time that the runs so far have granted to triage. */
  private long grantedNanos;

  /**
   * The time that triage had spent when it last found a new cause, and at least a start-up period.
   */
  private long lastNewCauseNanos = Duration.ofSeconds(10).toNanos();

  private @Nullable Long firstRunNanos;
  private long statementCount;
  private boolean hasRegression;

  /** Creates a queue whose sightings at most {@code slotLimit} slots examine at once. */
  public Triage(int slotLimit, boolean hasFaults) {
    maxRatio = hasFaults ? MAX_RATIO_WITH_FAULTS : MAX_TRIAGE_TO_FUZZING_RATIO;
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
    return SIGHTINGS_PER_RUN * drawLengthFactor(seed);
  }

  private static long drawLengthFactor(long seed) {
    return 1L << Integer.numberOfTrailingZeros(new SplittableRandom(seed).nextInt());
  }

  /**
   * Returns whether the sandboxed run of {@code seed}, which has faults and is {@code age} old,
   * should leave its slot to unexplained sightings. Each takes seconds to examine, so a few already
   * outlast the run, long before {@link #chooseSightingLimit}.
   */
  public synchronized boolean needsSlot(long seed, Duration age, Duration startTime) {
    int waitingCount =
        getQueue(Stage.SLICING).size()
            + getQueue(Stage.CONTROL).size()
            + getQueue(Stage.UNEXPLAINED).size();
    return waitingCount >= MIN_BACKLOG_SIZE
        && isProductive()
        && age.compareTo(startTime.multipliedBy(MIN_RUN_TO_START_RATIO * drawLengthFactor(seed)))
            >= 0;
  }

  private boolean isProductive() {
    return getTriageNanos() < UNPRODUCTIVE_TIME_FACTOR * lastNewCauseNanos;
  }

  public synchronized void addSightings(RunPrefix run, List<Sighting> sightings) {
    for (Sighting sighting : sightings) {
      QueuedSighting queued = new QueuedSighting(run, sighting, sightingCount++);
      sightingsByRunningSeed
          .computeIfAbsent(run.origin().seed(), unused -> new ArrayList<>())
          .add(queued);
      queueSighting(queued);
    }
  }

  /** Returns whether this is the first call with {@code value}, a setting's {@code NAME=VALUE}. */
  public synchronized boolean addSightedValue(String value) {
    return sightedValues.add(value);
  }

  /**
   * Queues the run of {@code seed}, which has ended, for its comparison with the baseline.
   *
   * @param hasOneHistory false for a race run, whose sightings are in separate blocks
   */
  public synchronized void closeRun(long seed, boolean hasOneHistory) {
    List<QueuedSighting> sightings = sightingsByRunningSeed.remove(seed);
    if (sightings != null) {
      queueRun(new RunSightings(sightings, hasOneHistory));
    }
  }

  /** Returns the time from the first call to this one. */
  public synchronized Duration measureAge(long nowNanos) {
    firstRunNanos = firstRunNanos == null ? nowNanos : firstRunNanos;
    return Duration.ofNanos(nowNanos - firstRunNanos);
  }

  /** A full queue drops its oldest run. */
  synchronized void queueRun(RunSightings run) {
    while (uncomparedRuns.stream().mapToLong(RunSightings::countRetainedSteps).sum()
        > MAX_RETAINED_STEP_COUNT) {
      uncomparedRuns.remove();
    }
    uncomparedRuns.add(run);
  }

  synchronized @Nullable RunSightings takeRun() {
    return uncomparedRuns.poll();
  }

  /** Preemptions can leave triage far less time than the runs have granted. */
  synchronized boolean hasComparisonTime() {
    double share = hasRegression ? COMPARISON_SHARE_AFTER_REGRESSION : COMPARISON_SHARE;
    return comparisonNanos - INITIAL_COMPARISON_TIME.toNanos()
        < (long) (share * (double) Math.min(grantedNanos, getTriageNanos()));
  }

  /**
   * Moves the remaining sightings of {@code run} to the front of their queues, also dropped ones.
   */
  synchronized void prioritizeUnmatched(RunSightings run) {
    hasComparedRun = true;
    for (QueuedSighting queued : run.unmatched()) {
      boolean isWaiting = queued.isDropped || getQueue(queued.stage).remove(queued);
      queued.isUnmatched = true;
      if (isWaiting) {
        queueSighting(queued);
      }
    }
  }

  /** Returns the stage of the next unmatched sighting to screen, or null if there is none. */
  synchronized @Nullable Stage chooseComparisonStage() {
    return Stream.of(Stage.CONTROL, Stage.SLICING)
        .filter(stage -> hasSightings(stage) && getQueue(stage).first().isUnmatched)
        .findFirst()
        .orElse(null);
  }

  synchronized void addComparisonTime(long nanos) {
    comparisonNanos += nanos;
  }

  /** Records a run that has ended. */
  public synchronized void addRun(long nanos, long runStatementCount) {
    fuzzingNanos += nanos;
    grantedNanos += isProductive() ? (long) (maxRatio * (double) nanos) : nanos;
    statementCount += runStatementCount;
    evictRuns();
  }

  public synchronized boolean hasWork() {
    return (!uncomparedRuns.isEmpty() && hasComparisonTime()) || chooseStage() != null;
  }

  /** Returns the stage whose turn it is, or null if it is that of fuzzing. */
  synchronized @Nullable Stage chooseStage() {
    Stage comparisonStage = hasRegression ? null : chooseComparisonStage();
    // A batch of slices can exhaust the time, and shows nothing until it has been compared.
    if (comparisonStage == Stage.CONTROL
        || (comparisonStage != null && (hasComparisonTime() || isNextCheap(comparisonStage)))) {
      return comparisonStage;
    } else if (getTriageNanos() >= grantedNanos) {
      return null;
    }
    Stage leastServed =
        Stream.of(Stage.CONTROL, Stage.SLICING, chooseReductionStage(), Stage.RETRY)
            .filter(this::hasEligibleSighting)
            .min(Comparator.comparingLong(this::weighSpentTime))
            .orElse(null);
    if (leastServed != null) {
      return leastServed;
    }
    return hasEligibleSighting(Stage.EXPLAINED) && getTriageNanos() < fuzzingNanos
        ? Stage.EXPLAINED
        : null;
  }

  private boolean hasEligibleSighting(Stage stage) {
    return hasSightings(stage)
        && (!hasComparedRun
            || getQueue(stage).first().isUnmatched
            || FUZZING_TO_MATCHED_RATIO * matchedNanos < fuzzingNanos);
  }

  /** A cheap reduction of an explained sighting competes with those of the unexplained ones. */
  private Stage chooseReductionStage() {
    if (!hasSightings(Stage.EXPLAINED) || !isProductive() || !isNextCheap(Stage.EXPLAINED)) {
      return Stage.UNEXPLAINED;
    }
    QueuedSighting explained = getQueue(Stage.EXPLAINED).first();
    QueuedSighting unexplained =
        hasSightings(Stage.UNEXPLAINED) ? getQueue(Stage.UNEXPLAINED).first() : null;
    return unexplained == null
            || (!unexplained.isUnmatched
                && EXPLAINED_PRIORITY_FACTOR * explained.priority > unexplained.priority)
        ? Stage.EXPLAINED
        : Stage.UNEXPLAINED;
  }

  /** Returns whether the first sighting of {@code stage} is expected to keep its minimum budget. */
  private boolean isNextCheap(Stage stage) {
    QueuedSighting next = getQueue(stage).first();
    return isCheap(next, next.hasSlice);
  }

  private boolean isCheap(QueuedSighting queued, boolean hasSlice) {
    return computeCostFactor(queued, hasSlice) < CHEAP_BUDGET_DIVISOR;
  }

  /** Returns a power of two, so that a small change of an estimate needs no new ranking. */
  private long computeCostFactor(QueuedSighting queued, boolean hasSlice) {
    long cheapNanos =
        getBudget(queued.stage).computeMinimumNanos(getNanosPerStatement()) / CHEAP_BUDGET_DIVISOR;
    return Long.highestOneBit(Math.max(1, costs.estimateNanos(queued, hasSlice) / cheapNanos));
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
    return getBudget(queued.stage).computeNanos(getNanosPerStatement()) << queued.attemptCount;
  }

  synchronized long getNanosPerStatement() {
    return fuzzingNanos / Math.max(1, statementCount);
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
    hasRegression |= queued.match.isRegression();
    queued.isDropped = false;
    queued.isUnmatched &= queued.match.isRegression() || !queued.isCompared;
    Fingerprint fingerprint = queued.sighting.fingerprint();
    double score = getCauses(queued).scoreFingerprint(fingerprint);
    if (queued.isUnmatched && !queued.match.isRegression()) {
      score = Math.min(score, recurringSamples.scoreFingerprint(fingerprint));
    }
    queued.priority =
        Math.scalb(score, -queued.attemptCount)
            / (double) computeCostFactor(queued, queued.hasSlice);
    NavigableSet<QueuedSighting> queue = getQueue(queued.stage);
    queue.add(queued);
    if (queue.size() > MAX_SIGHTINGS_PER_STAGE) {
      requireNonNull(queue.pollLast()).isDropped = true;
    }
  }

  /**
   * Records the time of an attempt at the stage of {@code queued}, which is in no queue.
   *
   * @param hadSlice the value of {@link QueuedSighting#hasSlice} at the start of the attempt
   */
  synchronized void addAttemptTime(QueuedSighting queued, boolean hadSlice, long nanos) {
    boolean isComparison = queued.stage.isScreening() && queued.isUnmatched;
    // Beyond their share, comparisons take the time of fuzzing, and not that of the other stages.
    if (!isComparison || hasRegression || hasComparisonTime() || !isCheap(queued, hadSlice)) {
      addTime(queued.stage, nanos);
      addComparisonTime(isComparison ? nanos : 0);
    }
    matchedNanos += queued.isUnmatched ? 0 : nanos;
    long oldFactor = computeCostFactor(queued, hadSlice);
    costs.addAttempt(queued, hadSlice, nanos);
    if (computeCostFactor(queued, hadSlice) != oldFactor) {
      rankSightings();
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
  synchronized List<Set<String>> listKnownConditions(
      QueuedSighting queued, List<String> settingValues) {
    return getCauses(queued).listConditions(queued.sighting.fingerprint(), settingValues);
  }

  /** Returns those of {@code values} under which no earlier reduction has shown {@code cause}. */
  synchronized List<String> recordSettingValues(
      QueuedSighting queued, Cause cause, List<String> values) {
    return getCauses(queued).addSettingValues(cause.key(), values);
  }

  synchronized boolean hasRegression() {
    return hasRegression;
  }

  synchronized boolean hasIntroducedCause(BuildMatch match) {
    return confirmedMatches.contains(match);
  }

  synchronized void recordCause(QueuedSighting queued, Cause cause) {
    if (cause.isIntroduced()) {
      confirmedMatches.add(queued.match);
    }
    if (!allCauses.hasCause(cause.key())) {
      lastNewCauseNanos = Math.max(lastNewCauseNanos, getTriageNanos());
    }
    getCauses(queued).addConditions(cause.key(), CauseClassifier.listControlConditions(cause));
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
    if (queued.match.isIntroduced()) {
      hasChanged |= getCauses(queued).addSample(causeKey, queued.sighting.fingerprint());
    }
    if (hasChanged) {
      rankSightings();
    }
  }

  /** Lowers the priority of the unmatched sightings that resemble {@code recurring}. */
  synchronized void recordRecurring(List<QueuedSighting> recurring) {
    boolean hasChanged = false;
    for (QueuedSighting queued : recurring) {
      Fingerprint fingerprint = queued.sighting.fingerprint();
      hasChanged |= recurringSamples.addSample(fingerprint.key(), fingerprint);
    }
    if (hasChanged) {
      rankSightings();
    }
  }

  private void rankSightings() {
    List<QueuedSighting> sightings = listSightings();
    queues.values().forEach(Set::clear);
    sightings.forEach(this::queueSighting);
  }

  /** Keeps the runs with the best sightings, up to the memory limit, and always the best run. */
  private void evictRuns() {
    Map<Long, List<QueuedSighting>> sightingsBySeed =
        listSightings().stream()
            .sorted(BEST_FIRST)
            .collect(
                Collectors.groupingBy(
                    each -> each.run.origin().seed(), LinkedHashMap::new, Collectors.toList()));
    Set<Long> evictedSeeds = new HashSet<>();
    long stepCount = 0;
    for (Map.Entry<Long, List<QueuedSighting>> run : sightingsBySeed.entrySet()) {
      long weight = RunWeight.weighRun(run.getValue());
      if (stepCount > 0 && stepCount + weight > MAX_RETAINED_STEP_COUNT) {
        evictedSeeds.add(run.getKey());
      } else {
        stepCount += weight;
      }
    }
    listSightings()
        .forEach(each -> each.isDropped = evictedSeeds.contains(each.run.origin().seed()));
    queues.values().forEach(queue -> queue.removeIf(each -> each.isDropped));
  }

  private List<QueuedSighting> listSightings() {
    return queues.values().stream().flatMap(Set::stream).toList();
  }

  private long getTriageNanos() {
    return screeningNanos + reductionNanos + retryNanos;
  }

  private KnownCauses getCauses(QueuedSighting queued) {
    return queued.match.isIntroduced()
        ? introducedCauses.computeIfAbsent(queued.match, unused -> new KnownCauses())
        : allCauses;
  }

  private boolean hasSightings(Stage stage) {
    return !getQueue(stage).isEmpty();
  }

  private NavigableSet<QueuedSighting> getQueue(Stage stage) {
    return requireNonNull(queues.get(stage));
  }
}
