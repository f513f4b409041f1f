package isofarm.target.process;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.IOUtils;

/**
 * Keeps the ports of a killed node bound without listening, so that the kernel assigns them to no
 * other socket before the restart. Thread-safe.
 */
final class PortHolder {
  private final List<SocketChannel> sockets = new ArrayList<>();

  synchronized void holdPort(int port) throws IOException {
    SocketChannel socket = SocketChannel.open(StandardProtocolFamily.INET);
    sockets.add(socket);
    try {
      socket
          .setOption(StandardSocketOptions.SO_REUSEADDR, true)
          .bind(new InetSocketAddress(PortReservation.LOOPBACK, port));
    } catch (BindException e) {
      // A connection of the killed server still has the port. The restart checks it again.
    }
  }

  synchronized void releasePorts() {
    sockets.forEach(IOUtils::closeQuietly);
    sockets.clear();
  }
}
