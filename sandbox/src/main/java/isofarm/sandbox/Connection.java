package isofarm.sandbox;

import static isofarm.sandbox.file.PollEvents.POLLIN;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EPIPE;

import isofarm.sandbox.network.Address;
import isofarm.sandbox.network.Network;
import isofarm.sandbox.network.StreamSocket;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/** The caller's end of a TCP connection to a node. No method blocks, or lets a node run. */
public final class Connection implements AutoCloseable {
  private final StreamSocket socket;

  /**
   * False once all nodes have been killed for a restore, after which the socket belongs to no
   * network.
   */
  private final BooleanSupplier isValid;

  private boolean isClosed;

  Connection(Network network, int port, BooleanSupplier isValid) throws ConnectException {
    this.isValid = isValid;
    socket = new StreamSocket(network, Network.CLIENT_NODE, Address.AF_INET, false, 0);
    socket.connectTo(Address.Inet.createIpv4Loopback(port));
    if (socket.takeError() != 0) {
      throw new ConnectException("Connection refused by 127.0.0.1:" + port);
    }
  }

  /** Returns the number of bytes, which is 0 if none has arrived, or -1 at the end of stream. */
  public int read(ByteBuffer target) throws IOException {
    requireOpen();
    int result = socket.readData(target, false);
    if (result == -EAGAIN || (result == 0 && !target.hasRemaining())) {
      return 0;
    }
    return result == 0 ? -1 : checkResult(result);
  }

  /** Sends all remaining bytes of {@code source}. */
  public void write(ByteBuffer source) throws IOException {
    requireOpen();
    byte[] bytes = new byte[source.remaining()];
    source.get(bytes);
    checkResult(socket.writeData(bytes));
  }

  /** Whether {@link #read} would return anything but 0. */
  public boolean isReadable() {
    return (socket.getReadyEvents() & POLLIN) != 0;
  }

  public void shutdownOutput() {
    if (isValid.getAsBoolean()) {
      socket.shutDown(false, true);
    }
  }

  @Override
  public void close() {
    if (!isClosed && isValid.getAsBoolean()) {
      isClosed = true;
      socket.closeFile();
    }
  }

  private void requireOpen() throws SocketException {
    if (isClosed || !isValid.getAsBoolean()) {
      throw new SocketException("Socket closed");
    }
  }

  private static int checkResult(int result) throws SocketException {
    if (result < 0) {
      throw new SocketException(result == -EPIPE ? "Broken pipe" : "Connection reset");
    }
    return result;
  }
}
