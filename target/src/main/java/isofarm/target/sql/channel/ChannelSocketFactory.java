package isofarm.target.sql.channel;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.Properties;
import javax.net.SocketFactory;

/** Gives a JDBC driver sockets that have channels. The driver instantiates it by name. */
public final class ChannelSocketFactory extends SocketFactory {
  private static final ThreadLocal<SocketChannel> LATEST_CHANNEL = new ThreadLocal<>();

  /** Makes the driver that gets {@code properties} use this class, and returns them. */
  public static Properties addToProperties(Properties properties) {
    properties.setProperty("socketFactory", ChannelSocketFactory.class.getName());
    return properties;
  }

  /** Returns the channel of the connection that the calling thread opened last. */
  static SocketChannel getLatestChannel() {
    return requireNonNull(LATEST_CHANNEL.get());
  }

  @Override
  public Socket createSocket() throws IOException {
    SocketChannel channel = SocketChannel.open();
    LATEST_CHANNEL.set(channel);
    return channel.socket();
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
