package isofarm.target.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SuspensionMonitorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private long nowNanos;
  private final SuspensionMonitor monitor = new SuspensionMonitor(() -> nowNanos);

  /** Returns the running time in milliseconds after the ticks. */
  private long addTicks(int count, long intervalMillis) {
    long runningNanos = 0;
    for (int index = 0; index < count; index++) {
      nowNanos += intervalMillis * 1_000_000;
      runningNanos = monitor.getRunningNanos();
    }
    return runningNanos / 1_000_000;
  }

  @Test
  void suspensionsWithinAWaitAddUp() {
    assertThat(addTicks(10, 100)).isEqualTo(1000);
    assertThat(addTicks(2, 2000)).isEqualTo(1000);
    assertThat(monitor.explainsTimeout(TIMEOUT, TIMEOUT)).isFalse();

    assertThat(addTicks(1, 2000)).isEqualTo(1000);
    assertThat(monitor.explainsTimeout(TIMEOUT, TIMEOUT)).isTrue();

    assertThat(addTicks(100, 100)).isEqualTo(11_000);
    assertThat(monitor.explainsTimeout(TIMEOUT, TIMEOUT)).isFalse();
  }
}
