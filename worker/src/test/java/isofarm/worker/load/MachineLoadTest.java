package isofarm.worker.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineLoadTest {
  private static final List<String> MEMINFO =
      List.of("MemTotal:  1000 kB", "MemAvailable:  800 kB");

  @ParameterizedTest
  @CsvSource({"0::/a/b, a/b", "0::/, .", "4:memory:/a, memory/a", "4:memory:/docker/a, memory"})
  void pageCacheOfOwnCgroupIsFound(String cgroupLine, String directory, @TempDir Path mount)
      throws IOException {
    Files.writeString(
        Files.createDirectories(mount.resolve(directory)).resolve("memory.stat"),
        "shmem 400\ninactive_file 30\nactive_file 2\ntotal_active_file 2\n");
    assertThat(MachineLoad.measureCacheBytes(mount, List.of("8:pids:/", cgroupLine))).isEqualTo(32);
  }

  @ParameterizedTest
  @CsvSource({"10, 1000, 0.8", "10, 100, 0.1", "90, 100, 0.8"})
  void memoryShareObeysCgroupLimit(long freeKibibytes, long limitKibibytes, double expected) {
    assertThat(MachineLoad.computeMemoryShare(MEMINFO, freeKibibytes << 10, limitKibibytes << 10))
        .isEqualTo(expected);
  }
}
