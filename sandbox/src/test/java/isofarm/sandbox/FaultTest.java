package isofarm.sandbox;

import static isofarm.sandbox.time.Nanos.MILLISECOND;
import static isofarm.sandbox.time.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.sandbox.network.Link;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client talks to a relay, which talks to a server on another node. */
@Timeout(120)
class FaultTest {
  private static final int SERVER_PORT = 7001;
  private static final int RELAY_PORT = 7002;

  @TempDir static Path directory;
  private static Path program;

  private Sandbox sandbox;
  private Node server;
  private Node relay;
  private Link link;
  private Connection connection;

  @BeforeAll
  static void compileServer() throws Exception {
    program = Programs.compileProgram(directory, "server");
  }

  @BeforeEach
  void startNodes() throws Exception {
    sandbox = Sandbox.create(SandboxOptions.ofSeed(1).withSharedPaths(List.of(directory)));
    server = Programs.startNode(sandbox, program.toString(), "" + SERVER_PORT);
    relay = Programs.startNode(sandbox, program.toString(), "" + RELAY_PORT, "" + SERVER_PORT);
    link = sandbox.getLink(relay, server);
    assertThat(sandbox.runUntilIdle(SECOND)).isTrue();
    connection = sandbox.openConnection(RELAY_PORT);
    assertThat(exchangeLine("first")).isEqualTo("first\n");
  }

  @AfterEach
  void closeSandbox() {
    sandbox.close();
  }

  /** Returns all that arrives within a virtual second. */
  private String receiveText() throws Exception {
    sandbox.runFor(SECOND);
    ByteBuffer buffer = ByteBuffer.allocate(256);
    connection.read(buffer);
    return new String(buffer.array(), 0, buffer.position(), StandardCharsets.UTF_8);
  }

  private String exchangeLine(String line) throws Exception {
    connection.write(StandardCharsets.UTF_8.encode(line + "\n"));
    return receiveText();
  }

  @Test
  void stalledLinkPassesCountedMessagesAndDeliversTheRestInOrderWhenHealed() throws Exception {
    link.stallAfter(1);

    assertThat(exchangeLine("a")).isEqualTo("a\n");
    assertThat(exchangeLine("b") + exchangeLine("c")).isEmpty();
    assertThat(link.hasStall()).isTrue();
    link.heal();

    assertThat(receiveText()).isEqualTo("b\nc\n");
    assertThat(link.getMessageCount()).isEqualTo(4);
    assertThat(link.getByteCount()).isEqualTo(12);
  }

  @Test
  void stallOfTheReverseLinkHoldsTheHandshake() throws Exception {
    sandbox.getLink(server, relay).stallAfter(0);
    connection = sandbox.openConnection(RELAY_PORT);

    assertThat(exchangeLine("a")).isEmpty();
    assertThat(link.getMessageCount()).isEqualTo(1);
    sandbox.getLink(server, relay).heal();

    assertThat(receiveText()).isEqualTo("a\n");
  }

  @Test
  void stalledLinkHidesThatTheOtherNodeIsDown() throws Exception {
    server.kill();
    link.stallAfter(0);
    connection = sandbox.openConnection(RELAY_PORT);

    assertThat(receiveText()).isEmpty();
    link.heal();

    assertThat(receiveText()).isEqualTo("ECONNREFUSED\n");
  }

  @Test
  void delayedMessageHoldsTheLaterOnesOfItsConnection() throws Exception {
    link.delayMessage(1);

    assertThat(exchangeLine("a")).isEqualTo("a\n");
    assertThat(exchangeLine("b") + exchangeLine("c")).isEmpty();
    assertThat(sandbox.isIdle()).isTrue();
    link.heal();
    assertThat(receiveText()).isEqualTo("b\nc\n");
  }

  @Test
  void resetReachesTheReaderAndDiscardsBytesInFlight() throws Exception {
    link.stallAfter(0);
    exchangeLine("a");
    link.resetConnections();
    link.heal();

    assertThat(receiveText()).isEqualTo("ECONNRESET\n");
  }

  @Test
  void killClosesConnectionsAndRestartListensAgain() throws Exception {
    server.kill();

    assertThat(server.isRunning()).isFalse();
    assertThat(server.getExitCode()).hasValue(137);
    assertThat(receiveText()).isEqualTo("EOF\n");
    assertThatThrownBy(() -> sandbox.openConnection(SERVER_PORT))
        .isInstanceOf(ConnectException.class);

    server.start();
    sandbox.runUntilIdle(Long.MAX_VALUE);
    connection = sandbox.openConnection(RELAY_PORT);

    assertThat(server.getExitCode()).isEmpty();
    assertThat(exchangeLine("a")).isEqualTo("a\n");
  }

  @Test
  void clientSeesEndOfStreamWhenItsNodeEnds() throws Exception {
    relay.sendSignal(15);

    assertThat(sandbox.runUntil(connection::isReadable, Long.MAX_VALUE)).isTrue();
    assertThat(connection.read(ByteBuffer.allocate(1))).isEqualTo(-1);
    assertThat(relay.getExitCode()).hasValue(143);
  }

  @Test
  void pausedNodeAnswersAfterItIsResumed() throws Exception {
    server.pause();

    assertThat(exchangeLine("a")).isEmpty();
    server.resume();

    assertThat(receiveText()).isEqualTo("a\n");
  }

  @Test
  void clockStepChangesOneNodeAndMovesItsAbsoluteDeadlines() throws Exception {
    long before = Long.parseLong(exchangeLine("time").strip());
    relay.setClockOffset(500 * SECOND);
    server.setClockOffset(-100 * SECOND);

    assertThat(exchangeLine("time")).isEqualTo((before + 1 - 100) + "\n");
    assertThat(exchangeLine("wait")).isEmpty();
    server.setClockOffset(3600 * SECOND);

    assertThat(receiveText()).isEqualTo("done\n");
  }

  @Test
  void hangIsDetectedWithoutATimeout() throws Exception {
    long start = sandbox.getNanos();
    connection.write(StandardCharsets.UTF_8.encode("block\n"));

    assertThat(sandbox.runUntil(connection::isReadable, Long.MAX_VALUE)).isFalse();
    assertThat(sandbox.isIdle()).isTrue();
    assertThat(sandbox.getNextTimerNanos()).isEqualTo(Long.MAX_VALUE);
    assertThat(sandbox.getNanos() - start).isLessThan(MILLISECOND);
  }
}
