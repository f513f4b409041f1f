package isofarm.target.resp;

import static java.util.Objects.requireNonNull;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.target.TargetFailureException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One connection with at most one outstanding request. A lost connection replies CLOSED. */
final class RespConnection {
  private final SocketChannel channel;
  private final RespDecoder decoder = new RespDecoder();
  private boolean isAwaitingReply;
  private @Nullable Reply reply;

  RespConnection(SocketChannel channel) {
    this.channel = channel;
  }

  /** Returns false if the server does not read {@code request} within {@code timeout}. */
  boolean writeRequest(ByteBuffer request, Duration timeout) throws InterruptedException {
    isAwaitingReply = true;
    try {
      channel.write(request);
      for (long waitedMillis = 0; request.hasRemaining(); waitedMillis++) {
        if (waitedMillis > timeout.toMillis()) {
          return false;
        }
        Thread.sleep(1);
        channel.write(request);
      }
    } catch (IOException e) {
      closeChannel();
    }
    return true;
  }

  /** Reads the bytes that have arrived, through the scratch buffer {@code readBuffer}. */
  void readInput(ByteBuffer readBuffer) {
    try {
      int byteCount = channel.read(readBuffer.clear());
      if (byteCount < 0) {
        closeChannel();
      } else if (byteCount > 0) {
        decodeInput(readBuffer.flip());
      }
    } catch (ProtocolException e) {
      throw new TargetFailureException(
          new TargetFailure.ErrorReply("the target sent an invalid reply: " + e.getMessage()));
    } catch (IOException e) {
      closeChannel();
    }
  }

  private void decodeInput(ByteBuffer input) throws ProtocolException {
    decoder.appendInput(input);
    Reply value = decoder.pollValue();
    if (value == null) {
      return;
    }
    if (!isAwaitingReply || decoder.hasInput()) {
      throw new ProtocolException("there are more replies than requests on a connection");
    }
    isAwaitingReply = false;
    reply = value;
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  boolean hasReply() {
    return reply != null;
  }

  Reply takeReply() {
    Reply result = requireNonNull(reply);
    reply = null;
    return result;
  }

  /** Closes with RST, which leaves no TIME_WAIT socket to occupy a port for a minute. */
  void abortChannel() {
    try {
      channel.setOption(StandardSocketOptions.SO_LINGER, 0);
    } catch (IOException e) {
      // The channel is closed already.
    }
    closeChannel();
  }

  void closeChannel() {
    if (isAwaitingReply) {
      isAwaitingReply = false;
      reply = Reply.CLOSED;
    }
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
