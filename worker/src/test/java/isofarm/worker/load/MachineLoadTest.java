package isofarm.worker.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineLoadTest {
  private static final List<String> MEMINFO =
      List.of("MemTotal:  1000 kB", "MemAvailable:  800 kB");

  @ParameterizedTest
  @CsvSource({"10, 1000, 0.8", "10, 100, 0.1", "90, 100, 0.8"})
  void memoryShareObeysCgroupLimit(long freeKibibytes, long limitKibibytes, double expected) {
    assertThat(MachineLoad.computeMemoryShare(MEMINFO, freeKibibytes << 10, limitKibibytes << 10))
        .isEqualTo(expected);
  }
}
