package isofarm.benchmarks.search;

import isofarm.config.Campaign;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.scheduler.search.RunListener;
import isofarm.scheduler.search.RunParameters;
import isofarm.scheduler.search.RunResult;
import isofarm.scheduler.search.RunStatistics;
import isofarm.scheduler.search.SearchGuide;
import isofarm.scheduler.search.SeedRunner;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** A campaign on one core that ends at a number of sightings or at a limit on statements. */
final class Trial implements RunListener {
  /** Proofs that end within this many steps of each other count as one sighting. */
  private static final int SIGHTING_SEPARATION = 40;

  /** When a trial ends, and whether it then shrinks its first finding. */
  record Goal(int sightingCount, long statementLimit, boolean shrinks) {}

  private final Subject subject;
  private final Variant variant;
  private final long campaignSeed;
  private final Goal goal;
  private final long startNanos = System.nanoTime();

  /** The campaign's statement count at the end of each sighting's proof. */
  private final TreeSet<Long> sightings = new TreeSet<>();

  private RunStatistics finishedRuns = RunStatistics.ZERO;

  Trial(Subject subject, Variant variant, long campaignSeed, Goal goal) {
    this.subject = subject;
    this.variant = variant;
    this.campaignSeed = campaignSeed;
    this.goal = goal;
  }

  TrialResult runTrial(Path workDirectory) throws InterruptedException {
    Campaign campaign = variant.configureCampaign(subject.campaign());
    SearchGuide guide = new SearchGuide(campaign);
    SplittableRandom seeds = new SplittableRandom(campaignSeed);
    try (Target target = Targets.openTarget(campaign.target(), workDirectory)) {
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
      return summarizeTrial();
    }
  }

  @Override
  public void acceptAnomalies(List<Step> steps, List<Anomaly> anomalies) {
    Transactions transactions = Transactions.splitSteps(steps);
    for (Anomaly anomaly : anomalies) {
      long position =
          finishedRuns.statementCount() + transactions.findLastProofStep(anomaly.proof()) + 1;
      var nearby = sightings.subSet(position - SIGHTING_SEPARATION, position + SIGHTING_SEPARATION);
      if (position <= goal.statementLimit() && nearby.headSet(position).isEmpty()) {
        nearby.clear();
        sightings.add(position);
      }
    }
  }

  @Override
  public boolean acceptProgress(RunStatistics currentRun) {
    return sightings.size() < goal.sightingCount()
        && finishedRuns.statementCount() + currentRun.statementCount() < goal.statementLimit();
  }

  private TrialResult summarizeTrial() {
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
        (System.nanoTime() - startNanos) / 1e9,
        Double.NaN,
        finishedRuns);
  }
}
