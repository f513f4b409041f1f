package isofarm.worker;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Measures the resources of the worker's machine. */
final class MachineLoad {
  private MachineLoad() {}

  /**
   * Returns the busy share since the last call: that of {@code allowedCores}, or that of the
   * container's quota if it is higher.
   */
  static double measureCpuShare(CoreLoad allowedCores) throws IOException {
    return Math.max(
        allowedCores.updateBusyShare(Files.readAllLines(Path.of("/proc/stat"))),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad());
  }

  /** Returns the share of the memory that is free or reclaimable. */
  static double measureMemoryShare() throws IOException {
    Map<String, Long> kibibytes =
        Files.readAllLines(Path.of("/proc/meminfo")).stream()
            .map(line -> line.split("[:\\s]+", -1))
            .collect(Collectors.toMap(fields -> fields[0], fields -> Long.parseLong(fields[1])));
    return (double) requireNonNull(kibibytes.get("MemAvailable"))
        / requireNonNull(kibibytes.get("MemTotal"));
  }

  /** Returns the size of a directory tree whose files come and go. */
  static long measureDiskBytes(Path directory) throws IOException {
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
