package isofarm.shrinker;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.execution.replay.Traces;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;

/**
 * A build in a deterministic sandbox. Whether its bugs are on is a hash of the build, the seed and
 * the steps, so that any edit gives another execution. A reused instance has a random one.
 */
final class SeededBuild implements Replayer {
  private final InMemoryBuild buggy;
  private final InMemoryBuild correct;
  private final long buildNumber;
  private final ToDoubleFunction<List<Step>> rate;
  private final SplittableRandom random = new SplittableRandom(1);

  SeededBuild(InMemoryBuild buggy, long buildNumber, ToDoubleFunction<List<Step>> rate) {
    this.buggy = buggy;
    this.buildNumber = buildNumber;
    this.rate = rate;
    correct = buggy.withoutBugs();
  }

  @Override
  public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
    boolean isExact = mode != ReplayMode.ACCELERATED && SandboxSteps.findSeed(schedule).isPresent();
    long hash = buildNumber;
    for (Step step : schedule) {
      hash = Traces.hashAction(hash, step.action());
    }
    String traceHash = isExact ? Long.toHexString(hash) : null;
    boolean isBugOn =
        (isExact ? new SplittableRandom(hash) : random).nextDouble() < rate.applyAsDouble(schedule);
    return (isBugOn ? buggy : correct)
        .replaySchedule(schedule, mode)
        .thenApply(replay -> replay.withTraceHash(traceHash));
  }

  @Override
  public int getParallelism() {
    return 1;
  }

  boolean failsExactly(List<Step> steps) {
    return !buggy.findAnomalies(replaySchedule(steps, ReplayMode.FRESH).join().steps()).isEmpty();
  }

  /** Returns the anomaly of {@code script} under the first seed that shows one. */
  Finding recordFinding(String script) {
    return recordFinding(List.of(), script);
  }

  /** Like {@link #recordFinding(String)}, with {@code actions} before {@code script}. */
  Finding recordFinding(List<Action> actions, String script) {
    for (int seed = 0; ; seed++) {
      List<Step> schedule =
          new ArrayList<>(List.of(new Step(0, new Action.Seed(seed), Reply.OK, 0)));
      actions.forEach(action -> schedule.add(new Step(0, action, Reply.OK, 0)));
      schedule.addAll(Scripts.parseScript(script, buggy.getIsolation()));
      if (failsExactly(schedule)) {
        List<Step> steps = buggy.recordSteps(schedule);
        return buggy.createFinding(new Counterexample(steps, buggy.findAnomalies(steps).get(0)));
      }
    }
  }
}
