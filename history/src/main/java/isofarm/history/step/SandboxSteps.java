package isofarm.history.step;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** Finds the steps of a schedule that need the sandbox. */
public final class SandboxSteps {
  private SandboxSteps() {}

  /** Returns the sandbox seed of the run of {@code runSeed}, which is not negative. */
  public static int deriveSeed(long runSeed) {
    return Math.floorMod(runSeed, Integer.MAX_VALUE);
  }

  /** Returns whether no native instance can execute one of {@code steps}. */
  public static boolean needsSandbox(List<Step> steps) {
    return steps.stream().map(Step::action).anyMatch(SandboxSteps::needsSandbox);
  }

  public static boolean needsSandbox(Action action) {
    return action instanceof Action.ShiftClock
        || action instanceof Action.Preempt
        || action instanceof Action.DiskError
        || (action instanceof Action.Kill kill
            && (kill.afterOutputCount() > 0 || !kill.loss().equals(DiskLoss.ALL)))
        || (action instanceof Action.Stall stall && stall.holdsOneMessage());
  }

  public static OptionalInt findSeed(List<Step> steps) {
    return findSeedAction(steps).stream().mapToInt(Action.Seed::seed).findFirst();
  }

  public static Optional<Action.Seed> findSeedAction(List<Step> steps) {
    for (Step step : steps) {
      if (step.action() instanceof Action.Seed seed) {
        return Optional.of(seed);
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code steps} run on a cluster that has committed no probe at its start. */
  public static boolean skipsProbes(List<Step> steps) {
    return findSeedAction(steps).filter(Action.Seed::skipsProbes).isPresent();
  }

  /** Returns {@code steps} with {@code seed} in their seed step. */
  public static List<Step> replaceSeed(List<Step> steps, Action.Seed seed) {
    return steps.stream()
        .map(step -> step.action() instanceof Action.Seed ? new Step(0, seed, Reply.OK, 0) : step)
        .toList();
  }
}
