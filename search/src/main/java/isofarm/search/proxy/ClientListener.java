package isofarm.search.proxy;

import isofarm.base.InvalidInputException;
import isofarm.base.LoopbackPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.function.Consumer;

/** The proxy's loopback port and the selector of its clients. */
final class ClientListener implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 1024;

  private final Selector selector;
  private final ServerSocketChannel listener;
  private final ByteBuffer readBuffer = ByteBuffer.allocate(64 << 10);

  ClientListener(int port) throws IOException {
    listener = port == 0 ? LoopbackPorts.openListener(ACCEPT_BACKLOG) : openListener(port);
    selector = Selector.open();
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
  }

  private static ServerSocketChannel openListener(int port) throws IOException {
    ServerSocketChannel channel = ServerSocketChannel.open(StandardProtocolFamily.INET);
    try {
      return channel.bind(new InetSocketAddress(LoopbackPorts.LOOPBACK, port), ACCEPT_BACKLOG);
    } catch (IOException e) {
      channel.close();
      throw new InvalidInputException(
          "cannot listen on 127.0.0.1:" + port + ": " + e.getMessage(), e);
    }
  }

  int getPort() {
    return listener.socket().getLocalPort();
  }

  /**
   * Waits up to {@code timeoutMillis} for input, and passes new connections to {@code consumer}.
   */
  void pollInput(long timeoutMillis, Consumer<ClientSocket> consumer) {
    try {
      if (timeoutMillis == 0) {
        selector.selectNow();
      } else {
        selector.select(timeoutMillis);
      }
      for (SelectionKey key : selector.selectedKeys()) {
        if (key.attachment() instanceof ClientSocket socket) {
          socket.handleReadiness(readBuffer);
        } else {
          for (SocketChannel channel = listener.accept();
              channel != null;
              channel = listener.accept()) {
            consumer.accept(new ClientSocket(channel, selector));
          }
        }
      }
      selector.selectedKeys().clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (selector) {
      for (SelectionKey key : List.copyOf(selector.keys())) {
        key.channel().close();
      }
    }
  }
}
