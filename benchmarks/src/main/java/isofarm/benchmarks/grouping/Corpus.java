package isofarm.benchmarks.grouping;

import isofarm.cli.replay.LocalTarget;
import isofarm.config.Campaign;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.ReplayMode;
import isofarm.history.run.RunParameters;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.search.Sighting;
import isofarm.shrinker.reduction.Reducer;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.trial.ReplayEvaluator;
import isofarm.target.Instance;
import isofarm.target.TargetInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;

/** Fuzzes a build, and reduces a sample that has equally many sightings of each fingerprint key. */
final class Corpus implements RunListener {
  private static final Duration START_TIME = Duration.ofMillis(100);

  private final Map<String, List<Counterexample>> sightingsByKey = new TreeMap<>();
  private final long deadlineNanos;
  private int remainingSightingCount;

  private Corpus(Duration timeLimit, int sightingLimit) {
    deadlineNanos = System.nanoTime() + timeLimit.toNanos();
    remainingSightingCount = sightingLimit;
  }

  /** Fuzzing and reducing each take at most about {@code timeLimit}. */
  static List<Counterexample> collectCases(
      Build build,
      LocalTarget target,
      TargetInfo info,
      long firstSeed,
      int caseCount,
      Duration timeLimit)
      throws InterruptedException {
    Corpus corpus = new Corpus(timeLimit, 20 * caseCount);
    corpus.fuzzTarget(build.campaign(), target, firstSeed);
    List<Counterexample> cases = new ArrayList<>();
    long deadlineNanos = System.nanoTime() + timeLimit.toNanos();
    for (Counterexample sighting : corpus.orderSightings(new Random(firstSeed))) {
      if (cases.size() < caseCount && System.nanoTime() < deadlineNanos) {
        reduceSighting(sighting, build.campaign(), target, info).ifPresent(cases::add);
      }
    }
    return cases;
  }

  private static Optional<Counterexample> reduceSighting(
      Counterexample sighting, Campaign campaign, LocalTarget target, TargetInfo info)
      throws InterruptedException {
    ReplayEvaluator runner = new ReplayEvaluator(target.getReplayer(), unusedCost -> {});

    return new Reducer(
            new SearchContext(runner, campaign.model(), info, 0), sighting, unusedRecording -> {})
        .reduceFinding(List.of(ReplayMode.ACCELERATED))
        .map(recording -> recording.toCounterexample());
  }

  private void fuzzTarget(Campaign campaign, LocalTarget target, long firstSeed)
      throws InterruptedException {
    SearchGuide guide = new SearchGuide(campaign);
    for (long seed = firstSeed; needsSightings(); seed++) {
      Instance instance = target.getPool().acquireFreshInstance();
      try {
        RunParameters parameters = guide.chooseParameters(seed, List.of());
        RunResult run = SeedRunner.runSeed(instance, START_TIME, campaign, seed, parameters, this);
        guide.acceptFeedback(parameters, run.feedback());
      } finally {
        target.getPool().releaseInstance(instance);
      }
    }
  }

  private boolean needsSightings() {
    return remainingSightingCount > 0 && System.nanoTime() < deadlineNanos;
  }

  @Override
  public void acceptSightings(List<Step> steps, List<Sighting> sightings) {
    remainingSightingCount -= sightings.size();
    for (Sighting sighting : sightings) {
      sightingsByKey
          .computeIfAbsent(sighting.fingerprint().key(), unusedKey -> new ArrayList<>())
          .add(sighting.cutCounterexample(steps));
    }
  }

  @Override
  public boolean acceptProgress(RunStatistics statistics) {
    return needsSightings();
  }

  private List<Counterexample> orderSightings(Random random) {
    List<List<Counterexample>> buckets = new ArrayList<>(sightingsByKey.values());
    buckets.forEach(bucket -> Collections.shuffle(bucket, random));
    List<Counterexample> ordered = new ArrayList<>();
    while (!buckets.isEmpty()) {
      buckets.forEach(bucket -> ordered.add(bucket.remove(bucket.size() - 1)));
      buckets.removeIf(List::isEmpty);
    }
    return ordered;
  }
}
