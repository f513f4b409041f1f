package isofarm.target.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InvalidInputException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  private Process startWithClock(WallClock clock, String source) throws Exception {
    clock.addToEnvironment(builder.environment());
    return builder.command("python3", "-uc", source).redirectErrorStream(true).start();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3_600_000, -3_600_000})
  void absoluteMonotonicTimersAreUnchanged(int offsetMillis, @TempDir Path directory)
      throws Exception {
    WallClock clock = new WallClock(directory.resolve("clock"));
    Process process =
        startWithClock(
            clock,
            """
        import ctypes, time
        input()
        time.sleep(0.001)
        libc = ctypes.CDLL(None)
        timer = libc.timerfd_create(time.CLOCK_MONOTONIC, 0)
        times = (ctypes.c_long * 4)(0, 0, int(time.monotonic()) + 600, 0)
        libc.timerfd_settime(timer, 1, times, None)
        libc.timerfd_gettime(timer, times)
        print(300 < times[2] <= 600)
        """);
    try {
      clock.setOffset(offsetMillis);
      process.outputWriter(UTF_8).append('\n').flush();

      assertThat(process.inputReader(UTF_8).lines()).containsExactly("True");
    } finally {
      process.destroy();
      clock.removeSharedMemory(process.pid());
    }
  }

  @Test
  @ExpectedToFail(value = "targets-3", withExceptions = AssertionError.class)
  void absoluteWallClockTimerFollowsTheOffset(@TempDir Path directory) throws Exception {
    WallClock clock = new WallClock(directory.resolve("clock"));
    Process process =
        startWithClock(
            clock,
            """
        import ctypes, time
        input()
        libc = ctypes.CDLL(None)
        timer = libc.timerfd_create(time.CLOCK_REALTIME, 0)
        times = (ctypes.c_long * 4)(0, 0, int(time.time()) + 600, 0)
        libc.timerfd_settime(timer, 1, times, None)
        libc.timerfd_gettime(timer, times)
        print(times[2])
        """);
    try {
      clock.setOffset(-3_600_000);
      process.outputWriter(UTF_8).append('\n').flush();

      assertThat(Long.parseLong(process.inputReader(UTF_8).readLine())).isBetween(300L, 600L);
    } finally {
      process.destroy();
      clock.removeSharedMemory(process.pid());
    }
  }

  @Test
  void refusesProcessThatHandlesTimerSignal(@TempDir Path directory) throws Exception {
    WallClock clock = new WallClock(directory.resolve("clock"));
    Process process =
        startWithClock(
            clock, "import signal; signal.signal(signal.SIGALRM, print); print('ready'); input()");
    try {
      assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("ready");
      assertThatThrownBy(() -> checkSignalSafety(clock, process))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("SIGALRM");
    } finally {
      process.destroy();
      clock.removeSharedMemory(process.pid());
    }
  }

  @ParameterizedTest
  @CsvSource({"1500, 1001, 1000", "1500, -1500, -1000", "2000, 1001, 2000"})
  void signalSafeStepIsNotRoundedUpBeyondItsBound(
      int maxOffsetMillis, int offsetMillis, int expectedMillis, @TempDir Path directory)
      throws Exception {
    WallClock clock = new WallClock(directory.resolve("clock"));
    clock.enableSignalSafety(maxOffsetMillis);
    clock.addToEnvironment(builder.environment());
    clock.prepareStart();
    Process process = builder.start();
    try {
      long startMillis = System.currentTimeMillis();
      long firstMillis = readClockMillis(process);
      clock.setOffset(offsetMillis);

      assertThat(readClockMillis(process) - firstMillis - expectedMillis)
          .isBetween(0L, System.currentTimeMillis() - startMillis + 1);
    } finally {
      process.destroy();
      clock.removeSharedMemory(process.pid());
    }
  }

  @Test
  void signalSafeClockIsRefusedWithABoundUnderASecond(@TempDir Path directory) {
    assertThatThrownBy(() -> new WallClock(directory.resolve("clock")).enableSignalSafety(999))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("statement_timeout");
  }

  @Test
  void signalSafeClockStepsByWholeSeconds(@TempDir Path directory) throws Exception {
    WallClock clock = new WallClock(directory.resolve("clock"));
    clock.enableSignalSafety(5000);
    clock.addToEnvironment(builder.environment());
    clock.prepareStart();
    Process process = builder.start();
    try {
      long startMillis = System.currentTimeMillis();
      long firstMillis = readClockMillis(process);
      for (int offsetMillis : new int[] {3_600_000, -3_600_000, 0}) {
        clock.setOffset(offsetMillis);
        assertThat(readClockMillis(process) - firstMillis - offsetMillis)
            .isBetween(0L, System.currentTimeMillis() - startMillis + 1);
      }
      for (int sign : new int[] {1, -1}) {
        clock.setOffset(sign * 241);
        assertThat(readClockMillis(process) - firstMillis - sign * 1000L)
            .isBetween(0L, System.currentTimeMillis() - startMillis + 1);
      }
    } finally {
      process.destroy();
      clock.removeSharedMemory(process.pid());
    }
  }

  @Test
  void refusesProcessWhoseChildHandlesTimerSignal(@TempDir Path directory) throws Exception {
    WallClock clock = new WallClock(directory.resolve("clock"));
    Process process =
        startWithClock(
            clock,
            "import os, signal; os.fork() or (signal.signal(signal.SIGALRM, print), print('ready')); input()");
    try {
      assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("ready");
      assertThatThrownBy(() -> checkSignalSafety(clock, process)).hasMessageContaining("SIGALRM");
    } finally {
      process.destroy();
      clock.removeSharedMemory(process.pid());
    }
  }

  private static void checkSignalSafety(WallClock clock, Process process) {
    List<ProcessStatus> members =
        Stream.concat(Stream.of(process.toHandle()), process.children())
            .map(member -> requireNonNull(ProcessStatus.readStatus(member.pid())))
            .toList();
    clock.checkSignalSafety(members.get(0), members);
  }
}
