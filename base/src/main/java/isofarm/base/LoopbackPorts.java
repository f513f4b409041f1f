package isofarm.base;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Ports for servers that start later, in other processes. */
public final class LoopbackPorts {
  private static final Queue<Socket> OPEN_SOCKETS = new ConcurrentLinkedQueue<>();

  private LoopbackPorts() {}

  /**
   * Returns a port that the system assigned. A half-closed connection occupies it until a minute
   * after this process exits. Linux assigns it to nobody else meanwhile, while a server that sets
   * {@code SO_REUSEADDR} can bind it.
   */
  public static int reservePort() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      OPEN_SOCKETS.add(new Socket(listener.getInetAddress(), listener.getLocalPort()));
      Socket accepted = listener.accept();
      OPEN_SOCKETS.add(accepted);
      // The end that closes first enters TIME_WAIT at the exit.
      accepted.shutdownOutput();
      return listener.getLocalPort();
    }
  }
}
