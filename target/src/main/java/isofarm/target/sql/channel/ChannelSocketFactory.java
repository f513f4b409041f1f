package isofarm.target.sql.channel;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.SQLException;
import java.util.Properties;
import javax.net.SocketFactory;

/** Gives a JDBC driver the sockets of a transport. The driver instantiates it by name. */
public final class ChannelSocketFactory extends SocketFactory {
  private static final ThreadLocal<SocketSource> SOURCE =
      ThreadLocal.withInitial(() -> Socket::new);
  private static final ThreadLocal<Socket> LATEST_SOCKET = new ThreadLocal<>();

  /** Creates unconnected sockets. */
  @FunctionalInterface
  public interface SocketSource {
    Socket createSocket() throws IOException;
  }

  /** Code that opens JDBC connections. */
  @FunctionalInterface
  public interface Connector<T> {
    T connectToServer() throws SQLException;
  }

  /**
   * Returns the result of {@code connector}, whose connections get their sockets from {@code
   * source}.
   */
  public static <T> T connectThrough(SocketSource source, Connector<T> connector)
      throws SQLException {
    SOURCE.set(source);
    try {
      return connector.connectToServer();
    } finally {
      SOURCE.remove();
      LATEST_SOCKET.remove();
    }
  }

  /** Makes the driver that gets {@code properties} use this class, and returns them. */
  public static Properties addToProperties(Properties properties) {
    properties.setProperty("socketFactory", ChannelSocketFactory.class.getName());
    return properties;
  }

  /** Returns the socket of the connection that the current {@link Connector} opened last. */
  static Socket getLatestSocket() {
    return requireNonNull(LATEST_SOCKET.get());
  }

  @Override
  public Socket createSocket() throws IOException {
    Socket socket = SOURCE.get().createSocket();
    LATEST_SOCKET.set(socket);
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw rejectConnectedSocket();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw rejectConnectedSocket();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw rejectConnectedSocket();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw rejectConnectedSocket();
  }

  private static UnsupportedOperationException rejectConnectedSocket() {
    return new UnsupportedOperationException("the driver must connect its socket itself");
  }
}
