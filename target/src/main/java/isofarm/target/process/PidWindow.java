package isofarm.target.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongPredicate;

/**
 * Bounds the identifiers of the processes created since a moment, so that a search for them need
 * not read every process of the machine. Linux assigns identifiers in ascending order and wraps.
 *
 * @param firstForkCount the machine's number of forks at that moment
 */
record PidWindow(long firstForkCount) {
  /** A quarter of the default {@code pid_max}: too few forks to go through all identifiers. */
  private static final long MAX_FORK_COUNT = 8192;

  private static final String FORK_COUNT_FIELD = "\nprocesses ";

  static PidWindow openWindow() {
    return new PidWindow(readForkCount());
  }

  /** Returns whether the kernel can have assigned an identifier twice since that moment. */
  boolean mayHaveWrapped() {
    return readForkCount() - firstForkCount > MAX_FORK_COUNT;
  }

  /** Returns a test that holds for every process so far that is not older than {@code firstPid}. */
  LongPredicate createFilter(long firstPid) {
    String load = readFile("/proc/loadavg").strip();
    long lastPid = Long.parseLong(load.substring(load.lastIndexOf(' ') + 1));
    return createFilter(firstPid, lastPid, readForkCount() - firstForkCount);
  }

  static LongPredicate createFilter(long firstPid, long lastPid, long forkCount) {
    if (forkCount <= 0 || forkCount > MAX_FORK_COUNT) {
      return pid -> true;
    }
    return firstPid <= lastPid
        ? pid -> firstPid <= pid && pid <= lastPid
        : pid -> firstPid <= pid || pid <= lastPid;
  }

  private static long readForkCount() {
    String text = readFile("/proc/stat");
    int start = text.indexOf(FORK_COUNT_FIELD) + FORK_COUNT_FIELD.length();
    return Long.parseLong(text.substring(start, text.indexOf('\n', start)));
  }

  private static String readFile(String name) {
    try {
      return Files.readString(Path.of(name), ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
