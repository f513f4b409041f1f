package isofarm.benchmarks.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import isofarm.api.CoordinatorClient;
import isofarm.api.status.Member;
import isofarm.api.status.ReplicaSummary;
import isofarm.base.InconclusiveException;
import isofarm.benchmarks.Benchmarks;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.ClusterInitializer;
import isofarm.coordinator.setup.Role;
import isofarm.replication.tls.TlsFiles;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Coordinator processes of the packaged product, on loopback, in a temporary directory. */
final class CoordinatorProcesses implements AutoCloseable {
  static final Duration COLLECTION_INTERVAL = Duration.ofSeconds(15);

  final ClusterDirectory directory;
  final CoordinatorClient admin;
  private final Path root = Files.createTempDirectory("isofarm-coordinator-benchmark");
  private final Map<String, Process> processes = new TreeMap<>();
  private final Map<String, String> coresById = new TreeMap<>();
  private final HttpClient http;

  CoordinatorProcesses(int replicaCount, boolean usesTls, List<String> replicaCores)
      throws IOException, InterruptedException {
    ClusterConfig config =
        ClusterConfig.forMembers(ClusterInitializer.allocateLoopbackMembers(replicaCount), usesTls);
    directory = ClusterInitializer.initializeDirectory(root, config);
    admin = directory.openClient(Role.ADMIN).withRetryTimeout(Duration.ofMinutes(2));
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(TlsFiles.loadClientContext(directory.getAuthorityFile()))
            .build();
    for (int index = 0; index < replicaCores.size(); index++) {
      coresById.put(config.members().get(index).id(), replicaCores.get(index));
    }
    for (Member member : config.members()) {
      startReplica(member.id());
    }
    awaitOpenReplicas();
  }

  void startReplica(String id) throws IOException {
    List<String> command = new ArrayList<>();
    if (coresById.containsKey(id)) {
      command.addAll(List.of("taskset", "-c", coresById.get(id)));
    }
    command.addAll(
        List.of(
            Benchmarks.getLauncher().toString(),
            "coordinator",
            "--config",
            root.toString(),
            "--id",
            id,
            "--collection-interval=" + COLLECTION_INTERVAL.toSeconds() + "s",
            "--exit-on-stdin-close"));
    processes.put(
        id,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(root.resolve(id + ".log").toFile()))
            .start());
  }

  void awaitOpenReplicas() throws InterruptedException {
    Set<ReplicaSummary.State> openStates =
        Set.of(ReplicaSummary.State.LEADER, ReplicaSummary.State.FOLLOWER);
    while (!admin.probeReplicas().stream()
        .map(ReplicaSummary::state)
        .allMatch(openStates::contains)) {
      if (!processes.values().stream().allMatch(Process::isAlive)) {
        throw new InconclusiveException("a coordinator exited; its log is in " + root);
      }
      Thread.sleep(100);
    }
  }

  /** Kills every replica, and returns the time from their start to the first linearizable read. */
  double measureRestartSeconds() throws IOException, InterruptedException {
    List<String> ids = List.copyOf(processes.keySet());
    for (String id : ids) {
      killReplica(id);
    }
    long startNanos = System.nanoTime();
    for (String id : ids) {
      startReplica(id);
    }
    awaitOpenReplicas();
    admin.listCampaigns();
    return (System.nanoTime() - startNanos) / 1e9;
  }

  ReplicaSummary findLeader() throws InterruptedException {
    while (true) {
      for (ReplicaSummary replica : admin.getStatus().replicas()) {
        if (replica.state() == ReplicaSummary.State.LEADER) {
          return replica;
        }
      }
    }
  }

  void sendSignal(String id, String signal) throws IOException, InterruptedException {
    runCommand("sh", "-c", "kill -" + signal + " " + getProcess(id).pid());
  }

  /** Sends SIGTERM, after which each replica writes a snapshot, and waits for the exits. */
  void stopReplicas() throws InterruptedException {
    processes.values().forEach(process -> process.toHandle().destroy());
    for (Process process : processes.values()) {
      process.waitFor();
    }
  }

  double measureSnapshotMegabytes() throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
              .map(Path::toFile)
              .filter(file -> file.getName().startsWith("snapshot."))
              .max(Comparator.comparingLong(File::lastModified))
              .orElseThrow()
              .length()
          / 1e6;
    }
  }

  void killReplica(String id) throws InterruptedException {
    getProcess(id).destroyForcibly().waitFor();
  }

  double readCpuSeconds(String id) {
    return getProcess(id).info().totalCpuDuration().orElseThrow().toMillis() / 1000.0;
  }

  /** Returns the size of the live objects, after a full collection. */
  double measureLiveMegabytes(String id) throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String histogram =
        runCommand(jcmd, String.valueOf(getProcess(id).pid()), "GC.class_histogram").strip();
    return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1)) / 1e6;
  }

  double readResidentMegabytes(String id) throws IOException {
    String status = Files.readString(Path.of("/proc/" + getProcess(id).pid() + "/status"));
    return Long.parseLong(status.replaceAll("(?s).*VmRSS:\\s*(\\d+).*", "$1")) * 1024 / 1e6;
  }

  /** Returns, by HTTP status, the replies of all replicas since they started. */
  Map<String, Long> countReplies() throws IOException, InterruptedException {
    Map<String, Long> counts = new TreeMap<>();
    for (URI endpoint : directory.readConfig().listEndpoints()) {
      HttpRequest request =
          HttpRequest.newBuilder(endpoint.resolve("/metrics"))
              .header("Authorization", "Bearer " + readToken())
              .build();
      Pattern.compile("isofarm_http_requests_seconds_count\\{.*status=\"(\\d+)\"} (\\S+)")
          .matcher(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .results()
          .forEach(
              match ->
                  counts.merge(
                      match.group(1), (long) Double.parseDouble(match.group(2)), Long::sum));
    }
    return counts;
  }

  String readToken() throws IOException {
    return ClusterDirectory.readToken(directory.getTokenFile(Role.ADMIN));
  }

  @Override
  public void close() throws IOException {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private Process getProcess(String id) {
    return requireNonNull(processes.get(id));
  }

  private static String runCommand(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new InconclusiveException(String.join(" ", command) + " failed: " + output);
    }
    return output;
  }
}
