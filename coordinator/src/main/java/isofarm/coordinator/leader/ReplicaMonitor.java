package isofarm.coordinator.leader;

import static java.util.Objects.requireNonNull;

import isofarm.api.CoordinatorClient;
import isofarm.api.status.ClusterStatus;
import isofarm.api.status.ReplicaSummary;
import isofarm.replication.ReplicaStatus;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Describes this replica, and asks the others to describe themselves. */
public final class ReplicaMonitor {
  private static final long PROBE_TIMEOUT_SECONDS = 2;

  private final ReplicatedState state;
  private final CoordinatorClient peerClient;

  ReplicaMonitor(ReplicatedState state, CoordinatorClient peerClient) {
    this.state = state;
    this.peerClient = peerClient;
  }

  public ReplicaSummary describeReplica() {
    ReplicaStatus status = state.getReplica().getStatus();
    ReplicaStatus.DiskUsage disk = status.disk();
    return new ReplicaSummary(
        status.id(),
        requireNonNull(state.listEndpoints(status).get(status.id())),
        status.isOpen()
            ? ReplicaSummary.State.valueOf(status.role().name())
            : ReplicaSummary.State.CLOSED,
        status.term(),
        state.findLeader(),
        status.waitingFor(),
        status.appliedIndex(),
        status.missingBlobCount(),
        disk.logBytes() + disk.blobBytes(),
        disk.freeBytes(),
        disk.growthBytesPerHour());
  }

  public ClusterStatus describeCluster() {
    ReplicaStatus status = state.getReplica().getStatus();
    List<CompletableFuture<ReplicaSummary>> probes = new ArrayList<>();
    state
        .listEndpoints(status)
        .forEach(
            (id, endpoint) -> {
              if (id.equals(status.id())) {
                probes.add(CompletableFuture.completedFuture(describeReplica()));
              } else if (status.members().stream().anyMatch(peer -> peer.id().equals(id))) {
                probes.add(probeReplica(id, endpoint));
              }
            });
    List<ReplicaSummary> replicas = probes.stream().map(CompletableFuture::join).toList();
    return state.readLocal(
        view ->
            new ClusterStatus(
                replicas, view.getReports().listWorkers(), view.getReports().listCampaigns()));
  }

  private CompletableFuture<ReplicaSummary> probeReplica(String id, URI endpoint) {
    return peerClient
        .probeReplica(endpoint)
        .orTimeout(PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(
            unused -> ReplicaSummary.describeUnreachable(id, endpoint, "no reply at " + endpoint));
  }
}
