package isofarm.shim.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One client socket. Pipelined requests wait until the previous reply is written. Any thread may
 * call {@link #sendReply}; everything else runs on the event loop's thread or in its batch.
 */
public final class Connection implements ReplySink {
  private final EventLoop eventLoop;
  private final SocketChannel channel;
  private final SelectionKey selectionKey;
  private final RequestDecoder decoder = new RequestDecoder();
  private final Runnable continuation = new Continuation();

  /** Guards itself and {@link #writtenByteCount}. */
  private final ReplyBuffer output = new ReplyBuffer();

  /** Receives the next reply instead of the socket. */
  private volatile @Nullable ReplySink redirection;

  private @Nullable RequestHandler handler;
  private int writtenByteCount;
  private boolean awaitsWritability;
  private volatile boolean hasOutstandingRequest;
  private volatile boolean hasPipelinedInput;
  private volatile boolean hasUnwrittenBytes;

  Connection(EventLoop eventLoop, SocketChannel channel, SelectionKey selectionKey) {
    this.eventLoop = eventLoop;
    this.channel = channel;
    this.selectionKey = selectionKey;
  }

  void setHandler(RequestHandler handler) {
    this.handler = handler;
  }

  int getSessionId() {
    return handler == null ? -1 : handler.getSessionId();
  }

  boolean hasOutstandingRequest() {
    return hasOutstandingRequest;
  }

  boolean isBlocked() {
    return handler == null || (handler.isBlocked() && hasOutstandingRequest);
  }

  /** Performs pending I/O, then handles the next complete request. */
  void handleReadiness() {
    if (handler == null) {
      return;
    }
    try {
      if (hasUnwrittenBytes) {
        flushOutput();
      }
      if (awaitsWritability != hasUnwrittenBytes) {
        awaitsWritability = !awaitsWritability;
        selectionKey.interestOps(
            SelectionKey.OP_READ | (awaitsWritability ? SelectionKey.OP_WRITE : 0));
      }
      ByteBuffer readBuffer = eventLoop.readBuffer;
      if (channel.read(readBuffer.clear()) < 0) {
        closeConnection();
        return;
      }
      decoder.appendInput(readBuffer.flip());
      handleNextRequest(handler);
    } catch (ProtocolException e) {
      sendReply(new Line("-ERR protocol error: " + e.getMessage()));
      closeConnection();
    } catch (IOException e) {
      closeConnection();
    }
  }

  private void handleNextRequest(RequestHandler openHandler) throws ProtocolException {
    // sendReply writes and reads these two fields in the opposite order, so one side continues.
    hasPipelinedInput = decoder.hasInput();
    if (hasOutstandingRequest || hasUnwrittenBytes) {
      return;
    }
    List<String> request = decoder.pollRequest();
    if (request == null) {
      return;
    }
    hasPipelinedInput = decoder.hasInput();
    hasOutstandingRequest = true;
    if (eventLoop.isBatch(request)) {
      sendReply(eventLoop.batchExecutor.executeBatch(this, request.get(1)));
    } else {
      openHandler.handleRequest(request);
    }
  }

  /** Handles {@code request} as if it had arrived here, and sends its reply to {@code sink}. */
  void handleRedirectedRequest(List<String> request, ReplySink sink) {
    hasOutstandingRequest = true;
    redirection = sink;
    if (handler != null) {
      handler.handleRequest(request);
    }
  }

  /** Sends the reply to the socket after all. Returns false if {@code sink} already has it. */
  synchronized boolean cancelRedirection(ReplySink sink) {
    if (redirection != sink) {
      return false;
    }
    redirection = null;
    return true;
  }

  @Override
  public void sendReply(Encodable reply) {
    ReplySink sink = redirection;
    if (sink != null && cancelRedirection(sink)) {
      hasOutstandingRequest = false;
      sink.sendReply(reply);
      return;
    }
    synchronized (output) {
      reply.writeTo(output);
      // The client's next request can arrive before the write returns.
      hasOutstandingRequest = false;
      try {
        flushOutput();
      } catch (IOException e) {
        // The event loop repeats the write, and closes the connection when that fails.
        hasUnwrittenBytes = true;
      }
    }
    if (hasPipelinedInput || hasUnwrittenBytes) {
      eventLoop.postTask(continuation);
    }
  }

  private void flushOutput() throws IOException {
    synchronized (output) {
      writtenByteCount += channel.write(output.wrapBytes(writtenByteCount));
      hasUnwrittenBytes = writtenByteCount < output.getSize();
      if (!hasUnwrittenBytes) {
        writtenByteCount = 0;
        output.clearBytes();
      }
    }
  }

  /** Closes the connection instead of a reply. Any thread may call this. */
  public void scheduleClose() {
    eventLoop.postTask(this::closeConnection);
  }

  /** Closes the socket and the session. Must run on the event loop's thread. */
  public void closeConnection() {
    RequestHandler closedHandler = handler;
    if (closedHandler == null) {
      return;
    }
    handler = null;
    eventLoop.removeConnection(closedHandler.getSessionId());
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    closedHandler.closeSession();
  }

  private final class Continuation implements Runnable {
    @Override
    public void run() {
      handleReadiness();
    }
  }
}
