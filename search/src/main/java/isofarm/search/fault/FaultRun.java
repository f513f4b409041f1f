package isofarm.search.fault;

import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.history.run.TargetTimeouts;
import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.search.fault.Connections.Connection;
import isofarm.search.swarm.SeededRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the outages of one run share, including what they have learned about the target. */
final class FaultRun {
  /** After this many probes in a row without a leader, the target is taken to have none. */
  private static final int LEADER_ATTEMPT_COUNT = 2;

  /** The other outages overlap disk faults with open transactions and with other faults. */
  private static final int DISK_OUTAGE_PERCENT = 75;

  /**
   * The other sandboxed runs keep long intervals, for bugs that need much data or an old process.
   */
  private static final int DENSE_RUN_PERCENT = 80;

  /** The other outages have the features of the workload, such as deletes and pause points. */
  private static final int SEQUENCE_PERCENT = 80;

  /** A forwarded two-phase commit crosses a link three times in each direction. */
  private static final int TYPICAL_MESSAGE_COUNT = 3;

  /**
   * Whether the outages follow each other closely. In virtual time their waits are nearly free, so
   * the statements between them would take most of the host's time.
   */
  final boolean isDense;

  final Load load;
  final OutageTimer timer;
  final SeededRandom random;
  final List<FaultType> types;
  final List<FaultKind> kinds;
  final List<String> tasks;
  final int maxFaultyNodeCount;
  final boolean restartsSplitNodes;
  private final FaultState state;
  private final int timeoutMillis;

  /** By node, the messages on each link during the latest measured commit through that node. */
  private final Map<Integer, Map<List<Integer>, Integer>> commitMessageCountsByNode =
      new HashMap<>();

  /** The faults with which the next outages must begin. */
  private final Deque<FaultType> dueTypes;

  private @Nullable FaultType requiredType;
  private int leader;
  private int leaderMissCount;

  FaultRun(
      TargetSpec target,
      List<String> tasks,
      FaultState state,
      Load load,
      @Nullable TargetTimeouts timeouts,
      long seed,
      SeededRandom random) {
    this.tasks = tasks;
    this.state = state;
    this.load = load;
    this.random = random;
    isDense = state.isSandboxed() && random.drawChance(DENSE_RUN_PERCENT);
    timer = new OutageTimer(load, state, target.statementTimeout(), timeouts);
    types = target.faults();
    List<FaultType> order = new ArrayList<>(types);
    Collections.rotate(order, Math.floorMod(seed, Math.max(1, order.size())));
    dueTypes = new ArrayDeque<>(order);
    kinds =
        types.stream().map(type -> FaultKind.forType(type, target, state.isSandboxed())).toList();
    maxFaultyNodeCount = target.getMaxFaultyNodeCount();
    restartsSplitNodes = target.faultTolerance().restartsSplitNodes();
    timeoutMillis = (int) Math.min(Integer.MAX_VALUE, target.statementTimeout().toMillis());
  }

  /**
   * Begins an outage, and returns whether it is a {@link DiskOutage}. Their share follows the
   * listed faults.
   */
  boolean drawDiskOutage(SeededRandom faultRandom) {
    requiredType = dueTypes.poll();
    if (!state.isSandboxed() || types.stream().noneMatch(FaultType::dropsUnsyncedData)) {
      return false;
    }
    FaultType drawnType = faultRandom.drawElement(types);
    return (requiredType == null ? drawnType.isDiskFault() : requiredType.dropsUnsyncedData())
        && faultRandom.drawChance(DISK_OUTAGE_PERCENT);
  }

  /**
   * Returns the type of an outage's first fault. A pass needs every listed type, so the first
   * outages of a run take them in turn, and consecutive seeds begin with different ones.
   */
  FaultType chooseFirstType(FaultType drawnType) {
    return requiredType == null ? drawnType : requiredType;
  }

  /** Draws one of {@code candidates}, unless this is an outage's first fault and a type is due. */
  FaultKind drawKind(List<FaultKind> candidates, boolean isFirst, SeededRandom faultRandom) {
    FaultKind drawn =
        candidates.get(
            faultRandom.drawWeightedIndex(
                candidates.stream().mapToInt(FaultKind::getWeight).toArray()));
    return isFirst && requiredType != null ? kinds.get(types.indexOf(requiredType)) : drawn;
  }

  /** Draws faults that start together on {@code node}. See {@link FaultSite} for the parameters. */
  List<Fault> drawFaults(
      FaultKind kind,
      int node,
      Set<Integer> faultyNodes,
      boolean precedesCommits,
      Map<List<Integer>, Integer> commitMessageCounts,
      SeededRandom faultRandom) {
    List<Integer> peers = new ArrayList<>(load.nodes);
    peers.remove(Integer.valueOf(node));
    faultRandom.shuffleElements(peers);
    // The caller may discard this draw, so the node is not yet faulty.
    int faultyCount = faultyNodes.size() + (faultyNodes.contains(node) ? 0 : 1);
    List<Integer> sparePeers =
        peers.stream()
            .filter(load.listNodesBelow(Fault.Effect.SUSPENDED)::contains)
            .limit(maxFaultyNodeCount - faultyCount)
            .toList();
    return kind.drawFaults(
        new FaultSite(
            node,
            peers,
            sparePeers,
            precedesCommits,
            commitMessageCounts,
            restartsSplitNodes,
            state.isSandboxed()),
        faultRandom);
  }

  /** Returns whether the next outage is a {@link FaultSequence}, which needs measured timeouts. */
  boolean drawSequence(SeededRandom faultRandom) {
    return isDense
        && load.nodes.size() > 1
        && (timer.getMeasuredTimeouts() != null || load.nodes.size() == 2)
        && faultRandom.drawChance(SEQUENCE_PERCENT);
  }

  /** Returns message counts for a commit that was not measured. */
  Map<List<Integer>, Integer> estimateMessageCounts() {
    Map<List<Integer>, Integer> counts = countMessages();
    counts.replaceAll((link, count) -> TYPICAL_MESSAGE_COUNT);
    return counts;
  }

  int getLeaderOr(int node) {
    return leader == 0 ? node : leader;
  }

  /** Records the leader of a healthy target, if it has one. */
  void addLeader() {
    load.script.addInstruction(
        () -> {
          if (load.nodes.size() > 1 && leaderMissCount < LEADER_ATTEMPT_COUNT) {
            recordLeader(timeoutMillis);
            leaderMissCount = leader == 0 ? leaderMissCount + 1 : 0;
          }
        });
  }

  /**
   * Records the new leader if the old one is among {@code faultyNodes}, and returns whether it did.
   */
  boolean addLeaderChange(Set<Integer> faultyNodes) {
    if (!faultyNodes.contains(leader)) {
      return false;
    }
    recordLeader(timer.getFailoverTimeoutMillis());
    return leader != 0;
  }

  private void recordLeader(int waitMillis) {
    leader = state.findLeader(waitMillis);
    if (leader != 0) {
      load.script.addAction(new Action.AwaitLeader(leader, waitMillis));
    } else if (state.isSandboxed()) {
      load.script.emitRelease(Release.forFailedProbe(waitMillis));
    }
  }

  /** Like {@link Load#advanceStream}, but counts the messages of a commit that writes. */
  boolean advanceMeasuredRound(RoundStream round) {
    Release next = round.peekRelease();
    Connection connection = round.findNextConnection();
    if (next != null
        && next.action().equals(Request.COMMIT)
        && connection != null
        && !connection.writtenKeys.isEmpty()) {
      Map<List<Integer>, Integer> before = countMessages();
      load.script.addInstruction(
          () -> {
            Map<List<Integer>, Integer> counts = countMessages();
            before.forEach((link, count) -> counts.merge(link, -count, Integer::sum));
            commitMessageCountsByNode.put(connection.node, counts);
          });
    }
    return load.advanceStream(round, false);
  }

  Map<List<Integer>, Integer> getCommitMessageCounts(int node) {
    return commitMessageCountsByNode.getOrDefault(node, Map.of());
  }

  private Map<List<Integer>, Integer> countMessages() {
    Map<List<Integer>, Integer> counts = new HashMap<>();
    for (int from : load.nodes) {
      for (int to : load.nodes) {
        counts.put(List.of(from, to), (int) state.getMessageCount(from, to));
      }
    }
    return counts;
  }
}
