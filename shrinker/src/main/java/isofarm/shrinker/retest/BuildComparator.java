package isofarm.shrinker.retest;

import static isofarm.history.finding.AbsenceRule.MINIMUM_RUN_COUNT;

import isofarm.execution.FeatureSupport;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.AbsenceRule;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.shrinker.retest.ReplayReport.Outcome;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.target.TargetInfo;
import isofarm.verdict.ReplayOutcome;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Replays a schedule that failed on the tested build on an older one. It uses the stored schedule
 * alone, because its neighbors would meet the older build's other bugs. A label can overstate the
 * hit rate, so every difference is measured against new replays on the tested build.
 */
public final class BuildComparator {
  /** A build with a hit rate of 1/2 fails all of so many replays once in 256 comparisons. */
  private static final int FIRST_RUN_COUNT = 8;

  /** A campaign has many pending findings of each cause, whose case gets the full comparison. */
  private static final int PENDING_RUN_COUNT = 3;

  /** Bounds the replays that measure two rates. Absence can take more. */
  private static final int RATE_RUN_LIMIT = 128;

  /** Absence ends undecided at this multiple of the replays that the stored rate requires. */
  private static final int ABSENCE_RUN_FACTOR = 4;

  private static final int MINIMUM_HIT_COUNT = 4;

  /**
   * If both builds fail at one rate and have equal run counts, all of this many hits fall on the
   * tested build with probability 2^-20, whatever that rate is.
   */
  private static final int DECISIVE_HIT_COUNT = 20;

  // Equal builds exceed these z-scores with probabilities of about 3e-7 and 0.05.
  private static final double DECISIVE_SCORE = 5;
  private static final double MARGINAL_SCORE = 1.65;

  /** After this time, only a difference above {@link #MARGINAL_SCORE} gets further replays. */
  private static final Duration TIME_BUDGET = Duration.ofSeconds(30);

  /**
   * Bounds the replays of a rare failure. A rate of 1% gives {@link #DECISIVE_HIT_COUNT} in them.
   */
  private static final int RARE_RUN_LIMIT = 2048;

  // The time for those replays, for a schedule that has failed in some replay and for any other.
  private static final Duration RARE_TIME_BUDGET = Duration.ofSeconds(60);
  private static final Duration UNSEEN_TIME_BUDGET = Duration.ofSeconds(15);

  private final Case stored;
  private final ReplayCounts storedCounts;
  private final Replayer testedBuild;
  private final Replayer olderBuild;
  private final ReplaySeries tested;
  private ReplaySeries older;
  private final long startNanos;

  /** Whether the passes of the older build were no evidence of absence at the stored rate. */
  private boolean hasDoubt;

  /** Why the locations that were tried on the older build do not show the race absent. */
  private @Nullable String locationDoubt;

  private BuildComparator(Case stored, Replayer testedBuild, Replayer olderBuild) {
    this.stored = stored;
    storedCounts = stored.toFinding().selectTransferableCounts(stored.replays());
    this.testedBuild = testedBuild;
    this.olderBuild = olderBuild;
    tested = createSeries(stored, testedBuild);
    older = createSeries(stored, olderBuild);
    startNanos = testedBuild.getNanos();
  }

  /** {@code stored} may be a pending finding, whose hit rate is then measured first. */
  public static BuildComparison compareBuilds(
      Case stored, Replayer testedBuild, Replayer olderBuild) throws InterruptedException {
    return new BuildComparator(stored, testedBuild, olderBuild).decideOutcome();
  }

  /**
   * Like {@link #compareBuilds}, without the statements that the failure does not need and that the
   * older build lacks or fails on.
   *
   * @param olderInfo the features and tasks of {@code olderBuild}
   */
  public static BuildComparison compareAcrossFeatures(
      Case stored, Replayer testedBuild, Replayer olderBuild, TargetInfo olderInfo)
      throws InterruptedException {
    // The name of an anomaly depends on its statements, such as a scan or an append.
    Case supported =
        new FeatureRemoval(stored, testedBuild, FIRST_RUN_COUNT, Criterion.SAME_KEY)
            .removeSteps(step -> FeatureSupport.findProblem(olderInfo, List.of(step)).isPresent());
    Optional<String> problem =
        FeatureSupport.findProblem(olderInfo, supported.counterexample().steps());
    if (problem.isPresent()) {
      return new BuildComparator(supported, testedBuild, olderBuild)
          .judgeMissingFeature(problem.get());
    }
    if (new PhantomExperiment(stored, testedBuild, FIRST_RUN_COUNT).showsOwnBug(supported)) {
      return new BuildComparator(stored, testedBuild, olderBuild)
          .createResult(
              ReplayOutcome.ABSENT,
              "the build has no scans, and the tested one protects only the rows that they return");
    }
    BuildComparison comparison = compareBuilds(supported, testedBuild, olderBuild);
    if (comparison.outcome() == ReplayOutcome.OTHER_FAILURE) {
      // A bug that the tested build has fixed can show in a statement that the failure does not
      // need.
      Case plain =
          new FeatureRemoval(supported, testedBuild, PENDING_RUN_COUNT, Criterion.OWN_PROOF)
              .removeSteps(step -> step.isOperation() || FeatureSupport.isOptional(step));
      if (!plain.equals(supported)) {
        supported = plain;
        comparison = compareBuilds(plain, testedBuild, olderBuild);
      }
    }
    // The index of a difference refers to the stored steps.
    return supported.equals(stored)
        ? comparison
        : new BuildComparison(
            comparison.outcome(),
            comparison.reason() + ", without the statements that it does not need",
            comparison.olderCounts(),
            comparison.testedCounts(),
            null);
  }

  /**
   * A build without a feature lacks a failure that needs it. The replacements show that need only
   * for a short schedule that always fails.
   */
  private BuildComparison judgeMissingFeature(String problem) throws InterruptedException {
    tested.extendRuns(FIRST_RUN_COUNT);
    boolean needsFeature =
        Schedule.fromSteps(stored.counterexample().steps()).isShort()
            && tested.getCounts().hits() == FIRST_RUN_COUNT;
    return needsFeature
        ? createResult(ReplayOutcome.ABSENT, problem + ", and no replacement of it fails")
        : createResult(ReplayOutcome.UNSUPPORTED, problem);
  }

  private BuildComparison decideOutcome() throws InterruptedException {
    ReplayReport report = older.replayUntilDecided();
    if (report.doubt() != null && storedCounts.hits() == 0 && tested.measureHits().hits() > 0) {
      older.setMeasuredCounts(tested.getCounts());
      report = older.replayUntilDecided();
    }
    VariantSearch search = new VariantSearch(stored, olderBuild, AbsenceRule.HIGHEST_FLOOR);
    Optional<Counterexample> relocated =
        new RaceRelocation(stored, olderBuild, search).findFailure(older.getOwnFailure());
    locationDoubt = search.findDoubt();
    if (relocated.isEmpty() && older.getOwnFailure() == null) {
      relocated = new FaultRelocation(stored, testedBuild, olderBuild).findFailure();
    }
    if (relocated.isPresent()) {
      // The rate of the stored schedule there would measure how well its location was guessed.
      older = createSeries(stored.withCounterexample(stored.origin(), relocated.get()), olderBuild);
      report = older.replayUntilDecided();
    } else if (report.doubt() != null && !search.getUnreachableIds().isEmpty()) {
      // The sandbox can suspend this build's other threads, so it lacks the one of the race.
      older = createSeries(stored, olderBuild);
      older.setUnreachableIds(search.getUnreachableIds());
      report = older.replayUntilDecided();
    }
    if (report.doubt() != null) {
      tested.extendRuns(MINIMUM_RUN_COUNT);
      boolean isTooRare =
          AbsenceRule.countRequiredRuns(AbsenceRule.computeFloor(tested.getCounts())).isEmpty()
              || (older.isUndecidable() && !isStoredRateHigh());
      hasDoubt = true;
      return isTooRare ? compareRates() : createResult(ReplayOutcome.UNUSABLE, report.doubt());
    }
    if (report.outcome() == Outcome.ABSENT && isReliable()) {
      return createResult(ReplayOutcome.ABSENT, describeCounts());
    }
    VisibilityTimeout timeout = new VisibilityTimeout(stored.origin().target().statementTimeout());
    if (timeout.needsConfirmation(older.getOwnFailure())) {
      Case extended =
          stored.withCounterexample(
              stored.origin(), timeout.extendQuietPeriods(stored.counterexample()));
      if (createSeries(extended, olderBuild).replayOnce().reproduction() == null) {
        return compareBuilds(extended, testedBuild, olderBuild);
      }
    }
    return compareRates();
  }

  private boolean isReliable() throws InterruptedException {
    return isStoredRateHigh()
        && tested.extendRuns(tested.getCounts().runs() + 1).reproduction() != null;
  }

  /** The label of a sandboxed case says nothing about other seeds. */
  private boolean isStoredRateHigh() {
    return stored.label() != Label.FLAKY
        && storedCounts.hits() > 0
        && 10 * storedCounts.hits() >= 9 * storedCounts.runs();
  }

  /** Doubles the replays of both builds until they decide. */
  private BuildComparison compareRates() throws InterruptedException {
    int firstRunCount =
        Math.max(
            stored.replays().runs() == 0 ? PENDING_RUN_COUNT : FIRST_RUN_COUNT,
            older.getCounts().runs());
    for (int runCount = firstRunCount; ; runCount *= 2) {
      int passCount = older.extendRuns(runCount).countRuns(Outcome.ABSENT);
      int olderHitCount = older.getCounts().hits();
      // No rate of the tested build can exceed that.
      if (olderHitCount == runCount) {
        return createResult(ReplayOutcome.REPRODUCED, describeCounts());
      }
      tested.extendRuns(runCount);
      int testedHitCount = tested.getCounts().hits();
      if (olderHitCount > 0) {
        if (runCount >= RATE_RUN_LIMIT || areRatesDecided(runCount)) {
          return createResult(ReplayOutcome.REPRODUCED, describeCounts());
        }
      } else if (testedHitCount >= DECISIVE_HIT_COUNT) {
        return createResult(decideWithoutHit(runCount, passCount), describeCounts());
      } else if (!mayDoubleRuns(runCount, firstRunCount)) {
        return createResult(
            ReplayOutcome.UNDECIDABLE,
            "the schedule failed in only %d of %d replays on the tested build, which is too rare for a comparison"
                .formatted(testedHitCount, runCount));
      }
    }
  }

  /** Returns whether a schedule that has not failed on the older build gets further replays. */
  private boolean mayDoubleRuns(int runCount, int firstRunCount) {
    boolean hasHit = tested.getCounts().hits() > 0;
    if (hasHit
        && !hasDoubt
        && runCount < Math.max(RATE_RUN_LIMIT, ABSENCE_RUN_FACTOR * firstRunCount)) {
      return true;
    }
    Duration budget = hasHit || storedCounts.hits() > 0 ? RARE_TIME_BUDGET : UNSEEN_TIME_BUDGET;
    return runCount < RARE_RUN_LIMIT
        && 2 * (testedBuild.getNanos() - startNanos) <= budget.toNanos();
  }

  /** Each run of the older build with another failure, or without the trigger, can hide a hit. */
  private ReplayOutcome decideWithoutHit(int runCount, int passCount) throws InterruptedException {
    boolean hasOtherFailure = !older.extendRuns(0).otherFailures().isEmpty();
    if (passCount == runCount
        || !(hasOtherFailure || hasDoubt)
        || computeScore(runCount - passCount, runCount) >= DECISIVE_SCORE) {
      return ReplayOutcome.ABSENT;
    }
    return hasOtherFailure ? ReplayOutcome.OTHER_FAILURE : ReplayOutcome.UNDECIDABLE;
  }

  private boolean areRatesDecided(int runCount) {
    int olderHitCount = older.getCounts().hits();
    int testedHitCount = tested.getCounts().hits();
    double score = computeScore(olderHitCount, runCount);
    return olderHitCount >= Math.max(MINIMUM_HIT_COUNT, testedHitCount - testedHitCount / 10)
        || score >= DECISIVE_SCORE
        || (score < MARGINAL_SCORE && testedBuild.getNanos() - startNanos > TIME_BUDGET.toNanos());
  }

  /** Returns the two-proportion z-score by which the tested build's hits exceed {@code count}. */
  private double computeScore(int count, int runCount) {
    int testedHitCount = tested.getCounts().hits();
    double sum = testedHitCount + count;
    return testedHitCount <= count
        ? 0
        : (testedHitCount - count) / Math.sqrt(sum * (1 - sum / (2 * runCount)));
  }

  private String describeCounts() {
    ReplayCounts counts = older.getCounts();
    ReplayCounts testedCounts = tested.getCounts();
    return counts.hits() == 0
        ? "none of " + counts.runs() + " replays gave the same failure"
        : "%d of %d replays gave the same failure".formatted(counts.hits(), counts.runs())
            + (testedCounts.hits() > counts.hits()
                ? ", and " + testedCounts.hits() + " on the tested build"
                : "");
  }

  private BuildComparison createResult(ReplayOutcome outcome, String reason)
      throws InterruptedException {
    if (outcome == ReplayOutcome.ABSENT && locationDoubt != null) {
      return createResult(ReplayOutcome.UNDECIDABLE, locationDoubt);
    }
    ReplayReport report = older.extendRuns(0);
    return new BuildComparison(
        outcome,
        reason
            + report.otherFailures().stream()
                .findFirst()
                .map(each -> "; a replay gave " + each.failure().anomaly())
                .orElse(""),
        older.getCounts(),
        tested.getCounts(),
        report.runs().stream()
            .filter(run -> run.outcome() == Outcome.ABSENT)
            .map(ReplayReport.Run::firstDivergence)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null));
  }

  private static ReplaySeries createSeries(Case stored, Replayer build) {
    return new ReplaySeries(stored.toFinding(), stored.replays(), build);
  }
}
