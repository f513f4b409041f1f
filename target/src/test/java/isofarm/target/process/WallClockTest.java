package isofarm.target.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InvalidInputException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WallClockTest {
  private final ProcessBuilder builder =
      new ProcessBuilder(
          "python3", "-uc", "import sys, time\nfor _ in sys.stdin: print(time.time_ns() // 10**6)");

  private static long readClockMillis(Process process) throws Exception {
    process.outputWriter(UTF_8).append('\n').flush();
    return Long.parseLong(process.inputReader(UTF_8).readLine());
  }

  @Test
  void stepsTheClockOfRunningProcess(@TempDir Path directory) throws Exception {
    WallClock clock = new WallClock(directory.resolve("clock"));
    clock.addToEnvironment(builder.environment());
    Process process = builder.start();
    try {
      for (int offsetMillis : new int[] {0, 3_600_500, -3_600_250, 0}) {
        clock.setOffset(offsetMillis);
        long startMillis = System.currentTimeMillis();
        assertThat(readClockMillis(process) - offsetMillis)
            .isBetween(startMillis, System.currentTimeMillis());
      }
      WallClock.checkEffect(requireNonNull(ProcessStatus.readStatus(process.pid())));
    } finally {
      process.destroy();
      clock.removeSharedMemory(process.pid());
    }
  }

  @Test
  void refusesProcessWithoutTheLibrary() throws Exception {
    Process process = builder.start();
    try {
      assertThat(readClockMillis(process)).isPositive();
      assertThatThrownBy(
              () -> WallClock.checkEffect(requireNonNull(ProcessStatus.readStatus(process.pid()))))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("clock has no effect on");
    } finally {
      process.destroy();
    }
  }
}
