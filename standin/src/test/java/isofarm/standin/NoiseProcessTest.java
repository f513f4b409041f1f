package isofarm.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each noise switch. Noise is unseeded, so every statistical bound fails with probability below
 * 1e-9.
 */
class NoiseProcessTest {
  @TempDir Path dataDirectory;

  @ParameterizedTest
  @ValueSource(ints = {3, 10, 30})
  void driftIsThePercentageOfShortReplaysThatDiverge(int percentage) throws IOException {
    int replayCount = Integer.getInteger("standin.replayCount", 2000);
    try (StandinProcess standin =
        new StandinProcess(dataDirectory, "--drift", Integer.toString(percentage))) {
      RespClient client = standin.openConnection();
      int divergedCount = 0;
      for (int replay = 0; replay < replayCount; replay++) {
        if (!executeTransaction(client, "x") || !executeTransaction(client, "y")) {
          divergedCount++;
        }
      }
      System.out.printf(
          "--drift %d: %d of %d replays diverged%n", percentage, divergedCount, replayCount);
      double expectedCount = replayCount * percentage / 100.0;
      assertThat(Math.abs(divergedCount - expectedCount)).isLessThan(7 * Math.sqrt(expectedCount));
    }
  }

  /** Sends five statements and returns whether all succeeded. */
  private static boolean executeTransaction(RespClient client, String writtenKey)
      throws IOException {
    for (String request :
        List.of("BEGIN serializable", "GET x", "GET y", "PUT " + writtenKey + " 1", "COMMIT")) {
      if (client.executeRequest(request.split(" ")).startsWith("-ABORTED")) {
        return false;
      }
    }
    return true;
  }

  @Test
  void unknownCommitMayOrMayNotApply() throws IOException {
    try (StandinProcess standin =
        new StandinProcess(dataDirectory, "--unknown-commits", "100", "--background-gc", "1ms")) {
      RespClient client = standin.openConnection();
      Set<String> observedValues = new HashSet<>();
      for (int index = 0; index < 64; index++) {
        client.executeRequest("BEGIN", "serializable");
        observedValues.add(client.executeRequest("GET", "k" + index));
        client.executeRequest("PUT", "k" + (index + 1), "written");
        assertThat(client.executeRequest("COMMIT")).startsWith("-UNKNOWN");
      }
      assertThat(observedValues).containsExactlyInAnyOrder("nil", "written");
    }
  }

  @Test
  void lifetimeLimitAbortsTransactionAndReleasesItsLocks() throws IOException {
    try (StandinProcess standin =
        new StandinProcess(
            dataDirectory, "--engine", "locking", "--transaction-lifetime", "200ms")) {
      RespClient holder = standin.openConnection();
      holder.executeRequest("BEGIN", "serializable");
      holder.executeRequest("PUT", "x", "1");
      RespClient waiter = standin.openConnection();
      waiter.executeRequest("BEGIN", "serializable");
      assertThat(waiter.executeRequest("GET", "x"))
          .isIn("nil", "-ABORTED transaction lifetime exceeded");
      assertThat(holder.executeRequest("COMMIT")).startsWith("-");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--statement-delay 300ms", "--slow-statements 100 --slow-delay 0.3s"})
  void statementTakesAtLeastItsDelay(String arguments) throws IOException {
    try (StandinProcess standin = new StandinProcess(dataDirectory, arguments.split(" "))) {
      RespClient client = standin.openConnection();
      long startNanos = System.nanoTime();
      assertThat(client.executeRequest("BEGIN", "serializable")).isEqualTo("+OK");
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(Duration.ofMillis(300));
    }
  }

  @Test
  void startTakesAtLeastItsDelay() throws IOException {
    long startNanos = System.nanoTime();
    try (StandinProcess standin = new StandinProcess(dataDirectory, "--start-delay", "1s")) {
      assertThat(standin.openConnection().executeRequest("PING")).isEqualTo("+PONG");
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }
  }

  @Test
  void droppedConnectionLeavesServerRunning() throws IOException {
    try (StandinProcess standin =
        new StandinProcess(dataDirectory, "--dropped-connections", "100")) {
      RespClient client = standin.openConnection();
      assertThatThrownBy(() -> client.executeRequest("BEGIN", "serializable"))
          .isInstanceOf(IOException.class);
      assertThat(standin.openConnection().executeRequest("RESET")).isEqualTo("+OK");
    }
  }

  @Test
  void crashEndsProcessWithLogLine() throws Exception {
    try (StandinProcess standin = new StandinProcess(dataDirectory, "--crashes", "100")) {
      standin.openConnection().sendBytes(RespClient.encodeRequest("BEGIN", "serializable"));
      assertThat(standin.process.errorReader(UTF_8).readLine()).contains("injected crash");
      assertThat(standin.process.waitFor()).isEqualTo(134);
    }
  }

  @Test
  void hangStopsEveryConnection() throws IOException {
    try (StandinProcess standin = new StandinProcess(dataDirectory, "--hangs", "100")) {
      standin.openConnection().sendBytes(RespClient.encodeRequest("BEGIN", "serializable"));
      assertThat(standin.process.errorReader(UTF_8).readLine()).contains("injected hang");
      RespClient probe = standin.openConnection();
      probe.socket.setSoTimeout(200);
      assertThatThrownBy(() -> probe.executeRequest("PING"))
          .isInstanceOf(SocketTimeoutException.class);
    }
  }
}
