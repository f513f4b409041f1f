package isofarm.benchmarks.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.LoopbackPorts;
import isofarm.benchmarks.replication.BenchmarkReplica.Request;
import isofarm.replication.tls.CertificateAuthority;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.ratis.util.FileUtils;

/** A group of {@link BenchmarkReplica} processes in a temporary directory. */
final class BenchmarkGroup implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Path root = Files.createTempDirectory("isofarm-replication");
  private final List<String> ports = new ArrayList<>();
  private final Map<Integer, Process> processes = new TreeMap<>();

  BenchmarkGroup(int size) throws IOException {
    CertificateAuthority.openAuthority(root)
        .issueCertificate(root, "host", List.of(BenchmarkReplica.HOST));
    while (ports.size() < size) {
      ports.add(Integer.toString(LoopbackPorts.reservePort()));
    }
  }

  /**
   * Starts the stopped replicas with the coordinator's JVM options and waits until all are open.
   */
  void startAll() throws IOException, InterruptedException {
    for (int index = 0; index < ports.size(); index++) {
      if (!processes.containsKey(index)) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-XX:+UseG1GC", "-Xms64m", "-XX:-UsePerfData"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(BenchmarkReplica.class.getName(), root.toString(), "" + index));
        command.addAll(ports);
        Redirect log = Redirect.appendTo(root.resolve(index + ".log").toFile());
        processes.put(index, new ProcessBuilder(command).redirectError(log).start());
      }
    }
    for (int index : processes.keySet()) {
      awaitReply(List.of(index), Request.IS_OPEN, Boolean::parseBoolean);
    }
  }

  int awaitLeader() throws IOException, InterruptedException {
    return awaitReply(listRunning(), Request.IS_LEADER, Boolean::parseBoolean);
  }

  /** Polls {@code indexes}, and returns the first one whose reply is accepted. */
  int awaitReply(List<Integer> indexes, Request request, Predicate<String> accepted)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
      for (int index : indexes) {
        if (accepted.test(sendRequest(index, request, 0))) {
          return index;
        }
      }
      Thread.sleep(10);
    }
    throw new IOException("no accepted reply to " + request + " in " + TIMEOUT);
  }

  String sendRequest(int index, Request request, int argument) throws IOException {
    Process process = Objects.requireNonNull(processes.get(index));
    process.getOutputStream().write((request + " " + argument + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
    String reply = process.inputReader(UTF_8).readLine();
    if (reply == null) {
      throw new IOException("replica exited: " + Files.readString(root.resolve(index + ".log")));
    }
    return reply;
  }

  List<Integer> listRunning() {
    return List.copyOf(processes.keySet());
  }

  Duration sumCpuTime() {
    return processes.values().stream()
        .map(process -> process.info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  void killReplica(int index) {
    Objects.requireNonNull(processes.remove(index)).destroyForcibly().onExit().join();
  }

  @Override
  public void close() throws IOException {
    listRunning().forEach(this::killReplica);
    FileUtils.deleteFully(root);
  }
}
