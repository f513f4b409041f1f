package isofarm.search;

import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.history.run.RaceMode;
import isofarm.history.run.RunMode;
import isofarm.history.run.RunParameters;
import isofarm.history.step.SandboxSteps;

/** Chooses which runs of a campaign are sandboxed (journal/sandbox-auto.md). */
final class ModePolicy {
  /** With faults, one run in this many is native and has none. */
  private static final int PLAIN_PERIOD = 4;

  /**
   * The same on a cluster, where each start for a native case waits for an election, and the
   * sandboxed runs have ordinary rounds too.
   */
  private static final int CLUSTER_PLAIN_PERIOD = 12;

  /** Without faults, one run in this many is sandboxed, to reach long timers. */
  private static final int TIMER_PERIOD = 16;

  /** One sandboxed run in this many has a further start, until the campaign has tried each. */
  private static final int FURTHER_START_PERIOD = 4;

  private final TargetSpec target;
  private final boolean isFarm;
  private long runCount;
  private long sandboxedRunCount;

  ModePolicy(Campaign campaign, boolean isFarm) {
    target = campaign.target();
    this.isFarm = isFarm;
  }

  /** {@code hasSandbox} is as in {@link SearchGuide#chooseParameters}. */
  RunMode chooseMode(RaceMode races, boolean hasSandbox) {
    if (target.usesSandbox()) {
      return RunMode.SANDBOX;
    } else if (!hasSandbox) {
      return RunMode.NATIVE;
    } else if (races.needsSandbox()) {
      return RunMode.SANDBOX;
    } else if (target.faults().isEmpty()) {
      return isFarm && races == RaceMode.NONE && ++runCount % TIMER_PERIOD == 0
          ? RunMode.SANDBOX
          : RunMode.NATIVE;
    }
    return races != RaceMode.NONE || (isFarm && isPlainRun(runCount++))
        ? RunMode.PLAIN
        : RunMode.SANDBOX;
  }

  /**
   * Returns the {@link RunParameters#startOffset} of the next sandboxed run. A bug can need one
   * kind of start, and the shared ones change too slowly for a short campaign
   * (journal/bug-eight-starts.md).
   */
  int chooseStartOffset() {
    long index = sandboxedRunCount++;
    long offset = SandboxSteps.START_COUNT - 1 - index / FURTHER_START_PERIOD;
    return index % FURTHER_START_PERIOD == FURTHER_START_PERIOD - 1
            && offset >= SandboxSteps.VARIED_START_COUNT
        ? (int) offset
        : 0;
  }

  /** On one node, the second of two slots starts a plain run. */
  private boolean isPlainRun(long index) {
    return target.nodes() == 1
        ? index % PLAIN_PERIOD == 1
        : index % CLUSTER_PLAIN_PERIOD == CLUSTER_PLAIN_PERIOD - 1;
  }
}
