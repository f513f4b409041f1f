package isofarm.target.resp;

import isofarm.history.step.Reply;
import isofarm.target.ReplyMask;
import isofarm.target.ReplyPoller;
import isofarm.target.TargetFailureException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The connections to one server, which share a selector and buffers. */
final class RespClient implements AutoCloseable {
  private final InetSocketAddress address;
  private final ReplyMask mask;
  private final Selector selector;
  private final RespEncoder encoder = new RespEncoder();
  private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(16 << 10);
  private final Consumer<SelectionKey> reader = this::readSelectedConnection;
  private UnaryOperator<Duration> timeoutScaling = UnaryOperator.identity();

  RespClient(InetSocketAddress address, ReplyMask mask) throws IOException {
    this.mask = mask;
    this.address = address;
    selector = Selector.open();
  }

  /** Extends the timeout of each later {@link #callCommand} by the server's present work. */
  void setTimeoutScaling(UnaryOperator<Duration> scaling) {
    timeoutScaling = scaling;
  }

  RespConnection openConnection(Duration timeout) throws IOException {
    SocketChannel channel =
        SocketChannel.open(
            address.getAddress() instanceof java.net.Inet4Address
                ? StandardProtocolFamily.INET
                : StandardProtocolFamily.INET6);
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      channel
          .socket()
          .connect(address, (int) Math.min(Math.max(1, timeout.toMillis()), Integer.MAX_VALUE));
      RespConnection connection = new RespConnection(channel, mask);
      channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, connection);
      return connection;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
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
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (long remainingNanos = 1; remainingNanos > 0 && !connection.hasReply(); ) {
      remainingNanos = deadlineNanos - System.nanoTime();
      readInput(remainingNanos);
    }
    return connection.hasReply();
  }

  /** Reads from every connection that has input, or waits for one. */
  void readInput(long timeoutNanos) throws InterruptedException {
    ReplyPoller.selectKeys(selector, reader, timeoutNanos);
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

  private void readSelectedConnection(SelectionKey key) {
    readConnection((RespConnection) key.attachment());
  }

  /** Closes {@code connection} at once; the JDK defers that until the next selection otherwise. */
  void closeConnection(RespConnection connection) throws InterruptedException {
    connection.closeChannel();
    readInput(0);
  }

  /** Closes every connection with RST. Use it when the server is about to be stopped. */
  void abortConnections() {
    for (SelectionKey key : selector.keys()) {
      ((RespConnection) key.attachment()).abortChannel();
    }
  }

  @Override
  public void close() {
    if (!selector.isOpen()) {
      return;
    }
    for (SelectionKey key : selector.keys()) {
      ((RespConnection) key.attachment()).closeChannel();
    }
    try {
      selector.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
