package isofarm.base;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Ports that the system assigns, except those that a starting target is about to bind. */
public final class LoopbackPorts {
  @SuppressWarnings("AddressSelection") // getLoopbackAddress() can be ::1.
  public static final InetAddress LOOPBACK = new InetSocketAddress("127.0.0.1", 0).getAddress();

  private static final int MAX_ATTEMPTS = 1000;
  private static final Queue<Socket> OPEN_SOCKETS = new ConcurrentLinkedQueue<>();

  private LoopbackPorts() {}

  /** Returns a socket that listens on a port whose {@link MachineLock} no target holds. */
  public static ServerSocketChannel openListener(int backlog) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      // This socket does not listen, so a target that has the lock can still bind the port.
      try (SocketChannel socket = SocketChannel.open(StandardProtocolFamily.INET)) {
        socket.setOption(StandardSocketOptions.SO_REUSEADDR, true);
        int port = socket.bind(new InetSocketAddress(LOOPBACK, 0)).socket().getLocalPort();
        try (MachineLock lock = MachineLock.tryLock(MachineLock.Resource.PORT, port)) {
          if (lock != null) {
            return ServerSocketChannel.open(StandardProtocolFamily.INET)
                .bind(socket.getLocalAddress(), backlog);
          }
        }
      }
    }
    throw new IOException("no free port in " + MAX_ATTEMPTS + " attempts");
  }

  /**
   * Returns a port for a server that starts later, in another process. A half-closed connection
   * occupies it until a minute after this process exits. Linux assigns it to nobody else meanwhile,
   * while a server that sets {@code SO_REUSEADDR} can bind it.
   */
  public static int reservePort() throws IOException {
    try (ServerSocket listener = openListener(1).socket()) {
      OPEN_SOCKETS.add(new Socket(listener.getInetAddress(), listener.getLocalPort()));
      Socket accepted = listener.accept();
      OPEN_SOCKETS.add(accepted);
      // The end that closes first enters TIME_WAIT at the exit.
      accepted.shutdownOutput();
      return listener.getLocalPort();
    }
  }
}
