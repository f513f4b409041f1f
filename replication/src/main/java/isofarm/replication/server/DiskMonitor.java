package isofarm.replication.server;

import isofarm.replication.ReplicaStatus.DiskUsage;
import isofarm.replication.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Samples the use of the data directory. */
final class DiskMonitor implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
  private static final long HOUR_NANOS = Duration.ofHours(1).toNanos();

  /** A shorter window would extrapolate the first preallocation of the log into gigabytes. */
  private static final long MIN_WINDOW_NANOS = Duration.ofMinutes(1).toNanos();

  private final ReplicaResources resources;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final PeriodicTask task;
  private volatile DiskUsage usage = new DiskUsage(0, 0, 0, 0, 0);

  private record Sample(long nanos, long usedBytes) {}

  DiskMonitor(ReplicaResources resources) {
    this.resources = resources;
    this.task = PeriodicTask.startTask("disk-monitor", this::takeSample);
  }

  DiskUsage getUsage() {
    return usage;
  }

  private Duration takeSample() {
    long logBytes = resources.directory().measureLogBytes();
    long blobBytes = resources.blobFiles().sumBytes();
    Sample latest = new Sample(System.nanoTime(), logBytes + blobBytes);
    samples.addLast(latest);
    while (latest.nanos - samples.getFirst().nanos > HOUR_NANOS) {
      samples.removeFirst();
    }
    Sample oldest = samples.getFirst();
    double hours = (double) Math.max(MIN_WINDOW_NANOS, latest.nanos - oldest.nanos) / HOUR_NANOS;
    usage =
        new DiskUsage(
            logBytes,
            blobBytes,
            resources.blobFiles().countBlobs(),
            resources.directory().measureFreeBytes(),
            Math.round((latest.usedBytes - oldest.usedBytes) / hours));
    return SAMPLE_INTERVAL;
  }

  @Override
  public void close() {
    task.close();
  }
}
