package isofarm.target.routing;

import isofarm.config.Limit;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.Deployment;
import isofarm.target.Links;
import isofarm.target.NodeState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the leader from {@linkplain Redirects refusals}, or else from link traffic
 * (journal/node-roles.md). It commits a large transaction through each node in turn. A follower
 * forwards the data to the leader and receives it back by replication, so the leader is the only
 * node that sends the data in every commit, and does not receive it in its own.
 *
 * <p>The data is spread over many keys, so that no node qualifies if each shard has its own leader.
 */
public final class LeaderProbe {
  public static final int NO_LEADER = 0;

  /** Twelve of these keys hash to the same one of three shards with a probability of 0.2%. */
  private static final int KEY_COUNT = 16;

  private static final int VALUE_SIZE = 1024;

  /** Compression leaves at least three quarters of random Base64 text. */
  private static final int TRANSFER_BYTE_COUNT = 12 * VALUE_SIZE;

  /** How long asynchronous replication may lag behind the acknowledgement. */
  private static final int REPLICATION_TIMEOUT_MILLIS = 200;

  /** An election or the catch-up of a replica can disturb one measurement. */
  private static final int ATTEMPT_COUNT = 3;

  private final RoutingDriver driver;
  private final Deployment deployment;

  /** Each probe has its own values, since a target may not replicate an unchanged one. */
  private final SplittableRandom random;

  public LeaderProbe(RoutingDriver driver) {
    this.driver = driver;
    deployment = driver.getDeployment();
    random = new SplittableRandom(driver.getClock().getNanos());
  }

  /**
   * Returns {@link #NO_LEADER} if there is none, or if a node that can reach a majority commits
   * nothing within {@code timeout}.
   */
  public int findLeader(Duration timeout) throws InterruptedException {
    long deadlineNanos = driver.getClock().getNanos() + timeout.toNanos();
    int leader = driver.getRedirects().hasRefusal() ? NO_LEADER : findByTraffic(deadlineNanos);
    // The probes of the traffic may have got the first refusal.
    return leader == NO_LEADER && driver.getRedirects().hasRefusal()
        ? findByRefusals(deadlineNanos)
        : leader;
  }

  /** The leader is the node at which the probe of every node ends. */
  private int findByRefusals(long deadlineNanos) throws InterruptedException {
    Set<Integer> committingNodes = new HashSet<>();
    for (int node : listMajorityNodes(deployment.getNetwork())) {
      if (!commitProbe(node, List.of(), deadlineNanos)) {
        return NO_LEADER;
      }
      committingNodes.add(driver.getLatestProbeNode());
    }
    return committingNodes.size() == 1 ? committingNodes.iterator().next() : NO_LEADER;
  }

  private boolean commitProbe(int node, List<Request> writes, long deadlineNanos)
      throws InterruptedException {
    return driver.awaitReadiness(
            node, Duration.ofNanos(deadlineNanos - driver.getClock().getNanos()))
        && driver.awaitService(
            node, writes, Duration.ofNanos(deadlineNanos - driver.getClock().getNanos()));
  }

  private int findByTraffic(long deadlineNanos) throws InterruptedException {
    Links network = deployment.getNetwork();
    if (network == null || exceedsLimits(deployment.getSpec().limits())) {
      return NO_LEADER;
    }
    List<Integer> nodes = listMajorityNodes(network);
    for (int attempt = 0; attempt < ATTEMPT_COUNT && nodes.size() > 1; attempt++) {
      Set<Integer> candidates = new HashSet<>(nodes);
      for (int node : nodes) {
        Traffic traffic = new Traffic(network, nodes);
        if (!commitProbe(node, createWrites(node), deadlineNanos)
            || driver.getRedirects().hasRefusal()) {
          return NO_LEADER;
        }
        for (int millis = 0;
            millis < REPLICATION_TIMEOUT_MILLIS
                && !nodes.stream().allMatch(peer -> peer == node || traffic.hasReceivedData(peer));
            millis++) {
          driver.getClock().sleepMillis(1);
        }
        candidates.removeIf(
            candidate ->
                !traffic.hasSentData(candidate)
                    || (candidate == node && traffic.hasReceivedData(node)));
        if (candidates.isEmpty()) {
          break;
        }
      }
      if (candidates.size() == 1) {
        return candidates.iterator().next();
      }
    }
    return NO_LEADER;
  }

  private static boolean exceedsLimits(Map<Limit, Long> limits) {
    return Map.of(
            Limit.TRANSACTION_WRITES,
            KEY_COUNT,
            Limit.TRANSACTION_OPERATIONS,
            KEY_COUNT,
            Limit.VALUE_BYTES,
            VALUE_SIZE,
            Limit.TRANSACTION_BYTES,
            (KEY_COUNT + 1) * VALUE_SIZE)
        .entrySet()
        .stream()
        .anyMatch(size -> size.getValue() > limits.getOrDefault(size.getKey(), Long.MAX_VALUE));
  }

  /** Returns the running nodes that have working links to a majority, in both directions. */
  private List<Integer> listMajorityNodes(@Nullable Links network) {
    List<Integer> running =
        IntStream.rangeClosed(1, deployment.getNodeCount())
            .filter(node -> deployment.getNodeState(node) == NodeState.RUNNING)
            .filter(node -> !deployment.hasDeferredKill(node))
            .boxed()
            .toList();
    return running.stream()
        .filter(
            node ->
                2
                        * running.stream()
                            .filter(
                                peer ->
                                    network == null
                                        || !(network.hasStall(node, peer)
                                            || network.hasStall(peer, node)))
                            .count()
                    > deployment.getNodeCount())
        .toList();
  }

  private List<Request> createWrites(int node) {
    List<Request> writes = new ArrayList<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      byte[] bytes = new byte[VALUE_SIZE / 4 * 3];
      random.nextBytes(bytes);
      writes.add(
          new Request(
              Verb.PUT,
              RecoveryProbe.KEY_PREFIX + "leader:" + node + ":" + index,
              Base64.getUrlEncoder().encodeToString(bytes)));
    }
    return writes;
  }

  /** The bytes on the links among {@code nodes} since this object was created. */
  private static final class Traffic {
    private final Links network;
    private final List<Integer> nodes;
    private final Map<List<Integer>, Long> initialByteCounts = new HashMap<>();

    Traffic(Links network, List<Integer> nodes) {
      this.network = network;
      this.nodes = nodes;
      for (int from : nodes) {
        for (int to : nodes) {
          initialByteCounts.put(List.of(from, to), network.getByteCount(from, to));
        }
      }
    }

    boolean hasSentData(int from) {
      return nodes.stream().anyMatch(to -> countBytes(from, to) >= TRANSFER_BYTE_COUNT);
    }

    boolean hasReceivedData(int to) {
      return nodes.stream().mapToLong(from -> countBytes(from, to)).sum() >= TRANSFER_BYTE_COUNT;
    }

    private long countBytes(int from, int to) {
      return from == to
          ? 0
          : network.getByteCount(from, to) - initialByteCounts.getOrDefault(List.of(from, to), 0L);
    }
  }
}
