package isofarm.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import isofarm.shim.Shim;
import isofarm.shim.server.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.util.SafeEncoder;

/** Conflicts and lock waits, which {@code isofarm doctor} checks only in part. */
@Timeout(120)
class RocksStoreTest {
  private static final String ABORTED = "-ABORTED RocksDBException";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Jedis> clients = new ArrayList<>();
  private EventLoop server;
  private int port;

  @AfterEach
  void stopServer() {
    clients.forEach(Jedis::close);
    server.stopServing();
    threads.shutdown();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeConflictAbortsWholeTransaction(boolean optimistic) throws Exception {
    startServer(optimistic);
    Jedis loser = beginTransaction("snapshot-isolation");
    callCommand(loser, "PUT y 1");
    Jedis winner = beginTransaction("snapshot-isolation");
    callCommand(winner, "PUT x 2");
    callCommand(winner, "COMMIT");

    assertThat(callCommand(loser, "GET x")).isEqualTo("null");
    assertThat(List.of(callCommand(loser, "PUT x 3"), callCommand(loser, "COMMIT")))
        .isEqualTo(
            optimistic
                ? List.of("OK", ABORTED)
                : List.of(ABORTED, "-ERR COMMIT outside a transaction"));
    assertThat(callCommand(beginTransaction("read-committed"), "SCAN a z")).isEqualTo("[x, 2]");
  }

  @Test
  void snapshotDoesNotOutliveItsTransaction() throws Exception {
    startServer(false);
    Jedis reader = beginTransaction("snapshot-isolation");
    callCommand(reader, "COMMIT");
    callCommand(reader, "BEGIN read-committed");
    Jedis writer = beginTransaction("read-committed");
    callCommand(writer, "APPEND x 1,");
    callCommand(writer, "COMMIT");

    callCommand(reader, "APPEND x 2,");
    assertThat(callCommand(reader, "SCAN a z")).isEqualTo("[x, 1,2,]");
  }

  @Test
  void waiterIsUnlistedBeforeHolderGetsItsReply() throws Exception {
    startServer(false);
    Jedis control = openSession();
    for (int round = 0; round < 100; round++) {
      Jedis holder = beginTransaction("read-committed");
      Jedis waiter = beginTransaction("read-committed");
      callCommand(holder, "PUT x 1");
      Future<String> blocked = sendBlockedCommand(waiter, "PUT x 2", holder, control);

      callCommand(holder, "COMMIT");
      assertThat(callCommand(control, "WAITS")).isEqualTo("[]");
      assertThat(blocked.get()).isEqualTo("OK");
      callCommand(waiter, "ROLLBACK");
    }
  }

  @Test
  void deadlockAbortsExactlyOneTransaction() throws Exception {
    startServer(false);
    Jedis first = beginTransaction("read-committed");
    Jedis second = beginTransaction("read-committed");
    callCommand(first, "PUT x 1");
    callCommand(second, "PUT y 2");
    Future<String> blocked = sendBlockedCommand(first, "PUT y 3", second, openSession());

    assertThat(List.of(callCommand(second, "PUT x 4"), blocked.get()))
        .containsExactlyInAnyOrder("OK", ABORTED);
  }

  @Test
  void closingBlockedConnectionReleasesItsLocks() throws Exception {
    startServer(false);
    Jedis holder = beginTransaction("read-committed");
    Jedis waiter = beginTransaction("read-committed");
    callCommand(holder, "PUT x 1");
    callCommand(waiter, "PUT y 2");
    Future<String> blocked = sendBlockedCommand(waiter, "PUT x 3", holder, openSession());

    waiter.close();
    assertThat(blocked).failsWithin(TIMEOUT);
    assertThat(callCommand(beginTransaction("read-committed"), "GETFORUPDATE y")).isEqualTo("null");
  }

  @Test
  void invalidRequestGetsErrorAndKeepsConnection() throws Exception {
    startServer(false);
    Jedis session = openSession();

    assertThat(callCommand(session, "BEGIN serializable")).startsWith("-ERR level must be");
    assertThat(callCommand(session, "BEGIN")).isEqualTo("-ERR BEGIN takes 1 arguments, not 0");
    assertThat(callCommand(session, "MAINTAIN a\r\nb")).startsWith("-ERR task must be");
    assertThat(callCommand(session, "PING")).isEqualTo("PONG");
  }

  private void startServer(boolean optimistic) throws IOException, RocksDBException {
    server = Shim.createServer(new RocksStore(optimistic, directory, "disk"), 0);
    port = server.getPort();
    threads.execute(
        () -> {
          try {
            server.serveConnections();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private Jedis openSession() {
    Jedis client = new Jedis("127.0.0.1", port, (int) TIMEOUT.toMillis());
    clients.add(client);
    return client;
  }

  private Jedis beginTransaction(String level) {
    Jedis session = openSession();
    assertThat(callCommand(session, "BEGIN " + level)).isEqualTo("OK");
    return session;
  }

  /** Sends {@code line} on {@code waiter} and waits until WAITS pairs it with {@code holder}. */
  private Future<String> sendBlockedCommand(
      Jedis waiter, String line, Jedis holder, Jedis control) {
    String expectedWaits =
        List.of(callCommand(waiter, "SESSION"), callCommand(holder, "SESSION")).toString();
    Future<String> reply = supplyAsync(() -> callCommand(waiter, line), threads);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> callCommand(control, "WAITS").equals(expectedWaits));
    return reply;
  }

  private static String callCommand(Jedis session, String line) {
    String[] words = line.split(" ", -1);
    try {
      return String.valueOf(
          SafeEncoder.encodeObject(
              session.sendCommand(
                  () -> words[0].getBytes(UTF_8), Arrays.copyOfRange(words, 1, words.length))));
    } catch (JedisDataException error) {
      return "-" + error.getMessage();
    }
  }
}
