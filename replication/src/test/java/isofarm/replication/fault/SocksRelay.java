package isofarm.replication.fault;

import isofarm.replication.Peer;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.function.BiPredicate;
import org.apache.ratis.util.function.CheckedRunnable;

/**
 * The SOCKS 5 proxy through which one replica process reaches its peers, and nothing else. It holds
 * back the bytes of a blocked direction, as a partition would.
 */
public final class SocksRelay implements AutoCloseable {
  private static final byte[] NO_AUTHENTICATION = {5, 0};
  private static final byte[] CONNECTED = {5, 0, 0, 1, 0, 0, 0, 0, 0, 0};
  private static final int IPV4_ADDRESS = 1;

  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final String sourceId;
  private final List<Peer> peers;
  private final BiPredicate<String, String> isBlocked;

  public SocksRelay(String sourceId, List<Peer> peers, BiPredicate<String, String> isBlocked)
      throws IOException {
    this.sourceId = sourceId;
    this.peers = peers;
    this.isBlocked = isBlocked;
    startThread(this::acceptConnections);
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  private void acceptConnections() throws IOException {
    while (true) {
      Socket source = listener.accept();
      startThread(() -> relayConnection(source));
    }
  }

  private void relayConnection(Socket source) throws IOException, InterruptedException {
    try (source) {
      Peer peer = readRequest(source);
      try (Socket target = new Socket(InetAddress.getLoopbackAddress(), peer.port())) {
        source.getOutputStream().write(CONNECTED);
        startThread(() -> copyBytes(target, source, peer.id(), sourceId));
        copyBytes(source, target, sourceId, peer.id());
      }
    }
  }

  private Peer readRequest(Socket source) throws IOException {
    DataInputStream input = new DataInputStream(source.getInputStream());
    input.skipNBytes(1);
    input.skipNBytes(input.readUnsignedByte());
    source.getOutputStream().write(NO_AUTHENTICATION);
    input.skipNBytes(3);
    if (input.readByte() != IPV4_ADDRESS) {
      throw new IOException("expected an IPv4 address");
    }
    input.skipNBytes(4);
    int port = input.readUnsignedShort();
    return peers.stream().filter(peer -> peer.port() == port).findAny().orElseThrow();
  }

  private void copyBytes(Socket from, Socket to, String fromId, String toId)
      throws IOException, InterruptedException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[16 << 10];
      for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
        while (isBlocked.test(fromId, toId) && !listener.isClosed()) {
          Thread.sleep(20);
        }
        to.getOutputStream().write(buffer, 0, length);
      }
    }
  }

  private static void startThread(CheckedRunnable<Exception> task) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run();
              } catch (Exception expected) {
                // Connections break throughout a fault test; both of their ends are closed.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
