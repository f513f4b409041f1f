package isofarm.search.fault;

import isofarm.history.step.Action;
import isofarm.search.swarm.SeededRandom;
import java.util.List;

/** Stops the processes of one node, as a long garbage collection or a migration does. */
final class PauseFault implements FaultKind {
  @Override
  public int getWeight() {
    return 13;
  }

  @Override
  public List<Fault> drawFaults(FaultSite site, SeededRandom random) {
    int node = site.node();
    return List.of(new Fault(node, Fault.Effect.SUSPENDED, new Action.Pause(node)));
  }
}
