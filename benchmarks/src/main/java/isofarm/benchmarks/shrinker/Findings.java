package isofarm.benchmarks.shrinker;

import isofarm.cli.replay.LocalTarget;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import isofarm.search.RunListener;
import isofarm.search.SearchGuide;
import isofarm.search.Sighting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Obtains findings by fuzzing. */
final class Findings {
  private Findings() {}

  /** Returns the first finding of up to {@code seedCount} runs from {@code firstSeed} on. */
  static Optional<Finding> fuzzFinding(StandinBuild build, long firstSeed, int seedCount)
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
    SearchGuide guide = new SearchGuide(build.createCampaign());
    try (LocalTarget target = build.openTarget(1)) {
      for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
        build.runSeed(target, guide, seed, listener);
        if (!sightings.isEmpty()) {
          return Optional.of(build.createFinding(seed, sightings.get(0)));
        }
      }
    }
    return Optional.empty();
  }
}
