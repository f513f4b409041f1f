package isofarm.benchmarks.execution;

import isofarm.benchmarks.standin.PingPongProbe;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.InconclusiveException;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.scheduler.search.RunListener;
import isofarm.scheduler.search.RunParameters;
import isofarm.scheduler.search.RunResult;
import isofarm.scheduler.search.RunStatistics;
import isofarm.scheduler.search.SearchGuide;
import isofarm.scheduler.search.SeedRunner;
import isofarm.standin.StandinCommand;
import isofarm.target.CpuAffinity;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times a slot's whole loop and the loopback roofline alternately. */
@Command(
    name = "one-core",
    description =
        "A slot with its stand-in against the loopback roofline. Confine it to one core with taskset.")
public final class OneCoreBenchmark implements Callable<Integer> {
  @Option(names = "--engine", split = ",", description = "Stand-in engines (default: all three).")
  private List<String> engines = List.of("snapshot", "serializable", "locking");

  @Option(names = "--features", description = "The stand-in's optional features (default: all).")
  private @Nullable String features;

  @Option(names = "--rounds", description = "Measurements per engine (default: 3).")
  private int roundCount = 3;

  @Option(names = "--duration", description = "The least time of a measurement (default: 15s).")
  private Duration duration = Duration.ofSeconds(15);

  @Option(
      names = "--warm-up",
      description =
          "Time per engine before the first round, in which run lengths settle (default: 20s).")
  private Duration warmUp = Duration.ofSeconds(20);

  @Option(names = "--operations", description = "A fixed run length (default: the search chooses).")
  private @Nullable Integer operationCount;

  private long seed = new SplittableRandom().nextLong();

  private record Throughput(
      long statementCount,
      long transactionCount,
      long blockedCount,
      int runCount,
      double seconds) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.out.printf("cores: %s; first seed: %d%n", CpuAffinity.listAllowedCores(), seed);
    for (String engine : engines) {
      Campaign campaign = createCampaign(engine);
      SearchGuide guide = new SearchGuide(campaign);
      try (Target target =
              Targets.openTarget(campaign.target(), Path.of(System.getProperty("java.io.tmpdir")));
          InstancePool pool = new InstancePool(target, 0)) {
        for (int round = 0; round <= roundCount; round++) {
          double roofline = PingPongProbe.measureRoundTripRate();
          Throughput throughput =
              measureSlot(campaign, guide, target, pool, round == 0 ? warmUp : duration);
          printRound(engine + (round == 0 ? " warm-up" : " round " + round), throughput, roofline);
        }
      }
    }
    return 0;
  }

  private Campaign createCampaign(String engine) {
    List<String> command =
        features == null
            ? StandinCommand.build("--engine", engine)
            : StandinCommand.build("--engine", engine, "--features", features);
    String level = engine.equals("snapshot") ? "snapshot-isolation" : "serializable";
    return Campaign.forTarget(
        "one-core",
        TargetSpec.forCommand(command),
        IsolationLevel.parseName(level),
        ConsistencyModel.parseName(level));
  }

  /**
   * Starts, runs, checks and stops fresh instances, as a slot does, for at least {@code minimum}.
   */
  private Throughput measureSlot(
      Campaign campaign, SearchGuide guide, Target target, InstancePool pool, Duration minimum)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    List<RunStatistics> runs = new ArrayList<>();
    while (runs.isEmpty() || System.nanoTime() - startNanos < minimum.toNanos()) {
      RunParameters parameters = guide.chooseParameters(++seed);
      if (operationCount != null) {
        parameters = parameters.withLength(operationCount, campaign.duration());
      }
      Instance instance = pool.acquireFreshInstance();
      try {
        RunResult result =
            SeedRunner.runSeed(
                instance, target.getStartTime(), campaign, seed, parameters, RunListener.NONE);
        if (result.sightingCount() > 0 || result.failure() != null) {
          throw new InconclusiveException(
              "seed " + seed + " gave a sighting or a target failure on a correct engine");
        }
        guide.acceptFeedback(parameters, result.feedback());
        runs.add(result.statistics());
      } finally {
        pool.discardInstance(instance);
      }
    }
    return new Throughput(
        runs.stream().mapToLong(RunStatistics::statementCount).sum(),
        runs.stream().mapToLong(RunStatistics::transactionCount).sum(),
        runs.stream().mapToLong(RunStatistics::blockedCount).sum(),
        runs.size(),
        (System.nanoTime() - startNanos) / 1e9);
  }

  private static void printRound(String name, Throughput throughput, double roofline) {
    double statementRate = throughput.statementCount() / throughput.seconds();
    System.out.printf(
        Locale.ROOT,
        "%-20s %2d runs, %4.1f%% blocked, %4.1fM transactions/h, %5.0f of %5.0f statements/s, share %.3f%n",
        name,
        throughput.runCount(),
        100.0 * throughput.blockedCount() / throughput.statementCount(),
        throughput.transactionCount() * 3600 / throughput.seconds() / 1e6,
        statementRate,
        roofline,
        statementRate / roofline);
  }
}
