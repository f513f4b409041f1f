package isofarm.target;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InstanceLimitTest {
  private static int acquireAllPermits(InstanceLimit limit) {
    int count = 0;
    while (limit.tryAcquirePermit()) {
      count++;
    }
    return count;
  }

  @Test
  void memoryLimitFollowsLargestInstanceAndAllowsAtLeastOne() {
    InstanceLimit limit = InstanceLimit.forMemory(4L << 30, 3);
    assertThat(acquireAllPermits(limit)).isEqualTo(2);
    limit.recordInstanceSize(() -> 1L << 30);
    assertThat(acquireAllPermits(limit)).isEqualTo(2);

    limit.recordInstanceSize(() -> 5L << 30);
    limit.recordInstanceSize(() -> 1L << 20);
    IntStream.range(0, 4).forEach(unused -> limit.releasePermit());
    assertThat(acquireAllPermits(limit)).isEqualTo(1);
  }
}
