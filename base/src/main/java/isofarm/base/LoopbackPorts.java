package isofarm.base;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Ports for servers that start later, in other processes. */
public final class LoopbackPorts {
  private LoopbackPorts() {}

  /**
   * Returns a port that the system assigned. It is left in the TCP state TIME_WAIT, so for a minute
   * Linux assigns it to nobody else, while a server that sets {@code SO_REUSEADDR} can bind it.
   */
  public static int reservePort() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
      // The end that closes first enters TIME_WAIT.
      listener.accept().close();
      return client.getPort();
    }
  }
}
