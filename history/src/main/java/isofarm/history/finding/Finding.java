package isofarm.history.finding;

import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import java.util.List;

/** A sighting with its history up to the end of its proof. */
public record Finding(RunOrigin origin, Counterexample counterexample) {
  /**
   * Returns the part of this schedule's {@code replays} that predicts its hit rate on another
   * build. That excludes replays with the stored seed, and native ones if a step now needs the
   * sandbox.
   */
  public ReplayCounts selectTransferableCounts(ReplayCounts replays) {
    List<Step> steps = counterexample.steps();
    boolean isTransferable =
        SandboxSteps.findSeed(steps).isPresent()
            ? replays.neighborhood() != null
            : origin.target().usesSandbox() || !SandboxSteps.needsSandbox(steps);
    return isTransferable ? replays.selectIndependentCounts() : ReplayCounts.NONE;
  }
}
