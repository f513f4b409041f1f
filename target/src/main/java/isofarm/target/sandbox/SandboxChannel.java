package isofarm.target.sandbox;

import isofarm.sandbox.Connection;
import isofarm.target.ClientChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;

/** A connection from a client to a sandboxed node. */
final class SandboxChannel implements ClientChannel {
  private final Connection connection;
  private Runnable handler = () -> {};
  private boolean isOpen = true;

  SandboxChannel(Connection connection) {
    this.connection = connection;
  }

  boolean isReadable() {
    return isOpen && connection.isReadable();
  }

  void runHandler() {
    handler.run();
  }

  @Override
  public void setHandler(Runnable newHandler) {
    handler = newHandler;
  }

  /** A write takes all of its bytes, so none waits for room. */
  @Override
  public void setWriteInterest(boolean hasOutput) {}

  @Override
  public int read(ByteBuffer destination) throws IOException {
    return getOpenConnection().read(destination);
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    int byteCount = source.remaining();
    getOpenConnection().write(source);
    return byteCount;
  }

  @Override
  public void shutdownOutput() throws IOException {
    getOpenConnection().shutdownOutput();
  }

  private Connection getOpenConnection() throws ClosedChannelException {
    if (!isOpen) {
      throw new ClosedChannelException();
    }
    return connection;
  }

  /** The sandbox has no port of the host. */
  @Override
  public void disableLinger() {}

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public void close() {
    if (isOpen) {
      isOpen = false;
      connection.close();
    }
  }
}
