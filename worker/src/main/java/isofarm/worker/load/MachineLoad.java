package isofarm.worker.load;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the resources of the worker's machine. */
public final class MachineLoad {
  private MachineLoad() {}

  /**
   * Returns the busy share since the last call: that of {@code allowedCores}, or that of the
   * container's quota if it is higher.
   */
  public static double measureCpuShare(CoreLoad allowedCores) {
    double busyShare = allowedCores.measureBusyShare();
    // Without a quota, the JDK's figure includes the cores of other programs.
    return Runtime.getRuntime().availableProcessors() >= allowedCores.countCores()
        ? busyShare
        : Math.max(
            busyShare,
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad());
  }

  /**
   * Returns the available share of the machine's memory, or of the cgroup's limit if it is lower.
   */
  public static double measureMemoryShare() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return computeMemoryShare(
        readLines("/proc/meminfo"),
        system.getFreeMemorySize()
            + measureCacheBytes(Path.of("/sys/fs/cgroup"), readLines("/proc/self/cgroup")),
        system.getTotalMemorySize());
  }

  /**
   * Returns the page cache of this process's cgroup, which counts as used although the kernel
   * reclaims it on demand.
   *
   * @param cgroupLines the lines {@code hierarchy:controllers:path} of cgroups(7)
   */
  static long measureCacheBytes(Path mount, List<String> cgroupLines) {
    return cgroupLines.stream()
        .map(line -> line.split(":/?", 3))
        // Version 2 names no controller. A container may mount its own cgroup as the root.
        .filter(fields -> fields[1].equals("memory") || fields[1].isEmpty())
        .flatMap(fields -> Stream.of(fields[2], "").map(mount.resolve(fields[1])::resolve))
        .map(directory -> directory.resolve("memory.stat"))
        .filter(Files::isReadable)
        .limit(1)
        .flatMap(file -> readLines(file.toString()).stream())
        .filter(line -> line.matches("(in)?active_file \\d+"))
        .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
        .sum();
  }

  /**
   * Without a cgroup limit, {@code limitBytes} is the machine's size and {@code freeBytes} omits
   * its caches.
   */
  static double computeMemoryShare(List<String> meminfoLines, long freeBytes, long limitBytes) {
    Map<String, Long> kibibytes =
        meminfoLines.stream()
            .map(line -> line.split("[:\\s]+", -1))
            .collect(Collectors.toMap(fields -> fields[0], fields -> Long.parseLong(fields[1])));
    long totalKibibytes = requireNonNull(kibibytes.get("MemTotal"));
    double machineShare = (double) requireNonNull(kibibytes.get("MemAvailable")) / totalKibibytes;
    return limitBytes / 1024 < totalKibibytes
        ? Math.min(machineShare, (double) freeBytes / limitBytes)
        : machineShare;
  }

  /**
   * Returns the bytes for the instances of a worker with {@code slotCount} of the machine's cores.
   */
  public static long computeMemoryBudget(int slotCount) {
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return (long) ((1 - SlotScaler.GROWTH_MEMORY_FLOOR) * computeCoreShare(slotCount) * totalBytes);
  }

  /** Returns the share of the machine that belongs to a worker with {@code slotCount} slots. */
  public static double computeCoreShare(int slotCount) {
    return Math.min(1, (double) slotCount / Runtime.getRuntime().availableProcessors());
  }

  static List<String> readLines(String file) {
    try {
      return Files.readAllLines(Path.of(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the size of a directory tree whose files come and go. */
  public static long measureDiskBytes(Path directory) throws IOException {
    AtomicLong size = new AtomicLong();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            size.addAndGet(attributes.size());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult postVisitDirectory(Path visited, @Nullable IOException failure) {
            return FileVisitResult.CONTINUE;
          }
        });
    return size.get();
  }
}
