package isofarm.target.resp;

import static java.util.Objects.requireNonNull;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.target.ClientChannel;
import isofarm.target.ReplyMask;
import isofarm.target.TargetClock;
import isofarm.target.TargetFailureException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection with at most one outstanding request. A lost connection replies CLOSED. */
final class RespConnection {
  private static final String SURPLUS_REPLY =
      "there are more replies than requests on a connection";

  /**
   * Shorter than any server's idle timeout, and longer than the gap between two parts of a reply.
   */
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ClientChannel channel;
  private final TargetClock clock;
  private final ReplyMask mask;
  private final RespDecoder decoder = new RespDecoder();
  private boolean isAwaitingReply;
  private long requestNanos;
  private @Nullable Reply reply;
  private @Nullable List<Reply> arrayElements;
  private String sessionIdentifier = "";

  RespConnection(ClientChannel channel, TargetClock clock, ReplyMask mask) {
    this.clock = clock;
    requestNanos = clock.getNanos();
    this.mask = mask;
    this.channel = channel;
  }

  /** Returns false if the server does not read {@code request} within {@code timeout}. */
  boolean writeRequest(ByteBuffer request, Duration timeout) throws InterruptedException {
    requestNanos = clock.getNanos();
    isAwaitingReply = true;
    try {
      channel.write(request);
      for (long waitedMillis = 0; request.hasRemaining(); waitedMillis++) {
        if (waitedMillis > timeout.toMillis()) {
          return false;
        }
        clock.sleepMillis(1);
        channel.write(request);
      }
    } catch (IOException e) {
      closeChannel();
    }
    return true;
  }

  /** Notices an idle timeout, whose message would otherwise pass for the next request's reply. */
  void readIdleInput(ByteBuffer readBuffer) {
    if (isIdle()) {
      readInput(readBuffer);
    }
  }

  private boolean isIdle() {
    return !isAwaitingReply && clock.getNanos() - requestNanos > IDLE_NANOS;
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
      throw createInvalidReply(e.getMessage());
    } catch (IOException e) {
      closeChannel();
    }
  }

  private void decodeInput(ByteBuffer input) throws ProtocolException {
    decoder.appendInput(input);
    Reply value =
        arrayElements == null ? decoder.pollValue() : decoder.pollNestedArray(arrayElements);
    if (value == null) {
      return;
    }
    if (value instanceof Reply.Failure && isIdle()) {
      // Servers state the reason before they close an idle connection.
      closeChannel();
      return;
    }
    if (!isAwaitingReply || decoder.hasInput()) {
      throw new ProtocolException(SURPLUS_REPLY);
    }
    isAwaitingReply = false;
    if (arrayElements != null) {
      arrayElements.replaceAll(mask::maskReply);
    }
    arrayElements = null;
    reply = mask.maskReply(value);
  }

  /** Accepts a reply to a step of a batch, which can arrive before the batch's own reply. */
  void expectBatchedReply() {
    isAwaitingReply = true;
  }

  /** Undoes {@link #expectBatchedReply} if the batch left no step of this connection pending. */
  void cancelBatchedReply() {
    if (reply instanceof Reply.Failure) {
      closeChannel(); // Batches leave the connection itself idle.
    } else if (reply != null) {
      throw createInvalidReply(SURPLUS_REPLY);
    }
    isAwaitingReply = false;
    reply = null;
  }

  private static TargetFailureException createInvalidReply(@Nullable String cause) {
    return new TargetFailureException(
        new TargetFailure.ErrorReply("the target sent an invalid reply: " + cause));
  }

  /** If the next reply is an array, its elements go to {@code elements}, and it appears empty. */
  void collectArrayElements(List<Reply> elements) {
    arrayElements = elements;
  }

  String getSessionIdentifier() {
    return sessionIdentifier;
  }

  void setSessionIdentifier(String identifier) {
    sessionIdentifier = identifier;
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
