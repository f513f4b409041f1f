package isofarm.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CampaignFollowerTest {
  @ParameterizedTest
  @CsvSource({"-60, 30", "120, 120", "3600, 900"})
  void outageWaitEndsAtCampaignDeadlineWithinBounds(long deadlineSeconds, long expectedSeconds) {
    assertThat(
            CampaignFollower.computeOutageDeadline(
                Instant.EPOCH, Instant.ofEpochSecond(deadlineSeconds)))
        .isEqualTo(Instant.ofEpochSecond(expectedSeconds));
  }
}
