package isofarm.search.fault;

import isofarm.history.step.Action;
import isofarm.search.swarm.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Stalls links of one node, before the messages of a commit or between them. */
final class PartitionFault implements FaultKind {
  /** How the stalls get between the messages of commits. */
  private enum Timing {
    /** They do not: every commit stops at its first message on a stalled link. */
    IMMEDIATE,
    /** Each link first passes some of the messages that the first commit is expected to send. */
    COUNTED,
    /**
     * The two directions are stalled in turn. Each turn lets every commit advance by one message.
     */
    ALTERNATING
  }

  private static final int[] TIMING_WEIGHTS = {25, 25, 50};

  /** A forwarded two-phase commit crosses a link three times in each direction. */
  private static final int MAXIMUM_TURN_COUNT = 6;

  private static final int ALL_PEERS_PERCENT = 65;

  /** On a target with one connection for each link, a delayed message is a one-way stall. */
  private static final int DELAYED_MESSAGE_PERCENT = 12;

  /** A partition has many shapes, and needs no restart. */
  @Override
  public int getWeight() {
    return 52;
  }

  @Override
  public List<Fault> drawFaults(FaultSite site, SeededRandom random) {
    int node = site.node();
    if (site.isSandboxed() && !site.needsAllPeers() && random.drawChance(DELAYED_MESSAGE_PERCENT)) {
      return List.of(drawDelayedMessage(site, random));
    }
    boolean cutsAllPeers = site.needsAllPeers() || random.drawChance(ALL_PEERS_PERCENT);
    List<Integer> peers = cutsAllPeers ? site.peers() : site.peers().subList(0, 1);
    List<Action.Stall> output =
        peers.stream().map(peer -> new Action.Stall(node, peer, 0)).toList();
    List<Action.Stall> input = peers.stream().map(peer -> new Action.Stall(peer, node, 0)).toList();
    // The first direction stays stalled, and at times the second too.
    List<List<Action.Stall>> directions =
        random.drawChance(70) ? List.of(output, input) : List.of(input, output);
    List<Action.Stall> reverse = random.drawChance(45) ? directions.get(1) : List.of();
    List<Action.Stall> stalls =
        Stream.concat(directions.get(0).stream(), reverse.stream()).toList();
    List<Action> starts = new ArrayList<>();
    List<Action> changes = new ArrayList<>();
    switch (site.precedesCommits()
        ? Timing.values()[random.drawWeightedIndex(TIMING_WEIGHTS)]
        : Timing.IMMEDIATE) {
      case IMMEDIATE -> starts.addAll(stalls);
      case COUNTED ->
          stalls.forEach(
              stall ->
                  starts.add(
                      new Action.Stall(
                          stall.from(),
                          stall.to(),
                          random.drawIndex(
                              site.commitMessageCounts().getOrDefault(stall.listNodes(), 0)))));
      case ALTERNATING -> {
        int turnCount = random.drawLogUniform(1, MAXIMUM_TURN_COUNT);
        starts.addAll(directions.get(turnCount % 2));
        for (int turn = turnCount; turn > 0; turn--) {
          changes.addAll(directions.get((turn - 1) % 2));
          directions.get(turn % 2).forEach(stall -> changes.add(stall.createEnd()));
        }
        changes.addAll(reverse);
      }
    }
    // After a real partition, TCP either retransmits or has given the connection up.
    boolean resets = random.drawChance(50);
    List<Action> ends =
        stalls.stream()
            .map(stall -> resets ? new Action.Reset(stall.from(), stall.to()) : stall.createEnd())
            .toList();
    return List.of(
        new Fault(
            node,
            cutsAllPeers && stalls.containsAll(output)
                ? Fault.Effect.ISOLATED
                : Fault.Effect.DEGRADED,
            starts,
            changes,
            ends));
  }

  /** The message arrives when the fault ends, after those of other connections and terms. */
  private static Fault drawDelayedMessage(FaultSite site, SeededRandom random) {
    List<Integer> link =
        random.drawChance(50)
            ? List.of(site.node(), site.peers().get(0))
            : List.of(site.peers().get(0), site.node());
    int messageCount = random.drawIndex(site.commitMessageCounts().getOrDefault(link, 0) + 1);
    return new Fault(
        site.node(),
        Fault.Effect.DEGRADED,
        new Action.Stall(link.get(0), link.get(1), messageCount, /* holdsOneMessage= */ true));
  }
}
