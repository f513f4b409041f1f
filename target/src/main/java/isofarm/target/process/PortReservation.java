package isofarm.target.process;

import isofarm.base.MachineLock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** A free TCP port that no other isofarm process on this machine hands out until it is closed. */
record PortReservation(int port, MachineLock lock) implements AutoCloseable {
  @SuppressWarnings("AddressSelection") // The protocol prescribes this literal address.
  static final InetAddress LOOPBACK = new InetSocketAddress("127.0.0.1", 0).getAddress();

  private static final int MAX_ATTEMPTS = 1000;

  /** A socket that listens on a reserved port. */
  record Listener(ServerSocketChannel channel, PortReservation reservation) {}

  static PortReservation reservePort() throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      try (SocketChannel socket = SocketChannel.open(StandardProtocolFamily.INET)) {
        // The port may be that of a restarting node, which this option still lets bind it.
        socket.setOption(StandardSocketOptions.SO_REUSEADDR, true);
        int port = socket.bind(new InetSocketAddress(LOOPBACK, 0)).socket().getLocalPort();
        MachineLock lock = MachineLock.tryLock(MachineLock.Resource.PORT, port);
        if (lock != null) {
          return new PortReservation(port, lock);
        }
      }
    }
    throw new IOException("no free port in " + MAX_ATTEMPTS + " attempts");
  }

  /**
   * Listens only once the port is reserved: before, it could be that of a node that is restarting.
   */
  static Listener openListener(int backlog) throws IOException {
    for (int attempt = 1; ; attempt++) {
      PortReservation reservation = reservePort();
      ServerSocketChannel channel = ServerSocketChannel.open(StandardProtocolFamily.INET);
      try {
        return new Listener(
            channel.bind(new InetSocketAddress(LOOPBACK, reservation.port), backlog), reservation);
      } catch (BindException e) {
        channel.close();
        reservation.close();
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns whether a server could bind the port now. Does not listen, so no client can connect.
   */
  boolean isBindable() {
    try (SocketChannel socket = SocketChannel.open(StandardProtocolFamily.INET)) {
      // The closed connections of a server that sets either option do not occupy its port.
      socket.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      socket.setOption(StandardSocketOptions.SO_REUSEPORT, true);
      socket.bind(new InetSocketAddress(LOOPBACK, port));
      return true;
    } catch (BindException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
