package isofarm.target.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.Texts;
import isofarm.history.proof.TargetFailure.Crash;
import isofarm.target.DaemonThreadFactory;
import isofarm.target.crash.CrashScanner;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Drains a process's output, so that it never blocks on a full pipe, and keeps the end and the
 * crash reports.
 */
public final class LogTail {
  static final int CAPACITY = 32 << 10;
  private static final int MAX_PARTIAL_LINE_BYTES = 8 << 10;
  private static final long END_OF_STREAM_TIMEOUT_MILLIS = 500;

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_REPEATED_REPORT_LENGTH = 6 << 10;

  private final byte[] ring = new byte[CAPACITY];
  private volatile CountDownLatch endOfStream = new CountDownLatch(0);
  private final AtomicReference<@Nullable String> pendingNote = new AtomicReference<>();
  private final CrashScanner scanner;
  private volatile List<Crash> sanitizerReports = List.of();
  private @Nullable InputStream openStream;
  private long byteCount;

  public LogTail(UnaryOperator<String> secretMask) {
    scanner = new CrashScanner(secretMask);
  }

  synchronized void followStream(InputStream stream) {
    openStream = stream;
    CountDownLatch end = new CountDownLatch(1);
    endOfStream = end;
    new DaemonThreadFactory("target-log").newThread(() -> drainStream(stream, end)).start();
  }

  private void drainStream(InputStream stream, CountDownLatch end) {
    byte[] chunk = new byte[8 << 10];
    try (stream) {
      // Only this one byte is ever in neither the pipe nor the log, which awaitOutput relies on.
      while (stream.read(chunk, 0, 1) > 0) {
        readAvailableBytes(stream, chunk);
      }
    } catch (IOException e) {
      appendNote("[cannot read the log: " + e.getMessage() + "]");
    } finally {
      forgetStream(stream);
      end.countDown();
    }
  }

  private synchronized void readAvailableBytes(InputStream stream, byte[] chunk)
      throws IOException {
    int length = 1 + stream.readNBytes(chunk, 1, Math.min(stream.available(), chunk.length - 1));
    appendOutput(chunk, length);
  }

  /** Appends the first {@code length} of {@code bytes}, which the process has written. */
  public synchronized void appendOutput(byte[] bytes, int length) {
    appendPendingNote();
    appendBytes(bytes, length);
    scanner.acceptOutput(bytes, length);
    sanitizerReports = scanner.getSanitizerReports();
    notifyAll();
  }

  private synchronized void forgetStream(InputStream stream) {
    if (stream.equals(openStream)) {
      openStream = null;
    }
    notifyAll();
  }

  /** Waits for the output that the process has written so far, and for the rest of a report. */
  public synchronized void awaitOutput(boolean isRunning) throws InterruptedException {
    long endCount = byteCount + countUnreadBytes();
    awaitCondition(() -> byteCount >= endCount, DRAIN_TIMEOUT);
    if (isRunning) {
      awaitCondition(() -> !scanner.isInSanitizerReport(), scanner.getReportTimeout());
    }
    if (scanner.isInSanitizerReport() && (isRunning || openStream == null)) {
      scanner.endReport();
      sanitizerReports = scanner.getSanitizerReports();
    }
  }

  private synchronized void awaitCondition(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (openStream != null
        && !condition.getAsBoolean()
        && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  /** See {@link CrashScanner#isInSanitizerReport}. */
  public synchronized boolean isInSanitizerReport() {
    return scanner.isInSanitizerReport();
  }

  private int countUnreadBytes() {
    try {
      return openStream == null ? 0 : openStream.available();
    } catch (IOException e) {
      return 0; // The stream has just ended.
    }
  }

  public List<Crash> getSanitizerReports() {
    return sanitizerReports;
  }

  /** See {@link CrashScanner#explainCrash}. */
  public synchronized Crash explainCrash(Crash crash, int exitCode) throws InterruptedException {
    awaitOutput(exitCode < 0);
    Crash explained = scanner.explainCrash(crash, exitCode);
    sanitizerReports = scanner.getSanitizerReports();
    return explained;
  }

  /** Returns whether {@code exitCode}, or the report that explains it, shows a memory fault. */
  public synchronized boolean showsMemoryFault(int exitCode) {
    return scanner
        .explainCrash(new Crash(ProcessText.describeExit(exitCode)), exitCode)
        .hasMemoryFault();
  }

  public synchronized void discardExitReport() {
    scanner.discardExitReport();
  }

  /** Returns {@code text}, the masked log, and then the reports that are not near its end. */
  public synchronized String appendReports(String text) {
    StringBuilder result = new StringBuilder(text);
    String end = text.substring(Math.max(0, text.length() - 2 * MAX_REPEATED_REPORT_LENGTH));
    for (String report : scanner.listReportTexts()) {
      if (!end.contains(report.lines().findFirst().orElse(""))) {
        result
            .append("\n[an earlier report]\n")
            .append(Texts.keepHead(report, MAX_REPEATED_REPORT_LENGTH))
            .append('\n');
      }
    }
    return result.toString();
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
    int start = Math.max(0, length - CAPACITY);
    int offset = (int) ((byteCount + start) % CAPACITY);
    int headLength = Math.min(length - start, CAPACITY - offset);
    System.arraycopy(bytes, start, ring, offset, headLength);
    System.arraycopy(bytes, start + headLength, ring, 0, length - start - headLength);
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
