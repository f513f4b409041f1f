package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class OutageDetectorTest {
  @Test
  void pauseOfTheLeaderWithinItsTermIsAnOutage() {
    OutageDetector detector = new OutageDetector();

    assertThat(detector.recordTick(1000, null)).isEqualTo(1000);
    assertThat(detector.recordTick(2000, Instant.ofEpochSecond(2))).isEqualTo(1000);
    assertThat(detector.recordTick(9000, null)).isEqualTo(1000);
    assertThat(detector.recordTick(20_000, Instant.ofEpochSecond(21))).isEqualTo(1000);
    assertThat(detector.recordTick(21_000, Instant.ofEpochSecond(80))).isEqualTo(20_000);
    assertThat(detector.recordTick(22_000, Instant.ofEpochSecond(81))).isEqualTo(20_000);
  }
}
