package isofarm.target.process;

import isofarm.target.DaemonThreadFactory;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Measures whether the disk of one instance has been full. A sample at the time of a failure does
 * not suffice, because other instances free their space within milliseconds.
 */
public final class DiskSpaceMonitor implements AutoCloseable {
  /** A file system refuses small writes shortly before its free space reaches 0. */
  private static final long MIN_USABLE_BYTES = 1 << 20;

  /** Bounds the size of a failed allocation. Sparse files can be far larger than any. */
  private static final long MAX_ALLOCATION_BYTES = 64 << 20;

  /** With more free space, no disk fills between two slow samples. */
  private static final long AMPLE_BYTES = 2L << 30;

  private static final long FAST_POLL_MILLIS = 5;
  private static final long SLOW_POLL_MILLIS = 500;
  private static final int PROBE_BYTES = 8 << 10;

  private static final ScheduledExecutorService POLLER =
      Executors.newSingleThreadScheduledExecutor(new DaemonThreadFactory("disk-monitor"));

  private final LongSupplier usableBytes;
  private long minUsableBytes = Long.MAX_VALUE;
  private volatile boolean isClosed;

  DiskSpaceMonitor(LongSupplier usableBytes) {
    this.usableBytes = usableBytes;
  }

  /** Samples {@code usableBytes} until this monitor is closed. */
  void pollSpace() {
    if (!isClosed) {
      long delayMillis = sampleSpace() < AMPLE_BYTES ? FAST_POLL_MILLIS : SLOW_POLL_MILLIS;
      var unused = POLLER.schedule(this::pollSpace, delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** Returns the least free space so far. */
  synchronized long sampleSpace() {
    minUsableBytes = Math.min(minUsableBytes, usableBytes.getAsLong());
    return minUsableBytes;
  }

  /** Returns whether a write in {@code directory} can have failed for a lack of space. */
  boolean wasFull(Path directory) {
    return lacksSpace(sampleSpace(), directory) || !acceptsFile(directory);
  }

  /**
   * Returns whether {@code usableBytes} are too few for the files in {@code directory}. A target
   * allocates and frees up to their size at once, as for a journal or a segment.
   */
  public static boolean lacksSpace(long usableBytes, Path directory) {
    return usableBytes < MIN_USABLE_BYTES + MAX_ALLOCATION_BYTES
        && usableBytes < MIN_USABLE_BYTES + measureFileBytes(directory);
  }

  private static long measureFileBytes(Path directory) {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.map(Path::toFile).filter(File::isFile).mapToLong(File::length).sum();
    } catch (IOException | UncheckedIOException e) {
      return 0; // The target has just removed a file.
    }
  }

  /** The free space shows neither a quota nor a lack of inodes. */
  private static boolean acceptsFile(Path directory) {
    try {
      Files.delete(Files.write(directory.resolve("space-probe"), new byte[PROBE_BYTES]));
      return true;
    } catch (IOException e) {
      return !Files.isWritable(directory);
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
