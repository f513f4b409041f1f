package isofarm.base;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.DatagramChannel;
import org.jspecify.annotations.Nullable;

/**
 * A lock shared by all isofarm processes of a machine, whichever user runs them. It is a bound UDP
 * socket on a loopback address that encodes the resource, so it needs no file and the kernel
 * releases it when its process dies. The socket never sends or receives.
 */
public final class MachineLock implements AutoCloseable {
  private static final int UDP_PORT = 27_431;
  private static final int FIRST_SUBNET = 73;

  private final DatagramChannel socket;

  /** A kind of numbered resource. */
  public enum Resource {
    PORT,
    CORE
  }

  private MachineLock(DatagramChannel socket) {
    this.socket = socket;
  }

  /** Returns the lock on the 16-bit {@code number}, or null if it is taken. */
  public static @Nullable MachineLock tryLock(Resource resource, int number) throws IOException {
    byte[] address = {
      127, (byte) (FIRST_SUBNET + resource.ordinal()), (byte) (number >> 8), (byte) number
    };
    DatagramChannel socket = DatagramChannel.open(StandardProtocolFamily.INET);
    try {
      return new MachineLock(
          socket.bind(new InetSocketAddress(InetAddress.getByAddress(address), UDP_PORT)));
    } catch (BindException e) {
      socket.close();
      return null;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
