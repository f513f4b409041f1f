package isofarm.search.fault;

import isofarm.history.step.Action;
import isofarm.search.swarm.SeededRandom;
import java.util.List;
import java.util.stream.Stream;

/** Kills one node, or a majority, which must then serve from its own files. */
record KillFault(boolean losesPower) implements FaultKind {
  private static final int MAJORITY_PERCENT = 35;

  @Override
  public int getWeight() {
    return 35;
  }

  @Override
  public List<Fault> drawFaults(FaultSite site, SeededRandom random) {
    int peerCount = site.peers().size();
    int killedPeerCount =
        random.drawChance(MAJORITY_PERCENT)
            ? random.drawInteger((peerCount + 1) / 2, peerCount)
            : 0;
    return Stream.concat(Stream.of(site.node()), site.sparePeers().stream().limit(killedPeerCount))
        .map(node -> new Fault(node, Fault.Effect.DOWN, new Action.Kill(node, losesPower)))
        .toList();
  }
}
