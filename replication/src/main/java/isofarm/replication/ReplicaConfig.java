package isofarm.replication;

import isofarm.replication.tls.TlsFiles;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * The configuration of one replica.
 *
 * @param id this replica's id, which must occur in {@code peers}
 * @param peers the initial members, including this replica; a membership in the log overrides their
 *     ids, but not the addresses of the ids that it shares with them
 * @param dataDirectory the directory for the log, snapshots and blobs; created if absent
 * @param bindAddress the local address of the peer port
 * @param tls this host's credentials; peers always use mutual TLS, on loopback too
 * @param tuning timeouts and budgets
 */
public record ReplicaConfig(
    String id,
    List<Peer> peers,
    Path dataDirectory,
    InetSocketAddress bindAddress,
    TlsFiles tls,
    ReplicaTuning tuning) {

  public ReplicaConfig {
    peers = List.copyOf(peers);
    if (peers.stream().map(Peer::id).distinct().count() != peers.size()) {
      throw new IllegalArgumentException("peers contains a duplicate id: " + peers);
    }
    if (peers.stream().noneMatch(peer -> peer.id().equals(id))) {
      throw new IllegalArgumentException("replica id " + id + " is not in peers " + peers);
    }
  }

  /** Returns {@code member} at its configured address, so that a group can move with its disks. */
  public Peer resolveAddress(Peer member) {
    return peers.stream().filter(peer -> peer.id().equals(member.id())).findAny().orElse(member);
  }
}
