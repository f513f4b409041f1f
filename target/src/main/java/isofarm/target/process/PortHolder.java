package isofarm.target.process;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.io.IOUtils;

/**
 * Keeps the ports of a killed node bound without listening, so that the kernel assigns them to no
 * other socket. A server with SO_REUSEADDR can still bind them. Thread-safe.
 */
final class PortHolder {
  private final Map<Integer, SocketChannel> socketsByPort = new HashMap<>();
  private boolean isReleased;

  /**
   * Holds {@code port} if its server has set SO_REUSEADDR. The connections that remain right after
   * a kill show that: they have inherited the option, and admit only a socket that has it too.
   */
  synchronized void holdPort(int port) throws IOException {
    if (isReleased || socketsByPort.containsKey(port)) {
      return;
    }
    SocketChannel socket = SocketChannel.open(StandardProtocolFamily.INET);
    try {
      if (!tryBind(socket, port)
          && tryBind(socket.setOption(StandardSocketOptions.SO_REUSEADDR, true), port)) {
        socketsByPort.put(port, socket);
      }
    } finally {
      if (!socketsByPort.containsKey(port)) {
        socket.close();
      }
    }
  }

  private static boolean tryBind(SocketChannel socket, int port) throws IOException {
    try {
      socket.bind(new InetSocketAddress(PortReservation.LOOPBACK, port));
      return true;
    } catch (BindException e) {
      return false;
    }
  }

  /** Releases all ports for good, and returns whether one was held. */
  synchronized boolean releasePorts() {
    boolean hadPort = !socketsByPort.isEmpty();
    isReleased = true;
    socketsByPort.values().forEach(IOUtils::closeQuietly);
    socketsByPort.clear();
    return hadPort;
  }
}
