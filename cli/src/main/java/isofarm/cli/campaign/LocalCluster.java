package isofarm.cli.campaign;

import isofarm.api.CoordinatorClient;
import isofarm.api.campaign.Submission;
import isofarm.api.status.Member;
import isofarm.base.DirectoryLocks;
import isofarm.cli.ShutdownHooks;
import isofarm.cli.TemporaryDirectory;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.ClusterInitializer;
import isofarm.coordinator.setup.Role;
import isofarm.replication.storage.DataDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Three coordinator processes and some workers on loopback. Their state is in one directory; their
 * secrets are not, so that the directory can be published.
 */
public final class LocalCluster implements CampaignFollower.Supervisor, AutoCloseable {
  private static final int REPLICA_COUNT = 3;

  /**
   * With less work than this for a worker's slots together, the optimizing compiler costs more CPU
   * time than it saves; see journal/run-start-time.md.
   */
  private static final Duration MIN_OPTIMIZED_SLOT_TIME = Duration.ofMinutes(6);

  /** Covers the stop of the workers, a restart of the replicas and the download of the findings. */
  private static final Duration FINAL_REPORT_TIMEOUT = Duration.ofMinutes(1);

  private final Path directory;
  private final FileChannel directoryLock;
  private final TemporaryDirectory configDirectory;
  private final List<ChildProcess> replicas = new ArrayList<>();
  private final List<ChildProcess> workers = new ArrayList<>();
  private final CompletableFuture<@Nullable Void> closed = new CompletableFuture<>();
  private volatile boolean defersExit;
  private volatile boolean isSignalled;
  private boolean isClosed;

  public LocalCluster(Path directory) throws IOException {
    DataDirectory.validatePath(directory);
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    directoryLock =
        DirectoryLocks.lockDirectory(
            directory, "another run uses " + directory + "; choose another --out");
    configDirectory = new TemporaryDirectory("isofarm-config");
    ShutdownHooks.addHook(this::handleSignal);
  }

  /** Returns whether {@code path} holds the state of this or of an earlier cluster. */
  static boolean isStateDirectory(Path path) {
    return Stream.of("lock", "r1.log", "w1.log").map(path::resolve).allMatch(Files::exists);
  }

  /** Starts the replicas and returns a client with the admin token. */
  public synchronized CoordinatorClient startReplicas(@Nullable String webhook) throws IOException {
    Map<String, String> environment = createUnoptimizedEnvironment();
    if (webhook != null) {
      environment.put(Submission.WEBHOOK_VARIABLE, webhook);
    }
    List<Member> members = ClusterInitializer.allocateLoopbackMembers(REPLICA_COUNT);
    ClusterDirectory cluster =
        ClusterInitializer.initializeDirectory(
            getConfigDirectory(), ClusterConfig.forMembers(members, false));
    for (Member member : members) {
      replicas.add(
          startChild("coordinator", member.id(), List.of("--id", member.id()), environment));
    }
    return cluster.openClient(Role.ADMIN);
  }

  /** Starts the workers with the additional environment variables {@code secrets}. */
  public synchronized void startWorkers(
      WorkerLayout layout, Duration duration, Map<String, String> secrets) throws IOException {
    boolean isShort =
        duration.compareTo(
                MIN_OPTIMIZED_SLOT_TIME.dividedBy(layout.slotCount() / layout.workerCount()))
            < 0;
    Map<String, String> environment = isShort ? createUnoptimizedEnvironment() : new HashMap<>();
    environment.putAll(secrets);
    for (int index = 0; index < layout.workerCount(); index++) {
      workers.add(
          startChild("worker", "w" + (index + 1), layout.listWorkerOptions(index), environment));
    }
  }

  /** Returns the directory to pass as {@code --config} to other commands while the cluster runs. */
  public Path getConfigDirectory() {
    return configDirectory.getPath();
  }

  /** Restarts the processes that died, or throws if one keeps failing. */
  @Override
  public synchronized void superviseProcesses() throws IOException, InterruptedException {
    while (isClosed) {
      // The shutdown hook has run, and the JVM is about to halt.
      wait();
    }
    if (isSignalled) {
      ChildProcess.stopProcesses(workers);
      workers.clear();
    }
    for (ChildProcess child : Stream.concat(replicas.stream(), workers.stream()).toList()) {
      child.restartIfExited();
    }
  }

  /**
   * Returns whether SIGINT or SIGTERM has arrived and the workers have stopped. After the first
   * call, a signal leaves the caller time to write its report and close this cluster.
   */
  @Override
  public synchronized boolean pollCancellation() {
    defersExit = true;
    return isSignalled && workers.isEmpty();
  }

  private void handleSignal() {
    isSignalled = true;
    if (defersExit && !closed.isDone()) {
      System.err.println("\nisofarm: stopping, and writing the report");
      closed.completeOnTimeout(null, FINAL_REPORT_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }
    close();
  }

  /** Returns a child's environment that turns off the JVM's optimizing compiler. */
  private static Map<String, String> createUnoptimizedEnvironment() {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.merge(
        "ISOFARM_JAVA_OPTS", "-XX:TieredStopAtLevel=1", (inherited, own) -> own + " " + inherited);
    return environment;
  }

  private ChildProcess startChild(
      String command, String name, List<Object> options, Map<String, String> environment)
      throws IOException {
    List<Object> arguments =
        new ArrayList<>(
            List.of(command, "--config", getConfigDirectory(), "--data", directory.resolve(name)));
    arguments.addAll(options);
    return new ChildProcess(
        command + " " + name, directory.resolve(name + ".log"), arguments, environment);
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    ChildProcess.stopProcesses(workers);
    ChildProcess.stopProcesses(replicas);
    try (directoryLock) {
      configDirectory.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      closed.complete(null);
    }
  }
}
