package isofarm.coordinator;

import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.replication.ReplicaTuning;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/**
 * The settings of one coordinator process.
 *
 * @param apiAddress the local address of the HTTP server
 * @param peerAddress the local address for traffic between replicas
 */
public record CoordinatorSettings(
    ClusterDirectory directory,
    String replicaId,
    Path dataDirectory,
    InetSocketAddress apiAddress,
    InetSocketAddress peerAddress,
    Timeouts timeouts,
    ReplicaTuning tuning) {}
