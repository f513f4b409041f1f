package isofarm.benchmarks.databases;

import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.history.finding.RunOrigin;
import isofarm.history.run.RunParameters;
import isofarm.history.run.RunStatistics;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.target.Instance;
import isofarm.target.Target;
import java.time.Duration;
import java.util.function.BiConsumer;

/** Runs consecutive seeds on fresh instances with default search settings, as one slot does. */
final class SeedLoop {
  private final Campaign campaign;
  private final Target target;
  private final SearchGuide guide;
  private long nextSeed;

  SeedLoop(Campaign campaign, Target target, long firstSeed) {
    this.campaign = campaign;
    this.target = target;
    guide = new SearchGuide(campaign);
    nextSeed = firstSeed;
  }

  /** Passes each run to {@code consumer} until {@code duration} is over, and returns their sum. */
  RunStatistics runSeeds(Duration duration, BiConsumer<RunOrigin, RunResult> consumer)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    RunStatistics total = RunStatistics.ZERO;
    while (System.nanoTime() - deadlineNanos < 0) {
      long seed = nextSeed++;
      try (Instance instance = target.startInstance()) {
        RunParameters chosen = guide.chooseParameters(seed);
        Duration remaining = Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
        RunParameters parameters = chosen.withLength(chosen.operationCount(), remaining);
        RunResult result =
            SeedRunner.runSeed(
                instance, target.getStartTime(), campaign, seed, parameters, RunListener.NONE);
        guide.acceptFeedback(parameters, result.feedback());
        total = total.addCounts(result.statistics());
        consumer.accept(
            RunOrigin.forCampaign(
                campaign, seed, Json.MAPPER.valueToTree(parameters), instance.getInfo().build()),
            result);
      }
    }
    return total;
  }
}
