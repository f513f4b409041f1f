package isofarm.benchmarks.shrinker;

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
import isofarm.target.Instance;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Obtains findings by fuzzing. */
final class Findings {
  private static final Duration START_TIME = Duration.ofMillis(100);

  private Findings() {}

  /** Returns the first finding of up to {@code seedCount} runs from {@code firstSeed} on. */
  static Optional<Finding> fuzzFinding(Campaign campaign, long firstSeed, int seedCount)
      throws IOException, InterruptedException {
    List<Counterexample> sightings = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          @Override
          public void acceptSightings(List<Step> steps, List<Sighting> newSightings) {
            sightings.add(newSightings.get(0).cutCounterexample(steps));
          }

          @Override
          public boolean acceptProgress(RunStatistics statistics) {
            return sightings.isEmpty();
          }
        };
    SearchGuide guide = new SearchGuide(campaign);
    try (LocalTarget target = LocalTarget.openTemporary(campaign.target(), 1, 0)) {
      for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
        RunParameters parameters = guide.chooseParameters(seed);
        Instance instance = target.getPool().acquireFreshInstance();
        try {
          RunResult result =
              SeedRunner.runSeed(instance, START_TIME, campaign, seed, parameters, listener);
          guide.acceptFeedback(parameters, result.feedback());
        } finally {
          target.getPool().discardInstance(instance);
        }
        if (!sightings.isEmpty()) {
          return Optional.of(createFinding(campaign, seed, sightings.get(0)));
        }
      }
    }
    return Optional.empty();
  }

  static Finding createFinding(Campaign campaign, long seed, Counterexample counterexample) {
    return new Finding(
        new RunOrigin(
            seed,
            Json.MAPPER.createObjectNode(),
            campaign.name(),
            campaign.target(),
            campaign.isolation(),
            campaign.model()),
        counterexample);
  }
}
