package isofarm.benchmarks.execution;

import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.ExecutionMode;
import isofarm.execution.doctor.Preflight;
import isofarm.history.run.RunParameters;
import isofarm.history.step.SandboxSteps;
import isofarm.search.RunListener;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.StartSeed;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs each seed of a campaign on a real start and on a restored snapshot, alternately. */
@Command(
    name = "snapshots",
    description = "Restored sandboxes against real starts: times and trace hashes.")
public final class SnapshotBenchmark implements Callable<Integer> {
  @Parameters(paramLabel = "CAMPAIGN", arity = "1..*")
  private List<Path> campaignFiles = new ArrayList<>();

  @Option(names = "--seeds", description = "The number of seeds (default: 20).")
  private int seedCount = 20;

  @Option(names = "--operations", description = "The length of a run; 0 for none (default: 300).")
  private int operationCount = 300;

  @Option(names = "--restored-only", description = "Omit the real starts, for a profile.")
  private boolean omitsRealStarts;

  private record Sample(
      boolean isRestored,
      long startNanos,
      long runNanos,
      long stopNanos,
      @Nullable String traceHash) {}

  @Override
  public Integer call() throws InterruptedException {
    int differenceCount = 0;
    for (Path file : campaignFiles) {
      Campaign campaign = CampaignFile.readCampaign(file, Targets::querySetting);
      differenceCount +=
          compareStarts(
              file,
              campaign.withTarget(
                  campaign.target().drawSettings(1).withExecution(ExecutionMode.SANDBOX)));
    }
    return differenceCount == 0 ? 0 : 1;
  }

  private int compareStarts(Path file, Campaign campaign) throws InterruptedException {
    List<Sample> real = new ArrayList<>();
    List<Sample> restored = new ArrayList<>();
    int differenceCount = 0;
    try (Target target = Targets.openTemporaryTarget(campaign.target());
        InstancePool pool = new InstancePool(target, 0)) {
      Campaign checked;
      try (Instance instance = target.startInstance(0)) {
        checked = Preflight.checkInstance(instance, campaign);
      }
      for (int seed = 1; seed <= seedCount; seed++) {
        RunParameters parameters =
            new SearchGuide(checked)
                .chooseParameters(seed, List.of(), true)
                .withLength(Math.max(1, operationCount), Duration.ofDays(1));
        StartSeed start =
            new StartSeed(
                SandboxSteps.deriveSeed(
                    seed, parameters.races().needsSandbox(), /* hasInstanceLimit= */ false));
        Sample first = runSeed(pool, checked, seed, start, parameters);
        restored.add(first);
        if (!omitsRealStarts) {
          Sample second = runSeed(pool, checked, seed, start.withRealStart(true), parameters);
          real.add(second);
          if (first.traceHash() != null && !Objects.equals(first.traceHash(), second.traceHash())) {
            differenceCount++;
            System.out.printf(
                "seed %d: restored %s, real %s; %s%n",
                seed, first.traceHash(), second.traceHash(), parameters);
          }
        }
      }
    }
    restored.removeIf(sample -> !sample.isRestored());
    System.out.printf(
        "%s: %d of %d runs restored, %d traces differ; median ms, restored / real: start %.1f / %.1f, run %.1f / %.1f, stop %.1f / %.1f%n",
        file.getFileName(),
        restored.size(),
        seedCount,
        differenceCount,
        computeMedianMillis(restored, Sample::startNanos),
        computeMedianMillis(real, Sample::startNanos),
        computeMedianMillis(restored, Sample::runNanos),
        computeMedianMillis(real, Sample::runNanos),
        computeMedianMillis(restored, Sample::stopNanos),
        computeMedianMillis(real, Sample::stopNanos));
    return differenceCount;
  }

  private Sample runSeed(
      InstancePool pool, Campaign campaign, int seed, StartSeed start, RunParameters parameters)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Instance instance = pool.startSandboxedInstance(start);
    long readyNanos = System.nanoTime();
    if (operationCount > 0) {
      SeedRunner.runSeed(instance, Duration.ZERO, campaign, seed, parameters, RunListener.NONE);
    }
    String hash = instance.getTraceHash();
    long endNanos = System.nanoTime();
    pool.discardInstance(instance);
    return new Sample(
        instance.isRestored(),
        readyNanos - startNanos,
        endNanos - readyNanos,
        System.nanoTime() - endNanos,
        hash);
  }

  private static double computeMedianMillis(List<Sample> samples, ToLongFunction<Sample> getNanos) {
    return samples.stream()
        .mapToLong(getNanos)
        .sorted()
        .skip(samples.size() / 2)
        .mapToDouble(nanos -> nanos / 1e6)
        .findFirst()
        .orElse(Double.NaN);
  }
}
