package isofarm.standin.replicated;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;

/** A non-blocking connection that carries length-prefixed messages. Any I/O error closes it. */
final class PeerConnection implements Runnable {
  /** The limit on one message, and on the bytes that a stalled peer has not accepted. */
  private static final int MAX_BUFFER_BYTES = 64 << 20;

  private final PeerNetwork network;
  private final SocketChannel channel;
  private final SelectionKey selectionKey;
  private final Queue<ByteBuffer> unsentFrames = new ArrayDeque<>();
  private long unsentByteCount;
  private ByteBuffer input = ByteBuffer.allocate(8 << 10);

  /** {@code channel} is non-blocking, and connected or connecting. */
  PeerConnection(PeerNetwork network, SocketChannel channel, Selector selector) throws IOException {
    this.network = network;
    this.channel = channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    int interests = channel.isConnected() ? SelectionKey.OP_READ : SelectionKey.OP_CONNECT;
    selectionKey = channel.register(selector, interests, this);
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  void sendMessage(byte[] message) {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + message.length);
    unsentFrames.add(frame.putInt(message.length).put(message).flip());
    unsentByteCount += frame.remaining();
    try {
      if (unsentByteCount > MAX_BUFFER_BYTES) {
        closeChannel();
      } else if (channel.isConnected()) {
        writeFrames();
      }
    } catch (IOException e) {
      closeChannel();
    }
  }

  /** Performs the I/O that the selector reported. */
  @Override
  public void run() {
    try {
      if (channel.finishConnect()) {
        writeFrames();
        readFrames();
      }
    } catch (IOException e) {
      closeChannel();
    }
  }

  private void writeFrames() throws IOException {
    while (!unsentFrames.isEmpty()) {
      unsentByteCount -= channel.write(unsentFrames.element());
      if (unsentFrames.element().hasRemaining()) {
        break;
      }
      unsentFrames.remove();
    }
    selectionKey.interestOps(
        SelectionKey.OP_READ | (unsentFrames.isEmpty() ? 0 : SelectionKey.OP_WRITE));
  }

  private void readFrames() throws IOException {
    if (channel.read(input) < 0) {
      throw new EOFException();
    }
    input.flip();
    while (input.remaining() >= Integer.BYTES) {
      int length = input.getInt(input.position());
      if (length < 0 || length > MAX_BUFFER_BYTES) {
        throw new ProtocolException("invalid message length " + length);
      }
      if (input.remaining() < Integer.BYTES + length) {
        break;
      }
      byte[] message = new byte[input.getInt()];
      input.get(message);
      network.deliverMessage(message);
    }
    boolean isFull = input.remaining() == input.capacity();
    input = isFull ? ByteBuffer.allocate(2 * input.capacity()).put(input) : input.compact();
  }

  private void closeChannel() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
