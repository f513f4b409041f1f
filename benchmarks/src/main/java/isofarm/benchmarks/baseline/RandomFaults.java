package isofarm.benchmarks.baseline;

import static java.util.Objects.requireNonNull;

import isofarm.config.FaultType;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.target.Deployment;
import isofarm.target.NodeState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Alternately starts and ends random faults, with the targets of Jepsen's combined nemesis: a kill
 * or pause of one node, a majority or all, and a partition of one node from one or all others.
 */
final class RandomFaults {
  private final Random random = new Random();
  private final Deployment deployment;
  private final TimedHistory history;
  private final List<Action> recoveries = new ArrayList<>();

  RandomFaults(Deployment deployment, TimedHistory history) {
    this.deployment = deployment;
    this.history = history;
  }

  void advanceFaults() throws InterruptedException {
    if (!recoveries.isEmpty()) {
      endFaults();
      return;
    }
    List<FaultType> types = new ArrayList<>(deployment.getSpec().faults());
    if (types.retainAll(List.of(FaultType.KILL, FaultType.PAUSE, FaultType.PARTITION))) {
      throw new IllegalArgumentException("the baseline has only kill, pause and partition");
    }
    Collections.shuffle(types, random);
    // A quarter of the faults overlap one of another type.
    for (FaultType type :
        types.subList(0, Math.min(types.size(), random.nextInt(4) == 0 ? 2 : 1))) {
      List<Integer> nodes =
          new ArrayList<>(IntStream.rangeClosed(1, deployment.getNodeCount()).boxed().toList());
      Collections.shuffle(nodes, random);
      if (type == FaultType.PARTITION) {
        startPartition(nodes.get(0), nodes.subList(1, 2 + random.nextInt(nodes.size() - 1)));
      } else {
        stopNodes(
            type, nodes.subList(0, random.nextBoolean() ? 1 : 1 + random.nextInt(nodes.size())));
      }
    }
  }

  private void stopNodes(FaultType type, List<Integer> nodes) throws InterruptedException {
    for (int node : nodes) {
      if (deployment.getNodeState(node) == NodeState.RUNNING) {
        executeAction(type == FaultType.KILL ? new Action.Kill(node) : new Action.Pause(node));
        recoveries.add(type == FaultType.KILL ? new Action.Start(node) : new Action.Resume(node));
      }
    }
  }

  /** Under a packet filter, TCP either retransmits afterwards or has given the connection up. */
  private void startPartition(int node, List<Integer> peers) throws InterruptedException {
    boolean isReset = random.nextBoolean();
    for (int peer : peers) {
      for (Action.Stall stall :
          List.of(new Action.Stall(node, peer, 0), new Action.Stall(peer, node, 0))) {
        executeAction(stall);
        recoveries.add(
            isReset
                ? new Action.Reset(stall.from(), stall.to())
                : new Action.Heal(stall.from(), stall.to()));
      }
    }
  }

  void endFaults() throws InterruptedException {
    for (Action recovery : recoveries) {
      executeAction(recovery);
    }
    recoveries.clear();
  }

  private void executeAction(Action action) throws InterruptedException {
    if (action instanceof Action.Kill kill) {
      deployment.changeNodeState(kill.node(), NodeState.KILLED);
    } else if (action instanceof Action.Pause pause) {
      deployment.changeNodeState(pause.node(), NodeState.PAUSED);
    } else if (action instanceof Action.NodeAction recovery) {
      deployment.changeNodeState(recovery.node(), NodeState.RUNNING);
    } else if (action instanceof Action.Stall stall) {
      requireNonNull(deployment.getNetwork()).stallLink(stall.from(), stall.to(), 0);
    } else if (action instanceof Action.Heal heal) {
      requireNonNull(deployment.getNetwork()).healLink(heal.from(), heal.to());
    } else if (action instanceof Action.Reset reset) {
      requireNonNull(deployment.getNetwork()).resetLink(reset.from(), reset.to());
    }
    history.addStep(0, action, Reply.OK);
  }
}
