package isofarm.shim;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;

/**
 * The scheduler state of one thread. {@link Thread#getState} changes only once an unparked thread
 * runs, whereas Linux marks it runnable before the call that wakes it returns.
 */
final class KernelThreadState implements Closeable {
  /** Covers the thread id, a name of 15 bytes in parentheses, and the state; see proc(5). */
  private final byte[] prefix = new byte[32];

  /** Not a channel, which an interrupt would close. */
  private final RandomAccessFile statFile;

  /** Observes the calling thread. */
  KernelThreadState() throws IOException {
    statFile = new RandomAccessFile("/proc/thread-self/stat", "r");
  }

  boolean isSleeping() {
    try {
      statFile.seek(0);
      statFile.readFully(prefix);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int nameEndIndex = prefix.length - 1;
    while (prefix[nameEndIndex] != ')') {
      nameEndIndex--;
    }
    return prefix[nameEndIndex + 2] == 'S';
  }

  @Override
  public void close() throws IOException {
    statFile.close();
  }
}
