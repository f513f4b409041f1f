package isofarm.replication.blob;

import isofarm.replication.ReplicaTuning;
import isofarm.replication.ReplicationException.DiskFull;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.apache.ratis.util.function.CheckedRunnable;
import org.apache.ratis.util.function.CheckedSupplier;

/** Observes the disk operations that store blobs, to detect a disk that fails or stalls. */
final class WriteMonitor {
  /** A disk counts as failing for this long after a failed write. */
  private static final Duration FAILURE_EXPIRY = Duration.ofSeconds(10);

  private final LongSupplier nanoClock;
  private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();
  private volatile long failureExpiryNanos;

  WriteMonitor(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.failureExpiryNanos = nanoClock.getAsLong();
  }

  /** Runs {@code write}, a bounded operation on {@code path}. */
  void runWrite(Path path, CheckedRunnable<IOException> write) throws DiskFull {
    callWrite(
        path,
        () -> {
          write.run();
          return path;
        });
  }

  <T> T callWrite(Path path, CheckedSupplier<T, IOException> write) throws DiskFull {
    startNanosByThread.put(Thread.currentThread(), nanoClock.getAsLong());
    try {
      return write.get();
    } catch (IOException e) {
      if (!Thread.currentThread().isInterrupted()) {
        failureExpiryNanos = nanoClock.getAsLong() + FAILURE_EXPIRY.toNanos();
      }
      throw new DiskFull("cannot write " + path + ": " + e.getMessage(), e);
    } finally {
      startNanosByThread.remove(Thread.currentThread());
    }
  }

  boolean isHealthy() {
    long nowNanos = nanoClock.getAsLong();
    return nowNanos - failureExpiryNanos >= 0
        && startNanosByThread.values().stream()
            .allMatch(
                startNanos -> nowNanos - startNanos <= ReplicaTuning.DISK_STALL_TIMEOUT.toNanos());
  }
}
