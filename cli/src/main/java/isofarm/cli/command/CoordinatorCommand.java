package isofarm.cli.command;

import isofarm.api.status.Member;
import isofarm.base.InvalidInputException;
import isofarm.cli.ExitCodes;
import isofarm.cli.ShutdownHooks;
import isofarm.coordinator.Coordinator;
import isofarm.coordinator.CoordinatorSettings;
import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.ClusterInitializer;
import isofarm.replication.ReplicaTuning;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code isofarm coordinator}. */
@Command(
    description = {
      "Run one coordinator replica until it is stopped.",
      "Without a configuration, it creates one for a single replica on loopback."
    })
public final class CoordinatorCommand implements Callable<Integer> {
  /** Replicas without TLS are on one machine, where they compete with workers for its cores. */
  private static final Duration LOOPBACK_ELECTION_TIMEOUT = Duration.ofMillis(800);

  private static final Duration MIN_LEASE_TIMEOUT = Duration.ofSeconds(1);

  @Option(
      names = "--config",
      paramLabel = "DIR",
      defaultValue = ClusterOptions.DEFAULT_DIRECTORY,
      description = ClusterOptions.DIRECTORY_DESCRIPTION)
  private Path configDirectory = Path.of("");

  @Option(
      names = "--id",
      description = "The replica to run (default: the only one whose key is in the configuration).")
  private @Nullable String replicaId;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      converter = OutputDirectory.class,
      description = "The data directory (default: data/ID in the configuration directory).")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "The local address to listen on (default: the replica's host).")
  private @Nullable String bindHost;

  @Option(
      names = "--bind-api-port",
      paramLabel = "PORT",
      converter = PortNumber.class,
      description = "The local API port, if a proxy forwards the configured one.")
  private @Nullable Integer apiPort;

  @Option(
      names = "--bind-peer-port",
      paramLabel = "PORT",
      converter = PortNumber.class,
      description = "The local peer port, if a proxy forwards the configured one.")
  private @Nullable Integer peerPort;

  @Option(
      names = "--lease-timeout",
      paramLabel = "D",
      description = "The silence after which a worker loses its tasks (default: 60s).")
  private Duration leaseTimeout = Timeouts.DEFAULT.lease();

  @Option(
      names = "--progress-timeout",
      paramLabel = "D",
      description = "The time without progress after which a task is reassigned (default: 10m).")
  private Duration progressTimeout = Timeouts.DEFAULT.progress();

  @Option(
      names = "--bundle-retention",
      paramLabel = "D",
      description = "The age at which a bundle that nothing needs is deleted (default: 7d).")
  private Duration bundleRetention = Timeouts.DEFAULT.bundleRetention();

  @Option(
      names = "--snapshot-interval",
      paramLabel = "N",
      description = "The number of log entries between snapshots (default: ${DEFAULT-VALUE}).")
  private long snapshotInterval = ReplicaTuning.DEFAULT.snapshotIntervalEntries();

  /**
   * A benchmark that runs a night in seconds shortens the wait for the deletion of unused blobs.
   */
  @Option(names = "--collection-interval", hidden = true)
  private Duration collectionInterval = ReplicaTuning.DEFAULT.collectionInterval();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (leaseTimeout.compareTo(MIN_LEASE_TIMEOUT) < 0 || snapshotInterval < 1) {
      throw new InvalidInputException(
          "--lease-timeout must be at least 1s, and --snapshot-interval at least 1");
    }
    if (progressTimeout.isZero()) {
      throw new InvalidInputException("--progress-timeout must be above 0");
    }
    Coordinator coordinator = Coordinator.startCoordinator(createSettings(openDirectory()));
    ShutdownHooks.addHook(coordinator::prepareExit);
    new CountDownLatch(1).await();
    return ExitCodes.NO_ANOMALY;
  }

  private ClusterDirectory openDirectory() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(configDirectory);
    if (!directory.isInitialized() && replicaId == null) {
      try {
        OutputDirectory.validateDirectory(configDirectory);
      } catch (CommandLine.TypeConversionException e) {
        throw new InvalidInputException("--config: " + e.getMessage(), e);
      }
      Member member =
          new Member(
              "r1",
              "127.0.0.1",
              Objects.requireNonNullElse(apiPort, ClusterInitializer.DEFAULT_API_PORT),
              Objects.requireNonNullElse(peerPort, ClusterInitializer.DEFAULT_PEER_PORT));
      ClusterInitializer.initializeDirectory(
          configDirectory, ClusterConfig.forMembers(List.of(member), false));
      System.err.println(
          "Created a single-replica configuration and its tokens in " + configDirectory);
    }
    return directory;
  }

  private CoordinatorSettings createSettings(ClusterDirectory directory) throws IOException {
    ClusterConfig config = directory.readConfig();
    Member member =
        replicaId == null ? findOwnMember(directory, config) : config.getMember(replicaId);
    InetAddress address = resolveBindAddress(member);
    ReplicaTuning defaults = ReplicaTuning.DEFAULT;
    return new CoordinatorSettings(
        directory,
        member.id(),
        Objects.requireNonNullElse(
            dataDirectory, configDirectory.resolve("data").resolve(member.id())),
        new InetSocketAddress(address, Objects.requireNonNullElse(apiPort, member.apiPort())),
        new InetSocketAddress(address, Objects.requireNonNullElse(peerPort, member.peerPort())),
        new Timeouts(leaseTimeout, progressTimeout, bundleRetention),
        new ReplicaTuning(
            directory.readConfig().tls() ? defaults.electionTimeout() : LOOPBACK_ELECTION_TIMEOUT,
            snapshotInterval,
            collectionInterval,
            defaults.scrubInterval(),
            defaults.reservedBytes()));
  }

  private InetAddress resolveBindAddress(Member member) {
    String host = Objects.requireNonNullElse(bindHost, member.host());
    try {
      InetAddress address = InetAddress.getByName(host);
      // Debian maps a machine's own name to 127.0.1.1, at which no other machine reaches it.
      boolean isOwnName =
          bindHost == null && address.isLoopbackAddress() && !ClusterConfig.isLoopback(host);
      return isOwnName ? new InetSocketAddress(0).getAddress() : address;
    } catch (UnknownHostException e) {
      throw new InvalidInputException("cannot resolve host '" + host + "'; pass --bind", e);
    }
  }

  private static Member findOwnMember(ClusterDirectory directory, ClusterConfig config) {
    List<Member> candidates =
        config.members().stream()
            .filter(member -> Files.exists(directory.getTlsFiles(member.id()).privateKey()))
            .toList();
    if (candidates.size() != 1) {
      throw new InvalidInputException(
          directory.path()
              + " has the keys of "
              + candidates.size()
              + " replicas; pass --id, or a replica's own directory");
    }
    return candidates.get(0);
  }
}
