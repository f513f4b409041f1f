package isofarm.target.network;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;

/** One direction of a proxied connection. A message is the result of one read. */
final class Pipe {
  /** Above this amount the sender feels back pressure, as it does from a full TCP window. */
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private record Message(long number, ByteBuffer bytes) {}

  private final SocketChannel source;
  private final SocketChannel sink;
  private final Link link;
  private final Queue<Message> queue = new ArrayDeque<>();
  private int queuedByteCount;
  private boolean hasCarriedMessage;
  private boolean hasSourceEnded;
  private boolean isFinished;

  Pipe(SocketChannel source, SocketChannel sink, Link link) {
    this.source = source;
    this.sink = sink;
    this.link = link;
  }

  /**
   * Queues what has arrived, through the scratch buffer {@code readBuffer}. Returns false if the
   * source was reset.
   */
  boolean readMessage(ByteBuffer readBuffer) {
    try {
      int byteCount = source.read(readBuffer.clear());
      hasSourceEnded = byteCount < 0;
      if (byteCount > 0) {
        queue.add(
            new Message(
                link.recordMessage(byteCount),
                ByteBuffer.allocate(byteCount).put(readBuffer.flip()).flip()));
        queuedByteCount += byteCount;
        hasCarriedMessage = true;
      }
      return true;
    } catch (IOException e) {
      hasSourceEnded = true;
      return false;
    }
  }

  /** Writes what the link does not hold. A stall also holds the end of the stream. */
  void deliverMessages() {
    try {
      while (hasDeliverableMessage()) {
        ByteBuffer bytes = queue.element().bytes();
        queuedByteCount -= sink.write(bytes);
        if (bytes.hasRemaining()) {
          return;
        }
        queue.remove();
      }
      if (hasSourceEnded && !isFinished && !link.holdsMessage(link.getMessageCount())) {
        isFinished = true;
        sink.shutdownOutput();
      }
    } catch (IOException e) {
      discardMessages();
    }
  }

  /** Ends this direction, whose receiver is gone. */
  void discardMessages() {
    queue.clear();
    isFinished = true;
  }

  boolean hasDeliverableMessage() {
    return !queue.isEmpty() && !link.holdsMessage(queue.element().number());
  }

  boolean acceptsInput() {
    return !hasSourceEnded && !isFinished && queuedByteCount < MAX_QUEUED_BYTES;
  }

  boolean hasCarriedMessage() {
    return hasCarriedMessage;
  }

  boolean isFinished() {
    return isFinished;
  }
}
