package isofarm.benchmarks.shrinker;

import isofarm.cli.replay.LocalTarget;
import isofarm.history.finding.Finding;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.scheduler.replay.Replay;
import isofarm.scheduler.replay.ReplayMode;
import isofarm.scheduler.replay.Replayer;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.ShrinkResult;
import isofarm.shrinker.Shrinker;
import isofarm.standin.engine.Bug;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Shrinks a case that needs many commits on different numbers of slots. The bug is emulated: a
 * schedule with too few writing transactions is replayed on a stand-in without the bug.
 */
@Command(name = "shrink-parallel", description = "Shrink a long case on several slot counts.")
public final class ParallelBenchmark implements Callable<Integer> {
  private static final int OPERATIONS_PER_COMMIT = 6;

  @Option(names = "--commits", description = "The commits that the bug needs (default: 1100).")
  private int requiredCommits = 1100;

  @Option(names = "--slots", split = ",", description = "Slot counts (default: 32,1).")
  private List<Integer> slotCounts = List.of(32, 1);

  @Option(names = "--start-delay", description = "Added to each start (default: 300ms).")
  private String startDelay = "300ms";

  @Option(names = "--seed", description = "The history's seed.")
  private long seed = 1;

  private record ThresholdReplayer(Replayer faulty, Replayer correct, int requiredCommits)
      implements Replayer {
    @Override
    public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
      long commitCount =
          Transactions.splitSteps(schedule).listTransactions().stream()
              .filter(
                  each ->
                      each.isCommitted()
                          && each.operations().stream()
                              .anyMatch(operation -> operation.request().verb().isWrite()))
              .count();
      return (commitCount >= requiredCommits ? faulty : correct).replaySchedule(schedule, mode);
    }

    @Override
    public int getParallelism() {
      return faulty.getParallelism();
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    StandinBuild faulty =
        StandinBuild.forBugs(Bug.LOST_UPDATE).withNoise("--start-delay", startDelay);
    StandinBuild correct = new StandinBuild(faulty.engine(), List.of(), faulty.noise());
    System.out.println("| slots | operations left | 1-minimal | seconds | replays | starts |");
    System.out.println("| --- ".repeat(6) + "|");
    for (int slotCount : slotCounts) {
      try (LocalTarget faultyTarget = faulty.openTarget(slotCount);
          LocalTarget correctTarget = correct.openTarget(slotCount)) {
        Finding finding =
            SyntheticHistories.recordFinding(
                faulty, faultyTarget.getReplayer(), seed, OPERATIONS_PER_COMMIT * requiredCommits);
        measureShrink(
            finding,
            new ThresholdReplayer(
                faultyTarget.getReplayer(), correctTarget.getReplayer(), requiredCommits));
      }
    }
    return 0;
  }

  private static void measureShrink(Finding finding, Replayer replayer)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    ShrinkResult.Shrunk result =
        (ShrinkResult.Shrunk) Shrinker.shrinkFinding(finding, null, replayer, ShrinkListener.NONE);
    System.out.printf(
        Locale.ROOT,
        "| %d | %d | %s | %.0f | %d | %d |%n",
        replayer.getParallelism(),
        result.counterexample().countOperations(),
        result.minimality() != null,
        (System.nanoTime() - startNanos) / 1e9,
        result.cost().replayCount(),
        result.cost().freshReplayCount());
  }
}
