package isofarm.target.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NetworkTest {
  private Network network;
  private ServerSocket listener;
  private SocketAddress proxyAddress;
  private Socket client;
  private Socket server;

  @BeforeEach
  void openProxy() throws IOException {
    network = new Network(2, (clientPort, proxyPort) -> Network.UNKNOWN_NODE);
    listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    ServerSocketChannel proxy =
        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    proxyAddress = proxy.getLocalAddress();
    network.addProxy(proxy, 1, 2, (InetSocketAddress) listener.getLocalSocketAddress());
    connectNodes();
  }

  private void connectNodes() throws IOException {
    client = new Socket(java.net.Proxy.NO_PROXY);
    client.setTcpNoDelay(true);
    client.connect(proxyAddress);
    server = listener.accept();
  }

  @AfterEach
  void closeSockets() throws IOException {
    network.close();
    listener.close();
    client.close();
    server.close();
  }

  private void sendMessage(int value) throws IOException {
    long previousCount = network.getMessageCount(1, 2);
    client.getOutputStream().write(value);
    await().pollDelay(Duration.ZERO).until(() -> network.getMessageCount(1, 2) > previousCount);
    network.flushMessages();
  }

  @Test
  void stallBeginsAfterItsMessageCountAndLeavesReverseLinkOpen() throws IOException {
    network.stallLink(1, 2, 1);
    assertThat(network.isStalled(1, 2)).isFalse();
    sendMessage(1);
    sendMessage(2);
    server.getOutputStream().write(3);

    assertThat(client.getInputStream().read()).isEqualTo(3);
    assertThat(server.getInputStream().read()).isEqualTo(1);
    assertThat(server.getInputStream().available()).isZero();
    assertThat(network.getMessageCount(2, 1)).isEqualTo(1);
    network.healLink(1, 2);
    assertThat(server.getInputStream().read()).isEqualTo(2);
  }

  @Test
  void healDeliversMessagesOfKilledSender() throws IOException {
    network.stallLink(1, 2, 0);
    sendMessage(1);
    client.close();
    network.acceptKill(1);
    network.healLink(1, 2);

    assertThat(server.getInputStream().readAllBytes()).containsExactly(1);
  }

  @Test
  void resetDiscardsHeldMessagesAndEndsStall() throws IOException {
    network.stallLink(1, 2, 0);
    sendMessage(1);
    network.resetLink(1, 2);

    assertThatThrownBy(() -> server.getInputStream().read()).isInstanceOf(IOException.class);
    client.close();
    server.close();
    connectNodes();
    sendMessage(2);
    assertThat(server.getInputStream().read()).isEqualTo(2);
  }

  @Test
  void transferAboveQueueLimitArrivesIntact() throws Exception {
    byte[] bytes = new byte[20 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    network.stallLink(1, 2, 0);
    FutureTask<Boolean> sender =
        new FutureTask<>(
            () -> {
              client.getOutputStream().write(bytes);
              client.shutdownOutput();
              return true;
            });
    new Thread(sender).start();
    await().until(() -> network.getMessageCount(1, 2) >= 16);
    network.healLink(1, 2);

    assertThat(server.getInputStream().readAllBytes()).isEqualTo(bytes);
    assertThat(sender.get()).isTrue();
  }
}
