package isofarm.standin.server;

import isofarm.standin.engine.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One client socket. Pipelined requests wait until the previous reply is written. */
final class Connection implements ReplySink {
  private final EventLoop eventLoop;
  private final SocketChannel channel;
  private final SelectionKey selectionKey;
  private final RequestDecoder decoder = new RequestDecoder();
  private @Nullable RequestHandler handler;
  private boolean hasOutstandingRequest;
  private @Nullable ByteBuffer unwrittenBytes;

  Connection(EventLoop eventLoop, SocketChannel channel, SelectionKey selectionKey) {
    this.eventLoop = eventLoop;
    this.channel = channel;
    this.selectionKey = selectionKey;
  }

  void setHandler(RequestHandler handler) {
    this.handler = handler;
  }

  /** Performs the I/O that the selector reported, then handles the next complete request. */
  void handleReadiness(ByteBuffer readBuffer) {
    try {
      if (unwrittenBytes != null) {
        writeBytes(unwrittenBytes);
      }
      if (channel.read(readBuffer.clear()) < 0) {
        closeConnection();
        return;
      }
      decoder.appendInput(readBuffer.flip());
    } catch (ProtocolException e) {
      refuseInput(e);
    } catch (IOException e) {
      closeConnection();
    }
    handleNextRequest();
  }

  void handleNextRequest() {
    if (hasOutstandingRequest || handler == null) {
      return;
    }
    try {
      List<String> request = decoder.pollRequest();
      if (request != null) {
        hasOutstandingRequest = true;
        handler.handleRequest(request);
      }
    } catch (ProtocolException e) {
      refuseInput(e);
    }
  }

  private void refuseInput(ProtocolException cause) {
    sendReply(Reply.Line.ofError("protocol error: " + cause.getMessage()));
    closeConnection();
  }

  @Override
  public void sendReply(Reply reply) {
    try {
      writeBytes(eventLoop.encoder.encodeReply(reply));
    } catch (IOException e) {
      // Closing calls the session, which is not reentrant.
      eventLoop.postTask(this::closeConnection);
    }
  }

  private void writeBytes(ByteBuffer bytes) throws IOException {
    channel.write(bytes);
    if (bytes.hasRemaining()) {
      if (unwrittenBytes == null) {
        unwrittenBytes = ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
        selectionKey.interestOps(SelectionKey.OP_READ | SelectionKey.OP_WRITE);
      }
      return;
    }
    if (unwrittenBytes != null) {
      unwrittenBytes = null;
      selectionKey.interestOps(SelectionKey.OP_READ);
    }
    hasOutstandingRequest = false;
    if (decoder.hasInput()) {
      eventLoop.queuePipelinedConnection(this);
    }
  }

  void closeConnection() {
    RequestHandler closedHandler = handler;
    if (closedHandler == null) {
      return;
    }
    handler = null;
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    closedHandler.closeSession();
  }
}
