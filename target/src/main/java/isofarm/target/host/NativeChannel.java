package isofarm.target.host;

import isofarm.target.ClientChannel;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;

/** A non-blocking socket of the host. */
final class NativeChannel implements ClientChannel {
  private final SocketChannel socket;
  private final SelectionKey key;
  private Runnable handler = () -> {};

  NativeChannel(SocketChannel socket, Selector selector) throws IOException {
    this.socket = socket;
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    key = socket.register(selector, SelectionKey.OP_READ, this);
  }

  void runHandler() {
    handler.run();
  }

  @Override
  public void setHandler(Runnable newHandler) {
    handler = newHandler;
  }

  @Override
  public void setWriteInterest(boolean hasOutput) {
    key.interestOps(SelectionKey.OP_READ | (hasOutput ? SelectionKey.OP_WRITE : 0));
  }

  @Override
  public int read(ByteBuffer destination) throws IOException {
    return socket.read(destination);
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    return socket.write(source);
  }

  @Override
  public void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  @Override
  public void disableLinger() {
    try {
      socket.setOption(StandardSocketOptions.SO_LINGER, 0);
    } catch (IOException e) {
      // The socket is closed already.
    }
  }

  @Override
  public boolean isOpen() {
    return socket.isOpen();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
