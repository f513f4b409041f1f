package isofarm.shrinker.trial;

import isofarm.execution.replay.Replay;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.statistics.SequentialTest.Decision;
import isofarm.shrinker.trial.Neighborhood.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replays of one schedule, as observations of a {@link SequentialTest}.
 *
 * <p>A miss is <em>disturbed</em> if a statement failed that had succeeded in the schedule's
 * recording. That can be a consequence of an edit, or chance. Chance spreads over all statements,
 * so disturbed misses count only if the same statements failed at least twice, and in more than a
 * third of them.
 */
public final class Trial {
  /**
   * A target that crashes at random does so on every schedule. An incidental failure is therefore a
   * hit only when it occurs this many times in a row.
   */
  private static final int INCIDENTAL_STREAK_LENGTH = 3;

  private final Schedule schedule;
  private final Oracle oracle;
  private final SequentialTest test;
  private final int uncountedRunLimit;
  private final Map<Map<Integer, String>, Integer> disturbanceCounts = new HashMap<>();
  private @Nullable Set<Map<Integer, String>> usualErrors;
  private HarmlessErrors harmlessErrors = new HarmlessErrors();
  private @Nullable Recording bestHit;
  private Scope scope = Scope.ALL;
  private int disturbedRunsPerMiss = Integer.MAX_VALUE;
  private boolean variesStarts;
  private boolean isStoredStartDisturbed;
  private int requestCount;
  private int runCount;
  private int hitCount;

  /** The value of {@code runCount} after a hit that must be repeated. */
  private int suspectRunCount = -1;

  private int undisturbedMissCount;
  private int exactDisturbedCount;
  private int missCount;
  private int incidentalStreakLength;

  /** The trial ends undecided once more than {@code uncountedRunLimit} replays gave no evidence. */
  public Trial(Schedule schedule, Oracle oracle, SequentialTest test, int uncountedRunLimit) {
    this.schedule = schedule;
    this.oracle = oracle;
    this.test = test;
    this.uncountedRunLimit = uncountedRunLimit;
  }

  /** Returns a trial whose caller adds the replays, and judges by {@link #getCounts} alone. */
  public static Trial forCounting(Schedule schedule, Oracle oracle) {
    return new Trial(schedule, oracle, SequentialTest.forAbsence(0.5, 0.5), 0);
  }

  /**
   * Lets this trial use the replays in the build's cache, and shares {@code errors} with the trials
   * of related schedules: a disturbance that repeated in one counts at once in all. This suits a
   * search, but not a claim.
   */
  public Trial shareEvidence(Set<Map<Integer, String>> errors) {
    usualErrors = errors;
    return this;
  }

  /** Counts a miss as undisturbed if all of its new errors are in {@code errors}. */
  public Trial ignoreErrors(HarmlessErrors errors) {
    harmlessErrors = errors;
    return this;
  }

  /** Never replays the stored execution, whose result is known or is no evidence. */
  public Trial skipStoredExecution() {
    scope = Scope.OTHERS;
    return this;
  }

  /**
   * Counts one miss for each {@code runCount} disturbed misses of a deterministic sandbox, even if
   * their errors all differ.
   */
  public Trial countDisturbedMisses(int runCount) {
    disturbedRunsPerMiss = runCount;
    return this;
  }

  /**
   * Replays on other starts of the sandbox once a miss is disturbed. A target that seeds its random
   * numbers at its start repeats a chance abort under all seeds of that start, so these give only
   * one observation.
   */
  public Trial varyStartsIfDisturbed() {
    variesStarts = true;
    return this;
  }

  Scope getScope() {
    return scope;
  }

  boolean usesCache() {
    return usualErrors != null && schedule.isShort();
  }

  /** Returns how many replays this trial had requested before. */
  int countRequest() {
    return requestCount++;
  }

  public Oracle getOracle() {
    return oracle;
  }

  /** Counts {@code replay}, and returns its recording if it is a hit. */
  public Optional<Recording> addReplay(Replay replay) {
    runCount++;
    Optional<Recording> match = oracle.matchReplay(schedule, replay);
    boolean isIncidental = match.filter(each -> oracle.isIncidental(each.failure())).isPresent();
    incidentalStreakLength = isIncidental ? incidentalStreakLength + 1 : 0;
    if (isIncidental && incidentalStreakLength < INCIDENTAL_STREAK_LENGTH) {
      return Optional.empty();
    }
    if (match.isPresent()) {
      long irregularCount = countIrregularSteps(match.get().schedule());
      // A random abort or delay must not become part of a schedule, so such a hit is repeated once.
      boolean isSuspect =
          bestHit == null
              && usesCache()
              && !match.get().isCostly()
              && irregularCount > countIrregularSteps(schedule);
      if (bestHit == null || irregularCount < countIrregularSteps(bestHit.schedule())) {
        bestHit = match.get();
      }
      hitCount++;
      suspectRunCount = isSuspect ? runCount : suspectRunCount;
    } else {
      countMiss(replay);
    }
    return match;
  }

  private static long countIrregularSteps(Schedule recorded) {
    return recorded.getSteps().stream()
        .filter(step -> step.isBlocked() || step.reply() instanceof Reply.Failure)
        .count();
  }

  private void countMiss(Replay replay) {
    // A race block's usual trace has the abort that its failure lacks.
    Map<Integer, String> errors =
        replay.repetitions() == null ? collectNewErrors(schedule, replay) : new HashMap<>();
    harmlessErrors.removeHarmless(errors);
    if ((replay.isComplete() && errors.isEmpty())
        || (usualErrors != null && usualErrors.contains(errors))) {
      undisturbedMissCount++;
    } else if (!repeatsStoredStart(replay)) {
      exactDisturbedCount += replay.isComplete() && replay.traceHash() != null ? 1 : 0;
      if (disturbanceCounts.merge(errors, 1, Integer::sum) > 1 && usualErrors != null) {
        usualErrors.add(errors);
      }
    }
    int[] counts = disturbanceCounts.values().stream().mapToInt(Integer::intValue).toArray();
    int chanceCount = Math.max(1, IntStream.of(counts).sum() / 3);
    int repeatedCount = IntStream.of(counts).filter(count -> count > chanceCount).sum();
    missCount =
        undisturbedMissCount + Math.max(repeatedCount, exactDisturbedCount / disturbedRunsPerMiss);
  }

  /** Records that {@code replay} was disturbed. */
  private boolean repeatsStoredStart(Replay replay) {
    if (!variesStarts || !Neighborhood.hasMembers(schedule)) {
      return false;
    }
    scope = Scope.OTHERS;
    boolean hasStoredStart = getStartSeed(replay.steps()) == getStartSeed(schedule.getSteps());
    boolean isRepetition = hasStoredStart && isStoredStartDisturbed;
    isStoredStartDisturbed |= hasStoredStart;
    return isRepetition;
  }

  private static int getStartSeed(List<Step> steps) {
    return SandboxSteps.getStartSeed(SandboxSteps.findSeed(steps).orElse(0));
  }

  /**
   * Returns the error class of each newly failed step, by identifier. A retried step is judged by
   * its last release.
   */
  static Map<Integer, String> collectNewErrors(Schedule schedule, Replay replay) {
    Map<Integer, String> errors = new HashMap<>();
    for (int index = 0; index < replay.steps().size(); index++) {
      int sourceIndex = replay.sourceIndexes()[index];
      if (sourceIndex >= 0 && !(schedule.getStep(sourceIndex).reply() instanceof Reply.Failure)) {
        if (replay.steps().get(index).reply() instanceof Reply.Failure error) {
          errors.put(schedule.getId(sourceIndex), error.text().split(" ", 2)[0]);
        } else {
          errors.remove(schedule.getId(sourceIndex));
        }
      }
    }
    return errors;
  }

  public Schedule getSchedule() {
    return schedule;
  }

  public Decision getDecision() {
    return test.decide(hitCount, missCount);
  }

  /** Returns the most regular hit, if the decision is {@code HIGH}. */
  public Optional<Recording> findAcceptedHit() {
    return getDecision() == Decision.HIGH ? Optional.ofNullable(bestHit) : Optional.empty();
  }

  /** Returns the counts of all replays, disturbed ones too. */
  public ReplayCounts getCounts() {
    return new ReplayCounts(runCount, hitCount);
  }

  /** Returns the number of misses that chance does not explain. */
  public int getMissCount() {
    return missCount;
  }

  /** Returns the replays that the trial still takes if they continue like the earlier ones. */
  int countLikelyRuns() {
    return hitCount > missCount ? test.countHitsToHigh(hitCount, missCount) : countMissingRuns();
  }

  /** Returns the replays that a rejection still takes, or 0 if the trial has ended. */
  int countMissingRuns() {
    if (runCount == suspectRunCount) {
      return 1;
    }
    boolean isOpen =
        getDecision() == Decision.UNDECIDED && runCount - hitCount - missCount <= uncountedRunLimit;
    // A disturbed miss usually repeats, and then counts too.
    int likelyMissCount = disturbanceCounts.containsValue(1) ? 1 : 0;
    return isOpen ? Math.max(1, test.countMissesToLow(hitCount, missCount + likelyMissCount)) : 0;
  }
}
