package isofarm.benchmarks.shrinker;

import isofarm.cli.replay.LocalTarget;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.shrinker.LabeledSchedule;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.Shrinker;
import isofarm.standin.engine.Bug;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shrinks a long history with one local anomaly on one slot. */
@Command(name = "shrink-large", description = "Shrink a 500,000-operation history.")
public final class LargeHistoryBenchmark implements Callable<Integer> {
  @Option(names = "--operations", description = "The history's length (default: 500000).")
  private int operationCount = 500_000;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--repeats", description = "Histories to shrink (default: 3).")
  private int repeatCount = 3;

  @Option(names = "--start-delay", description = "The slow target's start time (default: 0s).")
  private String startDelay = "0s";

  @Option(names = "--spares", description = "Instances started in advance (default: 1).")
  private int spareCount = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    StandinBuild build = StandinBuild.forBugs(Bug.LOST_UPDATE);
    System.out.println("| seed | reducer | operations left | seconds | statements | starts |");
    System.out.println("| --- ".repeat(6) + "|");
    for (long seed = firstSeed; seed < firstSeed + repeatCount; seed++) {
      Finding finding = SyntheticHistories.createFinding(build, seed, operationCount);
      measureShrinker("shrinker", build, finding);
      measureShrinker(
          "shrinker, 100 ms statements",
          build.withNoise("--statement-delay", "100ms", "--start-delay", startDelay),
          finding);
    }
    return 0;
  }

  private void measureShrinker(String name, StandinBuild build, Finding finding)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (LocalTarget target =
        LocalTarget.openTemporary(TargetSpec.forCommand(build.buildCommand()), 1, spareCount)) {
      Shrinker shrinker = target.createShrinker(finding.origin(), ShrinkListener.NONE);
      LabeledSchedule result =
          shrinker.shrinkFinding(finding.counterexample(), null).orElseThrow().schedule();
      printRow(
          finding,
          name,
          result.counterexample(),
          startNanos,
          shrinker.getCost().statementCount(),
          shrinker.getCost().freshReplayCount());
    }
  }

  private static void printRow(
      Finding finding,
      String reducer,
      Counterexample result,
      long startNanos,
      long statementCount,
      long startCount) {
    System.out.printf(
        Locale.ROOT,
        "| %d | %s | %d | %.1f | %d | %d |%n",
        finding.origin().seed(),
        reducer,
        result.countOperations(),
        (System.nanoTime() - startNanos) / 1e9,
        statementCount,
        startCount);
  }
}
