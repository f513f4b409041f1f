package isofarm.target.resp;

import isofarm.history.step.Reply;
import isofarm.target.ClientChannel;
import isofarm.target.ReplyMask;
import isofarm.target.TargetFailureException;
import isofarm.target.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;

/** The connections to one server, which share buffers. */
final class RespClient implements AutoCloseable {
  private final InetSocketAddress address;
  private final ReplyMask mask;
  private final Transport transport;
  private final RespEncoder encoder = new RespEncoder();
  private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(16 << 10);

  private UnaryOperator<Duration> timeoutScaling = UnaryOperator.identity();

  /** Takes over {@code transport}. */
  RespClient(Transport transport, InetSocketAddress address, ReplyMask mask) {
    this.mask = mask;
    this.address = address;
    this.transport = transport;
  }

  Transport getTransport() {
    return transport;
  }

  /** Extends the timeout of each later {@link #callCommand} by the server's present work. */
  void setTimeoutScaling(UnaryOperator<Duration> scaling) {
    timeoutScaling = scaling;
  }

  RespConnection openConnection(Duration timeout) throws IOException {
    ClientChannel channel = transport.openChannel(address, timeout);
    RespConnection connection = new RespConnection(channel, transport.getClock(), mask);
    channel.setHandler(() -> readConnection(connection));
    return connection;
  }

  void sendRequest(RespConnection connection, List<String> words, Duration timeout)
      throws InterruptedException {
    connection.readIdleInput(readBuffer);
    if (!connection.writeRequest(encoder.encodeRequest(words), timeout)) {
      throw TargetFailureException.forTimeout(words.get(0), timeout);
    }
  }

  /** Sends a request and returns its reply. Replies on other connections are kept. */
  Reply callCommand(RespConnection connection, List<String> words, Duration timeout)
      throws InterruptedException {
    sendRequest(connection, words, timeout);
    if (!awaitReply(connection, timeout)
        && !awaitReply(connection, timeoutScaling.apply(timeout).minus(timeout))) {
      throw TargetFailureException.forTimeout(words.get(0), timeout);
    }
    return connection.takeReply();
  }

  private boolean awaitReply(RespConnection connection, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = transport.getClock().getNanos() + timeout.toNanos();
    for (long remainingNanos = 1; remainingNanos > 0 && !connection.hasReply(); ) {
      remainingNanos = deadlineNanos - transport.getClock().getNanos();
      readInput(remainingNanos);
    }
    return connection.hasReply();
  }

  /** Reads from every connection that has input, or waits for one. */
  void readInput(long timeoutNanos) throws InterruptedException {
    transport.serveChannels(timeoutNanos);
  }

  /** Reads from {@code connection} alone, without a system call for the selector. */
  void readConnection(RespConnection connection) {
    connection.readInput(readBuffer);
  }

  /**
   * Returns false if the server has closed {@code connection}, which has no outstanding request.
   */
  boolean isUsable(RespConnection connection) {
    connection.readIdleInput(readBuffer);
    return connection.isOpen();
  }

  /** Closes {@code connection} at once; the JDK defers that until the next selection otherwise. */
  void closeConnection(RespConnection connection) throws InterruptedException {
    connection.closeChannel();
    readInput(0);
  }

  @Override
  public void close() {
    transport.close();
  }
}
