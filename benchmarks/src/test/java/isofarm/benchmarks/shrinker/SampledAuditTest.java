package isofarm.benchmarks.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampledAuditTest {
  @ParameterizedTest
  @CsvSource({"0, false", "6, false", "7, false", "8, false", "9, true", "10, true"})
  void labeledCaseNeedsNineHitsInTen(int hitsPerTenRuns, boolean expected) {
    AtomicInteger runCount = new AtomicInteger();

    assertThat(
            SampledAudit.hasPromisedRate(
                hitsPerTenRuns, () -> runCount.getAndIncrement() % 10 < hitsPerTenRuns))
        .isEqualTo(expected);
  }
}
