package isofarm.coordinator;

import isofarm.api.status.Member;
import isofarm.base.InvalidInputException;
import isofarm.base.TimeSource;
import isofarm.coordinator.http.ApiServer;
import isofarm.coordinator.http.Authenticator;
import isofarm.coordinator.leader.LeaderLoop;
import isofarm.coordinator.leader.ReplicatedState;
import isofarm.coordinator.leader.Services;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import isofarm.coordinator.state.StateMachine;
import isofarm.replication.Replica;
import isofarm.replication.ReplicaConfig;
import isofarm.replication.server.RaftReplica;
import isofarm.replication.tls.TlsFiles;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running replica with its HTTP server. */
public final class Coordinator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  private final Replica replica;
  private final ScheduledExecutorService leaderLoop;
  private final ApiServer server;

  private Coordinator(Replica replica, ScheduledExecutorService leaderLoop, ApiServer server) {
    this.replica = replica;
    this.leaderLoop = leaderLoop;
    this.server = server;
  }

  /** Starts a replica, and returns once it listens. It answers after its recovery gate opens. */
  public static Coordinator startCoordinator(CoordinatorSettings settings) throws IOException {
    ClusterDirectory directory = settings.directory();
    ClusterConfig config = directory.readConfig();
    Member member = config.getMember(settings.replicaId());
    if (!config.tls() && !settings.apiAddress().getAddress().isLoopbackAddress()) {
      throw new InvalidInputException(
          "binding to "
              + settings.apiAddress().getHostString()
              + " requires TLS; create the configuration with `isofarm init --hosts`");
    }
    TlsFiles tls = directory.getTlsFiles(member.id());
    Authenticator authenticator = Authenticator.loadTokens(directory);
    StateMachine machine = new StateMachine();
    Replica replica =
        RaftReplica.startReplica(
            new ReplicaConfig(
                member.id(),
                config.members().stream().map(ClusterConfig::convertToPeer).toList(),
                settings.dataDirectory(),
                settings.peerAddress(),
                tls,
                settings.tuning()),
            machine);
    try {
      Services services =
          Services.createServices(
              new ReplicatedState(replica, machine, config, TimeSource.SYSTEM, settings.timeouts()),
              config,
              directory.openClient(Role.TRIAGE));
      ApiServer server =
          ApiServer.startServer(
              services,
              authenticator,
              settings.apiAddress(),
              config.tls() ? tls.loadContext() : null);
      LOG.info("replica {} listens at {}", member.id(), config.formatEndpoint(member));
      return new Coordinator(replica, startLoop(new LeaderLoop(services)), server);
    } catch (IOException | RuntimeException e) {
      replica.close();
      throw e;
    }
  }

  private static ScheduledExecutorService startLoop(LeaderLoop loop) {
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "leader-loop"));
    Runnable iteration =
        () -> {
          try {
            loop.runIteration();
          } catch (RuntimeException e) {
            LOG.error("the leader loop failed, and continues", e);
          }
        };
    Future<?> unused =
        executor.scheduleWithFixedDelay(
            iteration, 0, LeaderLoop.PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    return executor;
  }

  public Replica getReplica() {
    return replica;
  }

  /**
   * Closes the coordinator, but returns once the snapshot is written. Ratis then takes up to a
   * second to stop its idle log thread, which a process that exits need not await.
   */
  public void prepareExit() {
    leaderLoop.shutdownNow();
    server.close();
    boolean isSaved = replica.prepareExit().handle((reply, failure) -> failure == null).join();
    CompletableFuture<Void> closing = CompletableFuture.runAsync(replica::close);
    if (!isSaved) {
      closing.join();
    }
  }

  @Override
  public void close() {
    leaderLoop.shutdownNow();
    server.close();
    replica.close();
  }
}
