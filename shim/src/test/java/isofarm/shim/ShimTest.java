package isofarm.shim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import isofarm.shim.server.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.util.RedisInputStream;

@Timeout(120)
class ShimTest {
  private static final String BEGIN = "BEGIN read-committed";

  private final List<Client> clients = new ArrayList<>();
  private final LockingStore store = new LockingStore();
  private EventLoop server;
  private FutureTask<Void> serving;
  private Client control;
  private Client first;
  private Client second;

  @BeforeEach
  void startServer() throws IOException {
    server = Shim.createServer(store, 0);
    serving =
        new FutureTask<>(
            () -> {
              server.serveConnections();
              return null;
            });
    new Thread(serving).start();
    control = new Client();
    first = new Client();
    second = new Client();
  }

  @AfterEach
  void stopServer() throws Exception {
    server.stopServing();
    serving.get();
    for (Client client : clients) {
      client.socket.close();
    }
  }

  @Test
  void mapsExceptionsToErrorClasses() throws IOException {
    assertThat(first.callAll(BEGIN, "PUT x 1", "PUT conflict 1", "COMMIT"))
        .containsExactly("OK", "OK", "-ABORTED conflict", "-ERR COMMIT outside a transaction");
    assertThat(second.callAll(BEGIN, "PUT x 2", "PUT broken 1", "PUT lost 1", "COMMIT", BEGIN))
        .containsExactly(
            "OK",
            "OK",
            "-ERR java.lang.AssertionError: broken  page",
            "OK",
            "-UNKNOWN java.io.IOException: no acknowledgement",
            "OK");
  }

  @Test
  void repeatsACommitThatTheStoreAllowsToRetry() throws IOException {
    assertThat(first.callAll(BEGIN, "PUT retried 1", "COMMIT", BEGIN, "GET retried"))
        .containsExactly("OK", "OK", "OK", "OK", "1");
  }

  @Test
  void refusesInvalidRequests() throws IOException {
    assertThat(first.callAll("BEGIN serializable", "GET", "DELETE x", "RESUME", "ping"))
        .containsExactly(
            "-ERR level must be one of [read-committed]: serializable",
            "-ERR GET takes 1 arguments, not 0",
            "-ERR unknown command 'DELETE'",
            "-ERR no statement is paused",
            "PONG");
    assertThat(control.callCommand("BATCH :2\r\n*1\r\n"))
        .isEqualTo("-ERR protocol error: step 1 of BATCH is incomplete");
  }

  @Test
  void answersPipelinedRequestsInOrderWhenRepliesExceedSocketBuffer() throws IOException {
    String value = "v".repeat(500_000);
    first.callAll(BEGIN, "PUT x " + value);
    for (int index = 0; index < 40; index++) {
      first.sendCommand("GET x");
      first.sendCommand("PING");
    }
    for (int index = 0; index < 40; index++) {
      assertThat(first.readReply()).hasSameSizeAs(value);
      assertThat(first.readReply()).isEqualTo("PONG");
    }
  }

  @Test
  void unlistsWaiterBeforeHolderGetsItsReply() throws IOException {
    for (int round = 0; round < 300; round++) {
      blockSecondOnFirst();
      first.callCommand("COMMIT");
      assertThat(control.callCommand("WAITS")).isEqualTo("[]");
      assertThat(second.readReply()).isEqualTo("OK");
      second.callCommand("ROLLBACK");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {BEGIN, "MAINTAIN checkpoint"})
  void listsWaiterOutsideTransaction(String command) throws IOException {
    store.beginLock.acquireUninterruptibly();
    try {
      first.sendCommand(command);
      waitUntilListed(first);
    } finally {
      store.beginLock.release();
    }
    assertThat(first.readReply()).isEqualTo("OK");
  }

  @Test
  void disconnectCancelsBlockedStatementAndReleasesItsLocks() throws IOException {
    blockSecondOnFirst();
    second.socket.close();
    assertThat(first.callAll("PUT y 3", "COMMIT")).containsOnly("OK");
  }

  @Test
  @Timeout(30)
  void ignoredCancellationIsRepeated() throws IOException {
    store.ignoredInterruptCount.set(3);
    blockSecondOnFirst();
    second.socket.close();
    while (!control.callCommand("WAITS").equals("[]") || store.ignoredInterruptCount.get() >= 0) {
      assertThat(Thread.interrupted()).isFalse();
    }
    assertThat(first.callAll("PUT y 3", "COMMIT")).containsOnly("OK");
  }

  @Test
  void listsWaiterForMonitorOfPausedStatement() throws IOException {
    assertThat(first.callAll("YIELDS ON", BEGIN, "PUT x 1", "COMMIT", "GET x"))
        .endsWith("YIELD before-install", "-ERR only RESUME is valid while a statement is paused");
    assertThat(second.callAll(BEGIN, "GET x")).endsWith("null");
    second.sendCommand("COMMIT");
    waitUntilListed(second);
    assertThat(first.callCommand("RESUME")).isEqualTo("OK");
    assertThat(second.readReply()).isEqualTo("OK");
  }

  @Test
  void batchSkipsRestOfAbortedTransaction() throws IOException {
    first.callCommand(BEGIN);
    second.callCommand(BEGIN);
    List<Step> steps =
        List.of(
            new Step(first, "PUT conflict 1"),
            new Step(second, "PUT x 2"),
            new Step(first, "PUT x 1"),
            new Step(first, "COMMIT"),
            new Step(second, "COMMIT"),
            new Step(first, BEGIN),
            new Step(first, "GET x"));
    // A batch also ends at its timeout, so a stalled machine needs another attempt.
    await()
        .until(
            () -> {
              restartTransactions();
              return callBatch(steps);
            },
            "[-ABORTED conflict, OK, SKIPPED, SKIPPED, OK, OK, 2]"::equals);
  }

  @Test
  void batchEndsAtBlockedStepAndAtWakeUp() throws IOException {
    first.callAll(BEGIN, "PUT x 1");
    second.callCommand(BEGIN);
    control.sendWords(
        "BATCH", new Step(second, "PUT x 2").encodeStep() + new Step(first, "COMMIT").encodeStep());
    assertThat(control.readReply())
        .isIn("[PENDING, [" + second.sessionId + ", 0]]", "[PENDING, null]");
    waitUntilListed(second);
    assertThat(callBatch(List.of(new Step(second, "COMMIT")))).isEqualTo("[]");
    assertThat(callBatch(List.of(new Step(first, "COMMIT"), new Step(first, BEGIN))))
        .isIn("[OK]", "[PENDING]");
    assertThat(second.readReply()).isEqualTo("OK");
  }

  @Test
  void batchEndsAtPause() throws IOException {
    first.callAll("YIELDS ON", BEGIN);
    assertThat(callBatch(List.of(new Step(first, "COMMIT"), new Step(first, "RESUME"))))
        .isIn("[YIELD before-install]", "[PENDING]");
  }

  private void restartTransactions() throws IOException {
    first.callAll("ROLLBACK", BEGIN);
    second.callAll("ROLLBACK", BEGIN);
  }

  /**
   * Returns the reply to a batch of {@code steps}, without its waits, once its pending step has
   * replied.
   */
  private String callBatch(List<Step> steps) throws IOException {
    control.sendWords("BATCH", String.join("", steps.stream().map(Step::encodeStep).toList()));
    String reply = control.readReply().replaceFirst("(, )?(null|\\[[0-9, ]*])]$", "]");
    if (reply.endsWith("PENDING]")) {
      steps.get(reply.split(",", -1).length - 1).client().readReply();
    }
    return reply;
  }

  private void blockSecondOnFirst() throws IOException {
    first.callAll(BEGIN, "PUT x 1");
    second.callAll(BEGIN, "PUT y 2");
    second.sendCommand("PUT x 2");
    waitUntilListed(second);
  }

  private void waitUntilListed(Client waiter) {
    await()
        .atMost(Duration.ofSeconds(30))
        .pollInterval(Duration.ofMillis(1))
        .until(() -> control.callCommand("WAITS"), ("[" + waiter.sessionId + ", 0]")::equals);
  }

  private static String encodeRequest(String... words) {
    StringBuilder request = new StringBuilder("*" + words.length + "\r\n");
    for (String word : words) {
      request.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
    return request.toString();
  }

  private static String formatReply(Object reply) {
    if (reply instanceof List<?> elements) {
      return elements.stream().map(ShimTest::formatReply).toList().toString();
    } else if (reply instanceof JedisDataException error) {
      return "-" + error.getMessage();
    }
    return reply instanceof byte[] bytes ? new String(bytes, ISO_8859_1) : String.valueOf(reply);
  }

  private record Step(Client client, String line) {
    String encodeStep() {
      return ":" + client.sessionId + "\r\n" + encodeRequest(line.split(" ", -1));
    }
  }

  private final class Client {
    final Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    final String sessionId;
    private final RedisInputStream input = new RedisInputStream(socket.getInputStream());

    Client() throws IOException {
      socket.setSoTimeout(60_000);
      clients.add(this);
      sessionId = callCommand("SESSION");
    }

    void sendWords(String... words) throws IOException {
      socket.getOutputStream().write(encodeRequest(words).getBytes(ISO_8859_1));
    }

    void sendCommand(String line) throws IOException {
      sendWords(line.split(" ", -1));
    }

    String readReply() {
      try {
        return formatReply(Protocol.read(input));
      } catch (JedisDataException error) {
        return formatReply(error);
      }
    }

    String callCommand(String line) throws IOException {
      sendCommand(line);
      return readReply();
    }

    List<String> callAll(String... lines) throws IOException {
      List<String> replies = new ArrayList<>();
      for (String line : lines) {
        replies.add(callCommand(line));
      }
      return replies;
    }
  }
}
