package isofarm.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The protocol over real sockets. */
class ServerProcessTest {
  @TempDir Path dataDirectory;

  @Test
  void servesPipelinedAndFragmentedRequestsWithBinaryKeys() throws IOException {
    String key = "\0\r\n\u00ff";
    try (StandinProcess standin = new StandinProcess(dataDirectory)) {
      RespClient client = standin.openConnection();
      client.sendBytes(
          RespClient.encodeRequest("begin", "serializable")
              + RespClient.encodeRequest("PUT", key, ""));
      assertThat(List.of(client.readReply(), client.readReply())).containsOnly("+OK");
      String request = RespClient.encodeRequest("SCAN", "", "\u00ff");
      for (int index = 0; index < request.length(); index++) {
        client.sendBytes(request.substring(index, index + 1));
      }
      assertThat(client.readReply()).isEqualTo("[" + key + " ]");
      assertThat(client.executeRequest("no\r\nsuch")).isEqualTo("-ERR unknown command 'no  such'");
    }
  }

  @Test
  void replyLargerThanSocketBufferArrivesCompletely() throws IOException {
    String value = "v".repeat(64 << 10);
    try (StandinProcess standin = new StandinProcess(dataDirectory)) {
      RespClient client = standin.openConnection();
      client.executeRequest("BEGIN", "serializable");
      List<String> expectedRows = new ArrayList<>();
      for (int index = 100; index < 300; index++) {
        client.executeRequest("PUT", "k" + index, value);
        expectedRows.add("k" + index + " " + value);
      }
      assertThat(
              client
                  .executeRequest("SCAN", "k", "l")
                  .equals("[" + String.join(" ", expectedRows) + "]"))
          .isTrue();
      assertThat(client.executeRequest("COMMIT")).isEqualTo("+OK");
    }
  }

  @Test
  void closedConnectionRollsBackAndUnblocksWaiter() throws IOException {
    try (StandinProcess standin = new StandinProcess(dataDirectory, "--engine", "locking")) {
      RespClient holder = standin.openConnection();
      holder.executeRequest("BEGIN", "serializable");
      holder.executeRequest("PUT", "x", "1");
      RespClient waiter = standin.openConnection();
      waiter.executeRequest("BEGIN", "serializable");
      waiter.sendBytes(RespClient.encodeRequest("GET", "x"));
      RespClient probe = standin.openConnection();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> probe.executeRequest("WAITS").equals("[:2 :1]"));
      holder.socket.close();
      assertThat(waiter.readReply()).isEqualTo("nil");
      assertThat(probe.executeRequest("WAITS")).isEqualTo("[]");
    }
  }

  @Test
  void malformedInputClosesOnlyItsConnection() throws IOException {
    try (StandinProcess standin = new StandinProcess(dataDirectory)) {
      for (String input :
          List.of("PING\r\n", "*0\r\n", "*1\r\n$99999999999\r\n", "*1\r\n$1\r\nabc\r\n")) {
        RespClient client = standin.openConnection();
        client.sendBytes(input);
        assertThat(client.readReply()).startsWith("-ERR protocol error");
        assertThatThrownBy(client::readReply).isInstanceOf(IOException.class);
      }
      assertThat(standin.openConnection().executeRequest("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void omittedFeatureIsNeitherListedNorServed() throws IOException {
    try (StandinProcess standin = new StandinProcess(dataDirectory, "--features", "scan,append")) {
      RespClient client = standin.openConnection();
      assertThat(client.executeRequest("FEATURES")).isEqualTo("[append scan]");
      assertThat(client.executeRequest("WAITS")).isEqualTo("-ERR unknown command 'WAITS'");
    }
  }

  @Test
  void writesStatisticsAndExitsOnSigterm() throws Exception {
    try (StandinProcess standin = new StandinProcess(dataDirectory)) {
      standin.openConnection().executeRequest("PING");
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(dataDirectory.resolve("statistics.txt"))
                      .hasContent("request_count 1"));
      standin.process.destroy();
      assertThat(standin.process.waitFor(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void invalidUsageExitsWithOneMessage() throws Exception {
    try (StandinProcess standin = new StandinProcess(dataDirectory, "--bug", "typo")) {
      assertThat(standin.process.errorReader(UTF_8).lines())
          .containsExactly("standin: unknown --bug 'typo'; --list-bugs prints the names");
      assertThat(standin.process.waitFor()).isEqualTo(2);
    }
  }

  @Test
  void listsEveryBugWithItsAlias() throws IOException {
    try (StandinProcess standin = new StandinProcess(dataDirectory, "--list-bugs")) {
      List<String> lines = standin.process.inputReader(UTF_8).lines().toList();
      assertThat(lines)
          .hasSize(76)
          .contains("write-skew\tserializable\tserializable\tserializable\twrite-skew\t4\t2");
      assertThat(lines).anyMatch(line -> line.matches("log-gap-padded\t.*\treserved-22\t.*"));
    }
  }
}
