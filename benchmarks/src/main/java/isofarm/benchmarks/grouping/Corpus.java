package isofarm.benchmarks.grouping;

import isofarm.cli.replay.LocalTarget;
import isofarm.config.Campaign;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.RunParameters;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.search.Sighting;
import isofarm.target.Instance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Fuzzes a build, and draws a sample that has equally many sightings of each fingerprint key. */
final class Corpus implements RunListener {
  private static final Duration START_TIME = Duration.ofMillis(100);

  private final Map<String, List<Counterexample>> sightingsByKey = new TreeMap<>();
  private final long deadlineNanos;
  private int remainingSightingCount;

  private Corpus(Duration timeLimit, int sightingLimit) {
    deadlineNanos = System.nanoTime() + timeLimit.toNanos();
    remainingSightingCount = sightingLimit;
  }

  /** Returns up to {@code count} sightings, after at most about {@code timeLimit} of fuzzing. */
  static List<Counterexample> collectSightings(
      Build build, LocalTarget target, long firstSeed, int count, Duration timeLimit)
      throws InterruptedException {
    Corpus corpus = new Corpus(timeLimit, 20 * count);
    corpus.fuzzTarget(build.campaign(), target, firstSeed);
    return corpus.orderSightings(new Random(firstSeed)).stream().limit(count).toList();
  }

  private void fuzzTarget(Campaign campaign, LocalTarget target, long firstSeed)
      throws InterruptedException {
    SearchGuide guide = new SearchGuide(campaign);
    for (long seed = firstSeed; needsSightings(); seed++) {
      Instance instance = target.getPool().acquireFreshInstance();
      try {
        RunParameters parameters = guide.chooseParameters(seed);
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
