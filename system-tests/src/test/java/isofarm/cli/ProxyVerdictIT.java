package isofarm.cli;

import static isofarm.cli.IsofarmProcess.startIsofarm;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.target.resp.RespEncoder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The proxy's verdict and recording with idle clients, reconnections and signals. */
class ProxyVerdictIT {
  private static final String BEGIN = "BEGIN serializable";

  /** What {@link Connection#callCommands} returns at the end of the stream. */
  private static final String CLOSED = "null";

  @TempDir Path directory;

  private static final class Connection implements AutoCloseable {
    private final Socket socket;
    private final BufferedReader reader;

    Connection(IsofarmProcess proxy) throws IOException {
      socket = new Socket(InetAddress.getLoopbackAddress(), ProxyIT.awaitPort(proxy));
      socket.setSoTimeout(40_000);
      reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    }

    void sendRequest(String request) throws IOException {
      Channels.newChannel(socket.getOutputStream())
          .write(new RespEncoder().encodeRequest(List.of(request.split(" "))));
    }

    /** Returns the first line of the last reply. */
    String callCommands(String... requests) throws IOException {
      String reply = "";
      for (String request : requests) {
        sendRequest(request);
        reply = String.valueOf(reader.readLine());
        if (reply.matches("\\$\\d+")) {
          assertThat(reader.readLine()).isNotNull();
        }
      }
      return reply;
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  private IsofarmProcess startProxy(String... options) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "python3",
                Path.of("src/test/resources/overlap_server.py").toAbsolutePath().toString(),
                "{port}"));
    command.addAll(List.of(options));
    Path campaign =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            "name: proxy\nisolation: serializable\ntarget:\n  statement_timeout: 3s\n  command: "
                + Json.MAPPER.writeValueAsString(command));
    return startIsofarm(
        directory, "proxy", campaign, "--out", "out", "--keep-listening", "--idle-timeout", "50ms");
  }

  private static void assertExit(IsofarmProcess proxy, int expectedCode, String expectedText)
      throws Exception {
    Result result = proxy.waitForExit();
    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedCode);
    assertThat(result.stdout()).contains(expectedText);
  }

  @Test
  void idleClientDoesNotHideHang() throws Exception {
    try (IsofarmProcess proxy = startProxy("overlap=hang");
        Connection holder = new Connection(proxy);
        Connection waiter = new Connection(proxy)) {
      blockWaiter(holder, waiter);
      assertThat(holder.callCommands("COMMIT")).isEqualTo("+OK");

      assertThat(waiter.reader.readLine()).isNull();
      assertExit(proxy, 1, "hang");
    }
  }

  @Test
  void signalDoesNotHideHangBesideOpenTransaction() throws Exception {
    try (IsofarmProcess proxy = startProxy("overlap=hang");
        Connection holder = new Connection(proxy);
        Connection waiter = new Connection(proxy)) {
      blockWaiter(holder, waiter);
      proxy.getHandle().destroy();

      assertExit(proxy, 1, "hang");
    }
  }

  @Test
  void signalDuringLockWaitDoesNotAccuseCorrectTarget() throws Exception {
    try (IsofarmProcess proxy = startProxy("locking=1", "graceful=1");
        Connection holder = new Connection(proxy);
        Connection waiter = new Connection(proxy)) {
      commitUpdates(holder);
      blockWaiter(holder, waiter);
      for (int index = 0; index < 20_000; index++) {
        holder.sendRequest("GET x");
      }
      proxy.getHandle().destroy();

      assertExit(proxy, 0, " 0 sightings");
    }
  }

  /** Without enough committed reads, a long run is inconclusive. */
  private static void commitUpdates(Connection client) throws IOException {
    for (int index = 0; index < 100; index++) {
      assertThat(client.callCommands(BEGIN, "GET x", "PUT x " + index, "COMMIT")).isEqualTo("+OK");
    }
  }

  private static void blockWaiter(Connection holder, Connection waiter) throws IOException {
    assertThat(holder.callCommands(BEGIN, "PUT y 1")).isEqualTo("+OK");
    assertThat(waiter.callCommands(BEGIN, "PUT z 1")).isEqualTo("+OK");
    waiter.sendRequest("PUT y 2");
    releaseHeldStatements(holder);
  }

  /** The scheduler releases a held statement after at most 500 others. */
  private static void releaseHeldStatements(Connection holder) throws IOException {
    for (int index = 0; index < 600; index++) {
      assertThat(holder.callCommands("GET x")).startsWith("$");
    }
  }

  @Test
  void deadlockEndsBesideIdleClient() throws Exception {
    try (IsofarmProcess proxy = startProxy("locking=1");
        Connection idle = new Connection(proxy);
        Connection first = new Connection(proxy);
        Connection second = new Connection(proxy)) {
      assertThat(first.callCommands(BEGIN, "PUT x 1")).isEqualTo("+OK");
      assertThat(second.callCommands(BEGIN, "PUT y 1")).isEqualTo("+OK");
      first.sendRequest("PUT y 2");
      second.sendRequest("PUT x 2");

      assertThat(Arrays.asList(first.reader.readLine(), second.reader.readLine()))
          .containsOnlyOnce("+OK")
          .containsNull();
      assertThat(idle.callCommands("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void disconnectReleasesTheLocksOfAWaiterBesideIdleTransaction() throws Exception {
    try (IsofarmProcess proxy = startProxy("locking=1")) {
      abandonStatement(proxy, "PUT x 2");
      assertExit(proxy, 0, "");
    }
  }

  @Test
  void statementThatStaysBlockedWithoutAnIdleTransactionIsHang() throws Exception {
    try (IsofarmProcess proxy = startProxy("locking=1", "hang_once=z")) {
      abandonStatement(proxy, "PUT z 2");
      assertExit(proxy, 1, "hang");
    }
  }

  @Test
  void slowEarlierStatementDoesNotHideHang() throws Exception {
    try (IsofarmProcess proxy = startProxy("locking=1", "hang_once=z", "delay=1.5")) {
      abandonStatement(proxy, "PUT z 2", "GET slow");
      assertExit(proxy, 1, "hang");
    }
  }

  @Test
  void intermittentHangOnTheKeyOfAnOpenTransactionDoesNotPass() throws Exception {
    try (IsofarmProcess proxy = startProxy("locking=1", "hang_once=x", "hang_verb=GET")) {
      abandonStatement(proxy, "GET x");
      assertExit(proxy, 1, "hang");
    }
  }

  @Test
  void clientWithAShortTimeoutGetsTheLocksOfADisconnectedWaiter() throws Exception {
    try (IsofarmProcess proxy = startProxy("locking=1");
        Connection holder = new Connection(proxy)) {
      commitUpdates(holder);
      try (Connection waiter = new Connection(proxy)) {
        assertThat(holder.callCommands(BEGIN, "PUT x held")).isEqualTo("+OK");
        assertThat(waiter.callCommands(BEGIN, "PUT y 1")).isEqualTo("+OK");
        waiter.sendRequest("PUT x blocked");
        releaseHeldStatements(holder);
      }
      int attemptCount = 0;
      while (!tryWrite(proxy, "PUT y " + (attemptCount + 2))) {
        assertThat(++attemptCount).isLessThan(40);
      }
      assertThat(holder.callCommands("COMMIT")).startsWith("-ABORTED idle");
      assertThat(holder.callCommands(BEGIN, "PUT x retried", "COMMIT")).isEqualTo("+OK");
      proxy.getHandle().destroy();

      assertExit(proxy, 0, " 0 sightings");
    }
  }

  /** Returns whether {@code write} commits with a third of statement_timeout for each reply. */
  private static boolean tryWrite(IsofarmProcess proxy, String write) throws IOException {
    try (Connection client = new Connection(proxy)) {
      client.socket.setSoTimeout(1000);
      return client.callCommands(BEGIN, write, "COMMIT").equals("+OK");
    } catch (SocketTimeoutException e) {
      return false;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "ROLLBACK"})
  void endedTransactionOnTheSameKeyDoesNotHideHang(String endRequest) throws Exception {
    try (IsofarmProcess proxy = startProxy("locking=1", "hang_once=z");
        Connection holder = new Connection(proxy);
        Connection reader = new Connection(proxy)) {
      assertThat(holder.callCommands(BEGIN, "PUT x 1", "COMMIT", BEGIN)).isEqualTo("+OK");
      try (Connection waiter = new Connection(proxy)) {
        assertThat(waiter.callCommands(BEGIN, "PUT y 1")).isEqualTo("+OK");
        waiter.sendRequest("GET z");
        releaseHeldStatements(holder);
      }
      assertThat(reader.callCommands(BEGIN, "GET z", endRequest)).isEqualTo("+OK");
      try (Connection writer = new Connection(proxy)) {
        assertThat(writer.callCommands(BEGIN, "PUT y 2")).isEqualTo(CLOSED);
      }

      assertExit(proxy, 1, "hang");
    }
  }

  @Test
  void laterReadOfTheSameKeyDoesNotHideHang() throws Exception {
    try (IsofarmProcess proxy = startProxy("locking=1", "hang_once=z");
        Connection holder = new Connection(proxy);
        Connection writer = new Connection(proxy)) {
      assertThat(holder.callCommands(BEGIN, "PUT x 1", "COMMIT", BEGIN)).isEqualTo("+OK");
      try (Connection waiter = new Connection(proxy)) {
        assertThat(waiter.callCommands(BEGIN, "PUT y 1")).isEqualTo("+OK");
        waiter.sendRequest("GET z");
        releaseHeldStatements(holder);
      }
      assertThat(holder.callCommands("GET z")).isEqualTo("$-1");
      assertThat(writer.callCommands(BEGIN, "PUT y 2")).isEqualTo(CLOSED);

      assertExit(proxy, 1, "hang");
    }
  }

  @Test
  void waitForAPageLockIsNoHang() throws Exception {
    try (IsofarmProcess proxy = startProxy("locking=1", "page_locks=1");
        Connection idle = new Connection(proxy);
        Connection holder = new Connection(proxy);
        Connection overtaken = new Connection(proxy)) {
      commitUpdates(idle);
      assertThat(idle.callCommands(BEGIN, "PUT b0 1")).isEqualTo("+OK");
      assertThat(holder.callCommands(BEGIN, "PUT a0 1")).isEqualTo("+OK");
      try (Connection waiter = new Connection(proxy)) {
        assertThat(overtaken.callCommands(BEGIN)).isEqualTo("+OK");
        assertThat(waiter.callCommands(BEGIN)).isEqualTo("+OK");
        overtaken.sendRequest("PUT a1 1");
        releaseHeldStatements(holder);
        waiter.sendRequest("PUT a2 1");
        releaseHeldStatements(holder);
        assertThat(holder.callCommands("COMMIT")).isEqualTo("+OK");
        assertThat(waiter.reader.readLine()).isEqualTo("+OK");
        waiter.sendRequest("PUT b2 1");
      }
      assertThat(overtaken.reader.readLine()).isEqualTo("+OK");
      assertThat(overtaken.callCommands("COMMIT")).isEqualTo("+OK");
      assertThat(idle.callCommands("COMMIT")).startsWith("-ABORTED idle");
      proxy.getHandle().destroy();

      assertExit(proxy, 0, " 0 sightings");
    }
  }

  @Test
  void waitThatWouldNotRecurIsNoHang() throws Exception {
    try (IsofarmProcess proxy = startProxy("locking=1", "wait_once=x")) {
      abandonStatement(proxy, "PUT x 2");
      assertExit(proxy, 0, "");
    }
  }

  /** Lets a client wait behind {@code blockedRequest} of a disconnected one, and ends the run. */
  private static void abandonStatement(
      IsofarmProcess proxy, String blockedRequest, String... earlierRequests) throws IOException {
    try (Connection holder = new Connection(proxy);
        Connection successor = new Connection(proxy)) {
      assertThat(holder.callCommands(BEGIN, "PUT x 1")).isEqualTo("+OK");
      try (Connection waiter = new Connection(proxy)) {
        assertThat(waiter.callCommands(BEGIN, "PUT y 1")).isEqualTo("+OK");
        var unused = waiter.callCommands(earlierRequests);
        waiter.sendRequest(blockedRequest);
      }

      if (!successor.callCommands(BEGIN, "PUT y 2").equals(CLOSED)) {
        assertThat(successor.callCommands("COMMIT")).isEqualTo("+OK");
        assertThat(holder.callCommands("COMMIT")).startsWith("-ABORTED idle");
        proxy.getHandle().destroy();
      }
    }
  }

  @Test
  void idleTransactionDoesNotHideTheHangOfADisconnectedClient() throws Exception {
    try (IsofarmProcess proxy = startProxy("overlap=hang");
        Connection holder = new Connection(proxy)) {
      try (Connection waiter = new Connection(proxy)) {
        blockWaiter(holder, waiter);
      }
      Thread.sleep(4000);
      assertThat(holder.callCommands("COMMIT")).isEqualTo("+OK");
      proxy.getHandle().destroy();

      assertExit(proxy, 1, "hang");
    }
  }

  @Test
  void slowStatementDoesNotHideTheHangOfADisconnectedClient() throws Exception {
    assertHangBesideSlowStatement(1);
  }

  @Test
  void blockedStatementDoesNotHideTheHangOfADisconnectedClient() throws Exception {
    assertHangBesideSlowStatement(8);
  }

  private void assertHangBesideSlowStatement(int delaySeconds) throws Exception {
    try (IsofarmProcess proxy = startProxy("overlap=hang", "delay=" + delaySeconds);
        Connection holder = new Connection(proxy);
        Connection reader = new Connection(proxy)) {
      try (Connection waiter = new Connection(proxy)) {
        blockWaiter(holder, waiter);
      }
      Thread.sleep(4000);
      if (!reader.callCommands(BEGIN, "GET slow").equals(CLOSED)) {
        assertThat(reader.callCommands("COMMIT")).isEqualTo("+OK");
        assertThat(holder.callCommands("COMMIT")).isEqualTo("+OK");
        proxy.getHandle().destroy();
      }

      assertExit(proxy, 1, "hang");
    }
  }

  @Test
  void messageAboutUncheckedKeysEscapesControlCharacters() throws Exception {
    String key = "k\u001b[2J";
    try (IsofarmProcess proxy = startProxy("unchecked=.*");
        Connection client = new Connection(proxy)) {
      // 31 updates overwrite a value that 30 transactions wrote, which is too many for a proof.
      for (int index = 0; index < 30; index++) {
        assertThat(client.callCommands(BEGIN, "PUT " + key + " v", "COMMIT")).isEqualTo("+OK");
      }
      overwriteConcurrently(proxy, key, 31);
      proxy.getHandle().destroy();

      assertThat(proxy.waitForExit().stderr())
          .contains("cannot be checked in full", "[2J")
          .doesNotContain("\u001b");
    }
  }

  /** Runs {@code count} transactions that all read {@code key} before the first overwrites it. */
  private static void overwriteConcurrently(IsofarmProcess proxy, String key, int count)
      throws IOException {
    try (Connection client = new Connection(proxy)) {
      assertThat(client.callCommands(BEGIN, "GET " + key)).isEqualTo("$1");
      if (count > 1) {
        overwriteConcurrently(proxy, key, count - 1);
      }
      assertThat(client.callCommands("PUT " + key + " " + count, "COMMIT")).isEqualTo("+OK");
    }
  }

  @Test
  void auditFindsLostCommitsAfterSignal() throws Exception {
    try (IsofarmProcess proxy = startProxy("dropped=k.*[147]");
        Connection client = new Connection(proxy)) {
      for (String operation : List.of("PUT k# v", "GET k#")) {
        for (int index = 0; index < 60; index++) {
          assertThat(
                  client.callCommands(
                      BEGIN, operation.replace("#", Integer.toString(index)), "COMMIT"))
              .isEqualTo("+OK");
        }
      }
      proxy.getHandle().destroy();

      assertExit(proxy, 1, "lost-commit");
    }
  }

  @Test
  void malformedBeginAndCommitAfterErrorAreRefused() throws Exception {
    try (IsofarmProcess proxy = startProxy();
        Connection client = new Connection(proxy)) {
      assertThat(client.callCommands(BEGIN + " read-only@x")).startsWith("-ERR");
      assertThat(client.callCommands(BEGIN, "PUT x 1", "DEL y", "COMMIT"))
          .contains("send ROLLBACK");
      assertThat(client.callCommands("ROLLBACK", BEGIN, "GET x")).isEqualTo("$-1");
    }
  }

  @Test
  void disconnectIsRecordedBeforeNextSession() throws Exception {
    try (IsofarmProcess proxy = startProxy()) {
      for (int index = 0; index < 2; index++) {
        try (Connection client = new Connection(proxy)) {
          assertThat(client.callCommands(BEGIN, "GET x", "PUT x " + index, "COMMIT", "QUIT"))
              .isEqualTo("+OK");
        }
      }
      proxy.getHandle().destroy();

      assertExit(proxy, 0, " 0 sightings");
      assertThat(directory.resolve("out/schedule.jsonl"))
          .content()
          .containsSubsequence("COMMIT", "disconnect", "BEGIN");
    }
  }

  @Test
  void signalEndsRunWithStatementThatAlwaysYields() throws Exception {
    try (IsofarmProcess proxy = startProxy("livelock=1");
        Connection client = new Connection(proxy)) {
      assertThat(client.callCommands("YIELDS ON", BEGIN, "PUT x 1", "COMMIT"))
          .isEqualTo("+YIELD retry");
      proxy.getHandle().destroy();

      assertThat(proxy.getHandle().onExit()).succeedsWithin(Duration.ofSeconds(40));
      assertExit(proxy, 3, " 0 sightings");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"locking=1", "graceful=1"})
  void signalToProxyAndTargetIsNoCrash(String option) throws Exception {
    try (IsofarmProcess proxy = startProxy(option);
        Connection client = new Connection(proxy)) {
      assertThat(client.callCommands(BEGIN, "GET x")).isEqualTo("$-1");
      ProcessHandle server = findServer(proxy);
      server.destroy();
      // The order that is hardest to tell from a crash: the run has seen the shutdown already.
      while (option.equals("graceful=1") && client.callCommands("GET x").equals("$-1")) {
        Thread.onSpinWait();
      }
      proxy.getHandle().destroy();

      assertExit(proxy, 3, " 0 sightings");
    }
  }

  @Test
  void signalDoesNotHideKilledTarget() throws Exception {
    try (IsofarmProcess proxy = startProxy();
        Connection client = new Connection(proxy)) {
      assertThat(client.callCommands(BEGIN, "GET x")).isEqualTo("$-1");
      findServer(proxy).destroyForcibly();
      proxy.getHandle().destroy();

      assertExit(proxy, 1, "crash");
    }
  }

  @Test
  void signalDoesNotHideErrorOfRunningTarget() throws Exception {
    try (IsofarmProcess proxy = startProxy("put=-ERR corrupt");
        Connection client = new Connection(proxy)) {
      assertThat(client.callCommands(BEGIN, "PUT x 1")).isEqualTo("-ERR corrupt");
      proxy.getHandle().destroy();

      assertExit(proxy, 1, "error-reply");
    }
  }

  private static ProcessHandle findServer(IsofarmProcess proxy) {
    return proxy
        .getHandle()
        .descendants()
        .filter(process -> process.info().command().orElse("").contains("python"))
        .findFirst()
        .orElseThrow();
  }
}
