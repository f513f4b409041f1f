package isofarm.benchmarks.search;

import isofarm.base.Json;
import isofarm.cli.replay.LocalTarget;
import isofarm.config.Campaign;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.run.RunParameters;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.search.Sighting;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.Shrinker;
import isofarm.target.Instance;
import isofarm.target.Target;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A campaign on one core that ends at a number of sightings or at a limit on statements. */
final class Trial implements RunListener {
  /** Proofs that end within this many steps of each other count as one sighting. */
  private static final int SIGHTING_SEPARATION = 40;

  private static final int SHRINK_TIMEOUT_SECONDS = 60;

  /** When a trial ends, whether it then shrinks its first finding, and what it must not use. */
  record Goal(
      int sightingCount, long statementLimit, boolean shrinks, List<String> disabledFeatures) {}

  private final Subject subject;
  private final Variant variant;
  private final long campaignSeed;
  private final Goal goal;
  private final long startNanos = System.nanoTime();

  /** The campaign's statement count at the end of each sighting's proof. */
  private final TreeSet<Long> sightings = new TreeSet<>();

  private RunStatistics finishedRuns = RunStatistics.ZERO;
  private @Nullable Counterexample firstCounterexample;
  private double proofSeconds;
  private int patternCount;

  Trial(Subject subject, Variant variant, long campaignSeed, Goal goal) {
    this.subject = subject;
    this.variant = variant;
    this.campaignSeed = campaignSeed;
    this.goal = goal;
  }

  TrialResult runTrial(Path workDirectory) throws InterruptedException, ExecutionException {
    Campaign campaign = variant.configureCampaign(subject.campaign(), goal.disabledFeatures());
    SearchGuide guide = new SearchGuide(campaign);
    // Different bugs get different runs, so that their errors are independent.
    SplittableRandom seeds = new SplittableRandom(campaignSeed << 32 ^ subject.name().hashCode());
    try (Target target = subject.openTarget(workDirectory)) {
      while (acceptProgress(RunStatistics.ZERO)) {
        long seed = seeds.nextLong();
        RunParameters parameters = variant.configureRun(guide.chooseParameters(seed));
        try (Instance instance = target.startInstance()) {
          RunResult result =
              SeedRunner.runSeed(instance, target.getStartTime(), campaign, seed, parameters, this);
          guide.acceptFeedback(parameters, result.feedback());
          finishedRuns = finishedRuns.addCounts(result.statistics());
        }
      }
    }
    patternCount = guide.summarizeCoverage().patternCount();
    if (sightings.size() < goal.sightingCount()) {
      proofSeconds = measureSeconds();
    }
    return summarizeTrial(goal.shrinks() ? shrinkFirstFinding(campaign, workDirectory) : null);
  }

  /** Returns the cost of publishing the first finding, or null if there is no finding. */
  private TrialResult.@Nullable CaseCost shrinkFirstFinding(Campaign campaign, Path workDirectory)
      throws InterruptedException, ExecutionException {
    if (firstCounterexample == null) {
      return null;
    }
    RunOrigin origin =
        RunOrigin.forCampaign(
            campaign, campaignSeed, Json.MAPPER.createObjectNode(), subject.name());
    Finding finding = new Finding(origin, firstCounterexample);
    ExecutorService thread = Executors.newSingleThreadExecutor();
    try (LocalTarget target = new LocalTarget(subject.openTarget(workDirectory), 1, 0)) {
      Shrinker shrinker = target.createShrinker(origin, ShrinkListener.NONE);
      Callable<Boolean> shrink =
          () -> shrinker.shrinkFinding(finding.counterexample(), null).isPresent();
      Future<Boolean> future =
          thread.invokeAll(List.of(shrink), SHRINK_TIMEOUT_SECONDS, TimeUnit.SECONDS).get(0);
      if (future.isCancelled()) {
        return new TrialResult.CaseCost(false, finishedRuns.statementCount(), measureSeconds());
      }
      return new TrialResult.CaseCost(
          future.get(),
          finishedRuns.statementCount() + shrinker.getCost().statementCount(),
          measureSeconds());
    } finally {
      thread.shutdownNow();
    }
  }

  private double measureSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  @Override
  public void acceptSightings(List<Step> steps, List<Sighting> newSightings) {
    for (Sighting sighting : newSightings) {
      int stepCount = sighting.stepCount();
      long position = finishedRuns.statementCount() + stepCount;
      var nearby = sightings.subSet(position - SIGHTING_SEPARATION, position + SIGHTING_SEPARATION);
      if (position <= goal.statementLimit() && nearby.headSet(position).isEmpty()) {
        nearby.clear();
        sightings.add(position);
        if (sightings.first() == position) {
          firstCounterexample = sighting.cutCounterexample(steps);
        }
      }
    }
    if (proofSeconds == 0 && sightings.size() >= goal.sightingCount()) {
      proofSeconds = measureSeconds();
    }
  }

  @Override
  public boolean acceptProgress(RunStatistics currentRun) {
    return sightings.size() < goal.sightingCount()
        && finishedRuns.statementCount() + currentRun.statementCount() < goal.statementLimit();
  }

  private TrialResult summarizeTrial(TrialResult.@Nullable CaseCost caseCost) {
    long statementCount =
        sightings.stream()
            .skip(goal.sightingCount() - 1L)
            .findFirst()
            .orElse(goal.statementLimit());
    return new TrialResult(
        subject.name(),
        variant.name(),
        campaignSeed,
        sightings.isEmpty(),
        (double) statementCount / Math.max(1, Math.min(sightings.size(), goal.sightingCount())),
        proofSeconds,
        caseCost,
        patternCount,
        finishedRuns);
  }
}
