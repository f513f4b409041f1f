package isofarm.search;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.search.swarm.SeededRandom;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SleepPolicyTest {
  @ParameterizedTest
  @CsvSource({"PT1M, 5500, 500", "PT8H, 66000, 700"})
  void longerCampaignReachesLongerTimersAtASmallCost(
      Duration campaignDuration, int expectedMaximumMillis, int meanLimitMillis) {
    SeededRandom random = new SeededRandom(1);

    IntSummaryStatistics sleeps =
        IntStream.generate(
                () -> SleepPolicy.drawSleepMillis(Duration.ofSeconds(10), campaignDuration, random))
            .limit(100_000)
            .summaryStatistics();

    assertThat(sleeps.getMin()).isEqualTo(110);
    assertThat(sleeps.getMax()).isEqualTo(expectedMaximumMillis);
    assertThat(sleeps.getAverage()).isLessThan(meanLimitMillis);
  }
}
