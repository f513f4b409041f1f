package isofarm.search.fault;

import isofarm.history.step.Action;
import isofarm.search.swarm.SeededRandom;
import java.util.List;

/** Holds a write or a sync of one node, which is a pause point in a commit or a task. */
final class SlowDiskFault implements FaultKind {
  /** A commit makes one to three calls, and a flush or a checkpoint of a small store about ten. */
  private static final int MAX_CALL_POSITION = 12;

  @Override
  public int getWeight() {
    return 35;
  }

  @Override
  public List<Fault> drawFaults(FaultSite site, SeededRandom random) {
    int node = site.node();
    int afterCallCount =
        random.drawChance(50) ? 0 : random.drawLogUniform(1, MAX_CALL_POSITION) - 1;
    // Other threads overtake a single held call. If all are held, none of them reaches the disk.
    int callCount = random.drawChance(50) ? 1 : Action.DiskHold.ALL_CALLS;
    return List.of(
        new Fault(
            node,
            Fault.Effect.DEGRADED,
            random.drawChance(50)
                ? new Action.HoldWrite(node, afterCallCount, callCount)
                : new Action.HoldSync(node, afterCallCount, callCount)));
  }
}
