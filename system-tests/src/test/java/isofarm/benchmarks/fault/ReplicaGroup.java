package isofarm.benchmarks.fault;

import isofarm.api.CoordinatorClient;
import isofarm.api.status.Member;
import isofarm.api.status.ReplicaSummary;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.ClusterInitializer;
import isofarm.coordinator.setup.Role;
import isofarm.replication.Peer;
import isofarm.replication.fault.SocksRelay;
import isofarm.replication.fixture.GroupFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** Coordinator processes that reach each other through relays. Clients reach them directly. */
final class ReplicaGroup {
  private final ClusterDirectory config;
  private final CoordinatorClient client;
  private final GroupFiles files;
  private final List<SocksRelay> relays = new ArrayList<>();
  private final Map<String, FarmProcess> processes = new TreeMap<>();
  private volatile BiPredicate<String, String> isBlocked = (from, to) -> false;

  ReplicaGroup(Path directory, int replicaCount, Duration leaseTimeout) throws IOException {
    List<Member> members = ClusterInitializer.allocateLoopbackMembers(replicaCount);
    config =
        ClusterInitializer.initializeDirectory(
            directory.resolve("config"), ClusterConfig.forMembers(members, false));
    client = config.openClient(Role.ADMIN).withRetryTimeout(FaultRun.TIMEOUT);
    files = new GroupFiles(directory);
    List<Peer> peers = members.stream().map(ClusterConfig::convertToPeer).toList();
    for (Member member : members) {
      String id = member.id();
      SocksRelay relay = new SocksRelay(id, peers, (from, to) -> isBlocked.test(from, to));
      relays.add(relay);
      processes.put(
          id,
          new FarmProcess(
              directory.resolve(id + ".log"),
              "-DsocksProxyHost=127.0.0.1 -DsocksNonProxyHosts= -DsocksProxyPort="
                  + relay.getPort(),
              "coordinator",
              "--config",
              config.path(),
              "--id",
              id,
              "--data",
              files.getDisk(id),
              "--lease-timeout",
              leaseTimeout.toSeconds() + "s",
              "--snapshot-interval",
              150));
    }
  }

  /** Starts the stopped replicas, and waits until all are open. */
  void startReplicas() throws IOException {
    for (FarmProcess process : processes.values()) {
      process.startProcess();
    }
    FaultRun.awaitCondition()
        .until(
            client::probeReplicas,
            replicas ->
                replicas.stream()
                    .allMatch(
                        replica ->
                            replica.state() == ReplicaSummary.State.LEADER
                                || replica.state() == ReplicaSummary.State.FOLLOWER));
  }

  /** Returns the largest minority, which has the leader if and only if {@code hasLeader}. */
  List<String> chooseMinority(boolean hasLeader, Random random) {
    String leaderId =
        FaultRun.awaitCondition()
            .until(
                () ->
                    client.probeReplicas().stream()
                        .filter(replica -> replica.state() == ReplicaSummary.State.LEADER)
                        .toList(),
                leaders -> leaders.size() == 1)
            .get(0)
            .id();
    List<String> ids = new ArrayList<>(processes.keySet());
    ids.remove(leaderId);
    Collections.shuffle(ids, random);
    if (hasLeader) {
      ids.add(0, leaderId);
    }
    return ids.subList(0, processes.size() / 2);
  }

  ReplicaSummary.State probeState(String id) throws InterruptedException {
    return client.probeReplicas().stream()
        .filter(replica -> replica.id().equals(id))
        .map(ReplicaSummary::state)
        .findAny()
        .orElse(ReplicaSummary.State.UNREACHABLE);
  }

  void setBlockedLinks(BiPredicate<String, String> blocked) {
    isBlocked = blocked;
  }

  Set<String> listIds() {
    return processes.keySet();
  }

  FarmProcess getProcess(String id) {
    return processes.get(id);
  }

  GroupFiles getFiles() {
    return files;
  }

  Path getConfigDirectory() {
    return config.path();
  }

  CoordinatorClient getClient() {
    return client;
  }

  void stopGroup() throws IOException, InterruptedException {
    for (FarmProcess process : processes.values()) {
      process.killProcess();
    }
    for (SocksRelay relay : relays) {
      relay.close();
    }
  }
}
