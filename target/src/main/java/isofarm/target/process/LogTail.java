package isofarm.target.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.target.DaemonThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Drains a process's output, so that it never blocks on a full pipe, and keeps the end. */
public final class LogTail {
  static final int CAPACITY = 32 << 10;
  private static final int MAX_PARTIAL_LINE_BYTES = 8 << 10;
  private static final long END_OF_STREAM_TIMEOUT_MILLIS = 500;

  private final byte[] ring = new byte[CAPACITY];
  private volatile CountDownLatch endOfStream = new CountDownLatch(0);
  private final AtomicReference<@Nullable String> pendingNote = new AtomicReference<>();
  private long byteCount;

  void followStream(InputStream stream) {
    CountDownLatch end = new CountDownLatch(1);
    endOfStream = end;
    new DaemonThreadFactory("target-log").newThread(() -> drainStream(stream, end)).start();
  }

  private void drainStream(InputStream stream, CountDownLatch end) {
    byte[] chunk = new byte[8 << 10];
    try (stream) {
      for (int length = stream.read(chunk); length >= 0; length = stream.read(chunk)) {
        appendOutput(chunk, length);
      }
    } catch (IOException e) {
      appendNote("[cannot read the log: " + e.getMessage() + "]");
    } finally {
      end.countDown();
    }
  }

  /** Appends the first {@code length} of {@code bytes}, which the process has written. */
  public void appendOutput(byte[] bytes, int length) {
    appendPendingNote();
    appendBytes(bytes, length);
  }

  /** Makes {@code note} precede the next line of output, unless a later call replaces it first. */
  public void setPendingNote(String note) {
    pendingNote.set(note);
  }

  private synchronized void appendPendingNote() {
    boolean isAtLineStart = byteCount == 0 || ring[(int) ((byteCount - 1) % CAPACITY)] == '\n';
    String note = isAtLineStart ? pendingNote.getAndSet(null) : null;
    if (note != null) {
      byte[] bytes = (note + "\n").getBytes(UTF_8);
      appendBytes(bytes, bytes.length);
    }
  }

  public void appendNote(String note) {
    byte[] bytes = ("\n" + note + "\n").getBytes(UTF_8);
    appendBytes(bytes, bytes.length);
  }

  private synchronized void appendBytes(byte[] bytes, int length) {
    int offset = (int) (byteCount % CAPACITY);
    int headLength = Math.min(length, CAPACITY - offset);
    System.arraycopy(bytes, 0, ring, offset, headLength);
    System.arraycopy(bytes, headLength, ring, 0, length - headLength);
    byteCount += length;
  }

  /** Waits briefly for the last output of a process that has exited. */
  void awaitEndOfStream() {
    try {
      var unused = endOfStream.await(END_OF_STREAM_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  public synchronized String readText() {
    if (byteCount <= CAPACITY) {
      return new String(ring, 0, (int) byteCount, UTF_8);
    }
    int offset = (int) (byteCount % CAPACITY);
    byte[] tail =
        ByteBuffer.allocate(CAPACITY)
            .put(ring, offset, CAPACITY - offset)
            .put(ring, 0, offset)
            .array();
    // The first line can start inside a secret, which the mask would not recognize.
    int start = 1;
    while (start < MAX_PARTIAL_LINE_BYTES && tail[start - 1] != '\n') {
      start++;
    }
    return "["
        + (byteCount - CAPACITY + start)
        + " earlier bytes omitted]\n"
        + new String(tail, start, CAPACITY - start, UTF_8);
  }
}
