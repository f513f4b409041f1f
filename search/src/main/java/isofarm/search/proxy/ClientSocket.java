package isofarm.search.proxy;

import isofarm.history.step.Reply;
import isofarm.target.resp.RespDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The non-blocking I/O of one client. Pipelined requests wait in its decoder. */
final class ClientSocket {
  private final SocketChannel channel;
  private final SelectionKey key;
  private final RespDecoder decoder = new RespDecoder();
  private ByteBuffer unwrittenBytes = ByteBuffer.allocate(0);
  private boolean hasEndOfInput;
  private boolean isDetached;

  ClientSocket(SocketChannel channel, Selector selector) throws IOException {
    this.channel = channel;
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
  }

  /** Performs the I/O that the selector reported, through the scratch buffer {@code readBuffer}. */
  void handleReadiness(ByteBuffer readBuffer) {
    try {
      if (unwrittenBytes.hasRemaining()) {
        channel.write(unwrittenBytes);
      }
      hasEndOfInput = channel.read(readBuffer.clear()) < 0;
      decoder.appendInput(readBuffer.flip());
      updateInterest();
    } catch (IOException e) {
      closeChannel();
    }
  }

  /** Returns the next request, or null if none is complete or the last reply is still unwritten. */
  @Nullable List<String> pollRequest() throws ProtocolException {
    Reply value =
        !isDetached && channel.isOpen() && !unwrittenBytes.hasRemaining()
            ? decoder.pollValue()
            : null;
    if (value == null) {
      return null;
    } else if (value instanceof Reply.Rows words && !words.keysAndValues().isEmpty()) {
      return words.keysAndValues();
    }
    throw new ProtocolException("a request must be a non-empty array of bulk strings");
  }

  /** Ignores later requests and discards later replies. The client sees no connection error. */
  void detachClient() {
    isDetached = true;
  }

  void writeReply(ByteBuffer bytes) {
    if (isDetached) {
      return;
    }
    try {
      channel.write(bytes);
      if (bytes.hasRemaining()) {
        unwrittenBytes = ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
        updateInterest();
      }
    } catch (IOException e) {
      closeChannel();
    }
  }

  private void updateInterest() {
    key.interestOps(
        (hasEndOfInput ? 0 : SelectionKey.OP_READ)
            | (unwrittenBytes.hasRemaining() ? SelectionKey.OP_WRITE : 0));
  }

  /** Returns whether no request follows once {@link #pollRequest} has returned null. */
  boolean isDisconnected() {
    return isDetached || !channel.isOpen() || (hasEndOfInput && !unwrittenBytes.hasRemaining());
  }

  void closeChannel() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
