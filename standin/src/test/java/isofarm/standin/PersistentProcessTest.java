package isofarm.standin;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills real processes of the persistent engines. */
class PersistentProcessTest {
  private static final String LARGE_VALUE = "v".repeat(60_000);

  @TempDir Path directory;

  private final List<StandinProcess> processes = new ArrayList<>();

  /** Bound sockets that reserve the peer ports without listening. */
  private final List<Socket> reservations = new ArrayList<>();

  @AfterEach
  void stopProcesses() throws IOException {
    for (StandinProcess process : processes) {
      process.close();
    }
    for (Socket reservation : reservations) {
      reservation.close();
    }
  }

  @Test
  void durableEngineRecoversCheckpointAndLog() throws IOException {
    RespClient client = startProcess(directory, "--engine=durable").openConnection();
    commitStatement(client, "PUT", "x", LARGE_VALUE);
    assertThat(client.executeRequest("MAINTAIN", "checkpoint")).isEqualTo("+OK");
    commitStatement(client, "PUT", "y", "2");
    client.executeRequest("BEGIN", "serializable");
    client.executeRequest("PUT", "z", "uncommitted");
    processes.get(0).close();

    client = startProcess(directory, "--engine=durable").openConnection();
    assertThat(commitStatement(client, "SCAN", "a", "zz")).isEqualTo("[x " + LARGE_VALUE + " y 2]");
  }

  @Test
  void replicatedEngineFailsOverAndCatchesUp() throws IOException {
    for (int node = 1; node <= 3; node++) {
      Socket reservation = new Socket();
      reservations.add(reservation);
      reservation.setReuseAddress(true);
      reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }
    List<StandinProcess> nodes = List.of(startNode(1), startNode(2), startNode(3));
    RespClient client = nodes.get(2).openConnection();
    commitStatement(client, "PUT", "z", "removed");
    assertThat(client.executeRequest("RESET")).isEqualTo("+OK");
    commitStatement(client, "PUT", "x", LARGE_VALUE);
    nodes.get(0).close();
    commitStatement(client, "PUT", "y", "2");
    nodes.get(1).close();

    assertThat(commitStatement(startNode(1).openConnection(), "SCAN", "a", "zz"))
        .isEqualTo("[x " + LARGE_VALUE + " y 2]");
  }

  private StandinProcess startNode(int node) throws IOException {
    return startProcess(
        directory.resolve("node-" + node),
        "--engine=replicated",
        "--node=" + node,
        "--peer-port=" + reservations.get(node - 1).getLocalPort(),
        reservations.stream()
            .map(socket -> "127.0.0.1:" + socket.getLocalPort())
            .collect(joining(",", "--peers=", "")));
  }

  private StandinProcess startProcess(Path dataDirectory, String... arguments) throws IOException {
    processes.add(new StandinProcess(dataDirectory, arguments));
    return processes.get(processes.size() - 1);
  }

  /** Repeats a transaction of one idempotent statement until it commits, and returns its reply. */
  private static String commitStatement(RespClient client, String... request) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .pollDelay(Duration.ZERO)
        .until(
            () ->
                List.of(
                    client.executeRequest("BEGIN", "serializable"),
                    client.executeRequest(request),
                    client.executeRequest("COMMIT")),
            replies -> replies.get(2).equals("+OK"))
        .get(1);
  }
}
