package isofarm.coordinator.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class CoreBudgetTest {
  private static final long NOW_MILLIS = 30_000;

  /** Two slots have worked for 30 s, and spent {@code retryMillis} of that on retries. */
  private static int computeRetryLimit(long retryMillis, long durationMillis) {
    return new CoreBudget(
            new CoreBudget.Progress(true, NOW_MILLIS, durationMillis, 2, true),
            Map.of(
                JobClass.BACKGROUND, new CoreUsage(0, retryMillis),
                JobClass.FUZZING, new CoreUsage(0, 2 * NOW_MILLIS - retryMillis)))
        .computeCoreLimit(JobClass.BACKGROUND, Urgency.REQUIRED);
  }

  @Test
  void retriesSpendTheTimeOfOtherClassesOnlyShortlyBeforeTheDrain() {
    assertThat(computeRetryLimit(30_000, 600_000)).isZero();
    assertThat(computeRetryLimit(10_000, 600_000)).isPositive();
    assertThat(computeRetryLimit(30_000, 120_000)).isPositive();
  }
}
