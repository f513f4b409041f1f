package isofarm.target.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSpaceMonitorTest {
  @TempDir private Path directory;

  @Test
  void diskCountsAsFullAfterItsSpaceWasFreed() {
    AtomicLong usableBytes = new AtomicLong(1L << 30);
    DiskSpaceMonitor monitor = new DiskSpaceMonitor(usableBytes::get);
    assertThat(monitor.wasFull(directory)).isFalse();

    usableBytes.set(0);
    monitor.sampleSpace();
    usableBytes.set(1L << 30);

    assertThat(monitor.wasFull(directory)).isTrue();
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, true", "0, 10, false", "16, 10, true", "16, 20, false", "4096, 100, false"})
  void freeSpaceMustSufficeForAnAllocationLikeTheExistingFiles(
      long fileMebibytes, long usableMebibytes, boolean isLacking) throws Exception {
    try (RandomAccessFile file = new RandomAccessFile(directory.resolve("log").toFile(), "rw")) {
      file.setLength(fileMebibytes << 20);
    }

    assertThat(DiskSpaceMonitor.lacksSpace(usableMebibytes << 20, directory)).isEqualTo(isLacking);
  }
}
