package isofarm.search;

import isofarm.base.InconclusiveException;
import isofarm.config.Campaign;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.Executor;
import isofarm.history.run.RaceMode;
import isofarm.history.run.RunParameters;
import isofarm.history.step.Action;
import isofarm.search.strategy.StrategyName;
import isofarm.target.Instance;
import isofarm.target.NodeState;
import isofarm.target.TargetClock;
import isofarm.target.TargetFailureException;
import isofarm.target.routing.RoutingDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The trace of one short sandboxed run of a fixed seed. It ends with a restart if the campaign has
 * any.
 *
 * @param traceHashes the hash after each doubling of the step count; empty if a thread spun
 */
record SandboxProbe(List<String> traceHashes) {
  static final int SEED = 1;

  private static final int SESSION_COUNT = 4;
  private static final int MIN_STEP_COUNT = 16;
  private static final int MAX_STEP_COUNT = 512;

  private static final Duration TIME_LIMIT = Duration.ofMillis(250);

  /**
   * After this many events, which take about {@link #TIME_LIMIT}, the probe ends at its next hash.
   */
  private static final long MAX_EVENT_COUNT = 20_000;

  /**
   * Runs the probe on {@code instance}, which was started with {@code seed}.
   *
   * @throws InconclusiveException if the target commits nothing
   */
  static SandboxProbe runProbe(Instance instance, Campaign campaign, int seed)
      throws InterruptedException {
    RunGenerator generator = createGenerator(instance, campaign, seed);
    Executor executor = new Executor(instance, generator.createExactSource(new Action.Seed(seed)));
    TargetClock clock = instance.getDriver().getClock();
    long endEventCount = clock.getEventCount() + MAX_EVENT_COUNT;
    List<String> hashes = new ArrayList<>();
    for (int stepCount = MIN_STEP_COUNT; stepCount <= MAX_STEP_COUNT; stepCount *= 2) {
      boolean hasMoreSteps = executor.executeSteps(stepCount, Duration.ofDays(1));
      boolean hasCommitted = generator.summarizeCounts().committedCount() > 0;
      if (executor.getFailure() != null && !hasCommitted) {
        throw new InconclusiveException(
            "the target failed in the sandbox before its first commit: "
                + executor.getFailure().cause()
                + "\n"
                + instance.readLog());
      }
      String hash = instance.getTraceHash();
      if (hash == null) {
        return new SandboxProbe(List.of());
      }
      hashes.add(hash);
      if (!hasMoreSteps || (hasCommitted && clock.getEventCount() >= endEventCount)) {
        break;
      }
    }
    if (generator.summarizeCounts().committedCount() == 0) {
      throw new InconclusiveException(
          "the target committed no transaction in the sandbox"
              + instance.getRefusedFeatures().describeSuspects());
    }
    List<FaultType> faults = campaign.target().faults();
    if (!executor.hasTerminalFailure()
        && faults.stream().anyMatch(type -> type == FaultType.KILL || type.dropsUnsyncedData())
        && instance.getDriver() instanceof RoutingDriver driver) {
      executor.closeSessions();
      restartNode(driver);
      // A thread that spins only in a recovery leaves the runs without a restart exact.
      Optional.ofNullable(instance.getTraceHash()).ifPresent(hashes::add);
    }
    return new SandboxProbe(hashes);
  }

  /** A recovery runs other code than a first start, and can read other inputs. */
  private static void restartNode(RoutingDriver driver) throws InterruptedException {
    try {
      driver.changeNodeState(1, NodeState.KILLED);
      driver.changeNodeState(1, NodeState.RUNNING);
      var unused = driver.awaitReadiness(1, driver.getDeployment().getSpec().startTimeout());
    } catch (TargetFailureException e) {
      // The campaign's runs report this failure. It is part of the trace like any other behavior.
    }
  }

  private static RunGenerator createGenerator(Instance instance, Campaign campaign, int seed) {
    TargetSpec target = campaign.target();
    return new RunGenerator(
        campaign.withTarget(target.withNodesAndFaults(target.nodes(), List.of())),
        instance.getInfo(),
        seed,
        new RunParameters(
            RunParameters.FORMAT,
            StrategyName.PORTFOLIO.toString(),
            SESSION_COUNT,
            MAX_STEP_COUNT,
            TIME_LIMIT,
            RaceMode.NONE,
            0,
            Map.of(),
            0));
  }

  /** Returns whether both traces are equal up to the end of the shorter one. */
  boolean hasSameTrace(SandboxProbe other) {
    int count = Math.min(traceHashes.size(), other.traceHashes.size());
    return count > 0 && traceHashes.subList(0, count).equals(other.traceHashes.subList(0, count));
  }
}
