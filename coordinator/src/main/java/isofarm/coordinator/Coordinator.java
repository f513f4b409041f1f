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
import isofarm.coordinator.setup.GrowthRecord;
import isofarm.coordinator.setup.Role;
import isofarm.coordinator.state.StateMachine;
import isofarm.replication.Replica;
import isofarm.replication.ReplicaConfig;
import isofarm.replication.ReplicaStatus;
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

  /** Short enough for the cluster of {@code isofarm run}, which lives for one campaign. */
  private static final long ARCHIVE_INTERVAL_SECONDS = 10;

  private final Replica replica;
  private final Services services;
  private final ScheduledExecutorService scheduler;
  private final Future<?> leaderLoop;
  private final ScheduledExecutorService archiver =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "archiver"));
  private final ApiServer server;

  private Coordinator(
      Replica replica, ScheduledExecutorService scheduler, Services services, ApiServer server) {
    this.replica = replica;
    this.services = services;
    this.scheduler = scheduler;
    this.leaderLoop = startLoop(scheduler, new LeaderLoop(services));
    Future<?> unused =
        archiver.scheduleWithFixedDelay(
            this::archiveDueCampaigns,
            ARCHIVE_INTERVAL_SECONDS,
            ARCHIVE_INTERVAL_SECONDS,
            TimeUnit.SECONDS);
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
    GrowthRecord growth = new GrowthRecord(directory, config);
    Replica replica =
        RaftReplica.startReplica(
            new ReplicaConfig(
                member.id(),
                growth.getPeers(),
                settings.dataDirectory(),
                settings.peerAddress(),
                tls,
                settings.tuning()),
            machine);
    ScheduledExecutorService scheduler =
        Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "scheduler"));
    try {
      Services services =
          Services.createServices(
              new ReplicatedState(
                  replica, machine, config, TimeSource.SYSTEM, settings.timeouts(), scheduler),
              config,
              directory.openClient(Role.TRIAGE));
      ApiServer server =
          ApiServer.startServer(
              services,
              authenticator,
              settings.apiAddress(),
              config.tls() ? tls.loadContext() : null);
      Future<?> unused =
          scheduler.scheduleWithFixedDelay(
              () -> {
                ReplicaStatus status = replica.getStatus();
                if (status.isOpen()) {
                  growth.recordMembers(status.members());
                }
              },
              0,
              LeaderLoop.PERIOD.toMillis(),
              TimeUnit.MILLISECONDS);
      LOG.info("replica {} listens at {}", member.id(), config.formatEndpoint(member));
      return new Coordinator(replica, scheduler, services, server);
    } catch (IOException | RuntimeException e) {
      replica.close();
      scheduler.shutdown();
      throw e;
    }
  }

  private static Future<?> startLoop(ScheduledExecutorService scheduler, LeaderLoop loop) {
    Runnable iteration =
        () -> {
          try {
            loop.runIteration();
          } catch (RuntimeException e) {
            LOG.error("the leader loop failed, and continues", e);
          }
        };
    return scheduler.scheduleWithFixedDelay(
        iteration, 0, LeaderLoop.PERIOD.toMillis(), TimeUnit.MILLISECONDS);
  }

  synchronized void archiveDueCampaigns() {
    try {
      while (replica.getStatus().isOpenLeader() && services.archives().archiveDueCampaign()) {
        LOG.debug("archived a campaign");
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot archive a campaign, which stays in memory: {}", e.toString());
    }
  }

  public Replica getReplica() {
    return replica;
  }

  /**
   * Closes the coordinator, but returns once the snapshot is written. Ratis then takes up to a
   * second to stop its idle log thread, which a process that exits need not await.
   */
  public void prepareExit() {
    leaderLoop.cancel(false);
    archiver.shutdownNow();
    server.close();
    boolean isSaved = replica.prepareExit().handle((reply, failure) -> failure == null).join();
    CompletableFuture<Void> closing =
        CompletableFuture.runAsync(replica::close).thenRun(scheduler::shutdown);
    if (!isSaved) {
      closing.join();
    }
  }

  @Override
  public void close() {
    leaderLoop.cancel(false);
    archiver.shutdownNow();
    server.close();
    replica.close();
    // Requests wait for futures that the scheduler completes, so it stops last.
    scheduler.shutdown();
  }
}
