package isofarm.shrinker.retest;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.Campaign;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.AbsenceRule;
import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.TargetFailure;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.Shrinker;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.shrinker.retest.VariantSearch.Variant;
import isofarm.shrinker.retest.VariantSearch.VariantCheck;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.trial.RealStarts;
import isofarm.shrinker.trial.ReplayEvaluator;
import isofarm.target.TargetInfo;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a build still has the bug of a case: the stored schedule gets a {@link
 * ReplaySeries}, and its variants a {@link VariantSearch}. Each instance decides once.
 */
public final class Retest {
  private final Case storedCase;
  private final Replayer build;
  private final Campaign campaign;
  private final ReplaySeries series;
  private ReplayCounts measuredCounts;
  private @Nullable Replayer control;
  private @Nullable Counterexample original;
  private @Nullable TargetInfo target;
  private @Nullable String causeKey;
  private boolean includesNeighbors;
  private boolean includesOtherAnomalies;

  private ReplayCounts variantCounts = new ReplayCounts(0, 0);
  private @Nullable ReplayCounts controlCounts;
  private @Nullable String controlError;
  private @Nullable Variant failingVariant;
  private @Nullable String variantDoubt;
  private @Nullable Counterexample reproduction;

  /** Assumes a campaign with the case's target and default durations. */
  public Retest(Case storedCase, Replayer build) {
    this(
        storedCase,
        build,
        Campaign.forTarget(
            "",
            storedCase.origin().target(),
            storedCase.origin().isolation(),
            storedCase.origin().model()));
  }

  /**
   * {@code campaign} gives the statement timeout of {@code build} and the sizes of the variants.
   */
  public Retest(Case storedCase, Replayer build, Campaign campaign) {
    this.campaign = campaign;
    this.storedCase = storedCase;
    this.build = build;
    measuredCounts = storedCase.toFinding().selectTransferableCounts(storedCase.replays());
    series = createSeries(build);
  }

  /** Adds the build that showed the case. It confirms a fix, and measures a finding's hit rate. */
  public Retest withControl(@Nullable Replayer controlBuild) {
    control = controlBuild;
    series.setControl(controlBuild);
    return this;
  }

  /** Sets the hit rate of a pending finding, which an earlier control has measured. */
  public Retest withMeasuredCounts(@Nullable ReplayCounts counts) {
    measuredCounts = counts == null ? measuredCounts : counts;
    series.setMeasuredCounts(measuredCounts);
    return this;
  }

  /** Adds the finding from which the case was reduced. */
  public Retest withOriginal(@Nullable Counterexample finding) {
    original = finding;
    return this;
  }

  /**
   * Also reports the anomalies on other transactions of the original finding. They concern the
   * build, but not the case: a long history shows most bugs of a build.
   */
  public Retest withOtherAnomalies(boolean isIncluded) {
    includesOtherAnomalies = isIncluded;
    return this;
  }

  /**
   * Adds the neighbors of the case. A failing neighbor or original finding is then classified, and
   * counts only if it has the case's cause.
   *
   * @param buildInfo null to classify nothing
   * @param storedCauseKey null to classify the case on the control; without one, every cause counts
   */
  public Retest withNeighbors(@Nullable TargetInfo buildInfo, @Nullable String storedCauseKey) {
    includesNeighbors = true;
    target = buildInfo;
    causeKey = storedCauseKey;
    return this;
  }

  public RetestResult decideVerdict() throws InterruptedException {
    RetestResult result = confirmLoss(judgeReport(replayStored(null)));
    Counterexample failing = result.reproduction();
    return failing == null
            || build instanceof RealStarts
            || !RealStarts.refutesRecording(
                new ReplayEvaluator(build),
                storedCase.origin().model(),
                Recording.fromCounterexample(failing))
        ? result
        : copyOptions(new Retest(storedCase, new RealStarts(build), campaign))
            .withOriginal(original)
            .withOtherAnomalies(includesOtherAnomalies)
            .decideVerdict();
  }

  private Retest copyOptions(Retest other) {
    other.withControl(control).withMeasuredCounts(measuredCounts);
    return includesNeighbors ? other.withNeighbors(target, causeKey) : other;
  }

  /** Repeats the retest with longer quiet periods if {@code result} may rest on a late write. */
  private RetestResult confirmLoss(RetestResult result) throws InterruptedException {
    VisibilityTimeout timeout = new VisibilityTimeout(campaign.target().statementTimeout());
    if (!timeout.needsConfirmation(result.reproduction())) {
      return result;
    }
    Retest extended =
        copyOptions(
                new Retest(
                    storedCase.withCounterexample(
                        storedCase.origin(),
                        timeout.extendQuietPeriods(storedCase.counterexample())),
                    build,
                    campaign))
            .withOriginal(original == null ? null : timeout.extendQuietPeriods(original));
    RetestResult confirmation = extended.judgeReport(extended.replayStored(null));
    if (confirmation.verdict() == result.verdict() && confirmation.reproduction() != null) {
      return result;
    }
    failingVariant = extended.failingVariant;
    reproduction = extended.reproduction;
    return confirmation;
  }

  /**
   * Like {@link #decideVerdict}, but returns the runs.
   *
   * @param runCount as for {@link ReplaySeries#replayRuns}; null to stop at the first failure
   */
  public ReplayReport replayCase(@Nullable Integer runCount) throws InterruptedException {
    ReplayReport report = confirmLoss(judgeReport(replayStored(runCount))).report();
    if (failingVariant == null
        && reproduction != null
        && report.reproduction() == null
        && report.otherFailures().isEmpty()) {
      return new ReplayReport(
          ReplayReport.Outcome.DIVERGED,
          report.runs(),
          null,
          List.of(reproduction),
          null,
          null,
          null);
    }
    return failingVariant == null
        ? report
        : new ReplayReport(
            ReplayReport.Outcome.REPRODUCED,
            report.runs(),
            reproduction,
            List.of(),
            null,
            null,
            failingVariant.name());
  }

  /** The control is started only if the tested build has not failed. */
  private ReplayReport replayStored(@Nullable Integer runCount) throws InterruptedException {
    ReplayReport report =
        runCount == null ? series.replayUntilDecided() : series.replayRuns(runCount);
    if (series.isUndecidable() && measuredCounts.runs() == 0) {
      replayControl();
      return controlCounts == null
          ? report
          : withMeasuredCounts(controlCounts).replayStored(runCount);
    }
    return report;
  }

  private RetestResult judgeReport(ReplayReport report) throws InterruptedException {
    Optional<RetestResult> failure = judgeFailure(report);
    if (failure.isPresent()) {
      return failure.get();
    }
    VariantSearch search =
        new VariantSearch(
            storedCase,
            build,
            report.doubt() == null ? series.getFloor() : AbsenceRule.HIGHEST_FLOOR);
    failingVariant = findFailingVariant(search, report.doubt() == null).orElse(null);
    variantCounts = search.getCounts();
    reproduction = reproduction == null ? series.getSharedFailure() : reproduction;
    if (failingVariant != null) {
      return createResult(
          CaseVerdict.STILL_FAILING, failingVariant.name() + " gives the anomaly", report);
    } else if (report.doubt() != null) {
      return createResult(CaseVerdict.INCONCLUSIVE, report.doubt(), report);
    }
    variantDoubt = search.findDoubt();
    if (variantDoubt != null) {
      return createResult(
          CaseVerdict.INCONCLUSIVE,
          variantDoubt,
          ReplayReport.forDoubt(report.runs(), variantDoubt));
    } else if (control == null) {
      return createResult(
          CaseVerdict.ABSENT,
          "absent on the new build; no control was replayed" + search.describeTimeBound(),
          report);
    }
    replayControl();
    if (controlCounts == null) {
      return createResult(
          CaseVerdict.INCONCLUSIVE, "the control did not start: " + controlError, report);
    }
    return controlCounts.hits() == 0
        ? createResult(
            CaseVerdict.INCONCLUSIVE, "the control did not reproduce the anomaly", report)
        : createResult(
            CaseVerdict.FIXED,
            "absent on the new build and reproduced on the control" + search.describeTimeBound(),
            report);
  }

  private Optional<RetestResult> judgeFailure(ReplayReport report) {
    reproduction = series.getOwnFailure();
    if (reproduction != null) {
      return Optional.of(
          createResult(CaseVerdict.STILL_FAILING, "the stored schedule gives the anomaly", report));
    } else if (report.otherFailures().isEmpty()) {
      return Optional.empty();
    }
    reproduction = report.otherFailures().get(0);
    return Optional.of(
        createResult(
            CaseVerdict.INCONCLUSIVE,
            "the new build shows another failure: " + reproduction.failure().signature(),
            report));
  }

  /** Leaves the failure of the returned variant in {@link #reproduction}, or else another bug's. */
  private Optional<Variant> findFailingVariant(VariantSearch search, boolean mayBeAbsent)
      throws InterruptedException {
    try {
      // This comes first, since the other variants would all use the location that has passed.
      Recording stored = Recording.fromCounterexample(storedCase.counterexample());
      VariantCheck equivalentCheck = variant -> showsOwnBug(search, variant, failure -> true);
      VariantCheck relatedCheck = variant -> showsOwnBug(search, variant, this::hasOwnCause);
      RaceRelocation relocation = new RaceRelocation(storedCase, build, search);
      VariantCheck locationCheck =
          variant ->
              showsOwnBug(
                  search,
                  variant,
                  failure -> relocation.hasStoredName(failure) || hasOwnCause(failure));
      Optional<Variant> failing =
          stored.schedule().isShort() && mayBeAbsent
              ? LocationSearch.findFailingVariant(
                  stored.schedule(), search, build, (own, moved) -> true, locationCheck)
              : Optional.empty();
      if (failing.isEmpty()) {
        failing = search.findVariant(search.listEquivalentVariants(), equivalentCheck);
      }
      if (failing.isEmpty()) {
        failing =
            search.findVariant(
                search.listRelatedVariants(original, includesNeighbors), relatedCheck);
      }
      if (failing.isPresent()) {
        return failing;
      }
      if (includesOtherAnomalies && original != null && reproduction == null) {
        reproduction = search.findAnyFailure(original).orElse(null);
      }
      // Only a published case needs all of its units.
      if (mayBeAbsent && storedCase.replays().runs() > 0 && !stored.isRepeated()) {
        return new ThresholdSearch(
                stored,
                campaign,
                search,
                build,
                storedCase.origin().parameters().path("operation_count").asInt(),
                equivalentCheck)
            .findFailingVariant();
      }
    } catch (InconclusiveException e) {
      // An attached server that a variant has crashed cannot serve the next variant.
      if (reproduction == null) {
        throw e;
      }
    }
    return Optional.empty();
  }

  /** Judges a failure that has the type of the stored one. */
  private interface FailureCheck {
    boolean isOwnBug(Counterexample failure) throws InterruptedException;
  }

  private boolean showsOwnBug(VariantSearch search, Variant variant, FailureCheck check)
      throws InterruptedException {
    Counterexample failure = search.findFailure(variant).orElse(null);
    boolean isOwn = failure != null && variant.expectsFailure(failure) && check.isOwnBug(failure);
    // A crash, hang or error reply takes precedence over another bug's anomaly.
    if (isOwn
        || reproduction == null
        || (failure != null && failure.failure() instanceof TargetFailure)) {
      reproduction = failure;
    }
    return isOwn;
  }

  /** Compares the causes if both can be found, and otherwise the types of the failures. */
  private boolean hasOwnCause(Counterexample failure) throws InterruptedException {
    replayControl();
    if (causeKey == null && control != null && controlCounts != null) {
      causeKey = findCauseKey(storedCase.counterexample(), control);
    }
    String otherKey = causeKey == null ? null : findCauseKey(failure, build);
    return (causeKey == null || otherKey == null || !areComparable(causeKey, otherKey))
        ? ReplaySeries.haveSameType(failure.failure(), storedCase.counterexample().failure())
        : otherKey.equals(causeKey);
  }

  /** A race in a stripped binary is named by an offset, which says nothing about another build. */
  private static boolean areComparable(String firstKey, String secondKey) {
    return !(firstKey.contains("+preemption:")
        && secondKey.contains("+preemption:")
        && (firstKey + secondKey).contains("+0x"));
  }

  private @Nullable String findCauseKey(Counterexample failure, Replayer replayer)
      throws InterruptedException {
    if (target == null) {
      return null;
    }
    RunOrigin origin = storedCase.origin();
    CauseClassifier classifier = new CauseClassifier(origin.model(), origin.isolation(), target);
    Shrinker shrinker =
        new Shrinker(origin.model(), target, classifier, replayer, ShrinkListener.NONE);
    shrinker.setTargetSpec(campaign.target());
    return shrinker
        .reduceFinding(failure, 0)
        .filter(
            reduced ->
                !reduced.cause().equals(CauseClassifier.guessCause(reduced.counterexample())))
        .map(reduced -> reduced.cause().key())
        .orElse(null);
  }

  /** Sets {@link #controlCounts} or {@link #controlError}, if there is a control. */
  private void replayControl() throws InterruptedException {
    if (control != null && controlCounts == null && controlError == null) {
      try {
        controlCounts = createSeries(control).measureHits();
      } catch (InconclusiveException | InvalidInputException e) {
        controlError = String.valueOf(e.getMessage());
      }
    }
  }

  private ReplaySeries createSeries(Replayer replayer) {
    return new ReplaySeries(
        storedCase.toFinding(), measuredCounts, replayer, campaign.target().statementTimeout());
  }

  private RetestResult createResult(CaseVerdict verdict, String reason, ReplayReport report) {
    boolean isInconclusive = verdict == CaseVerdict.INCONCLUSIVE;
    String otherBug =
        reproduction != null
                && verdict != CaseVerdict.STILL_FAILING
                && report.otherFailures().isEmpty()
            ? "; a related schedule shows another bug: " + reproduction.failure().signature()
            : "";
    return new RetestResult(
        verdict,
        reason + otherBug,
        series.getCounts(),
        variantCounts,
        controlCounts,
        reproduction,
        isInconclusive && (variantDoubt != null || series.isUndecidable()),
        report);
  }
}
