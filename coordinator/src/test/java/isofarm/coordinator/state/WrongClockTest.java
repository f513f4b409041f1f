package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Command;
import isofarm.replication.BlobHash;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose clock is wrong. */
class WrongClockTest {
  private final FarmDriver farm = new FarmDriver();

  @ParameterizedTest
  @ValueSource(ints = {-30, 30})
  void deletesNoBundle(int skewDays) {
    farm.advanceSeconds(5, "a", "b");
    farm.coordinator.shiftWallClock(Duration.ofDays(Math.min(skewDays, 0)));
    farm.advanceSeconds(30, "a", "b");
    String hash = farm.createHash();
    farm.apply(new Command.AddBundle(hash), Boolean.class);

    farm.coordinator.shiftWallClock(Duration.ofDays(Math.abs(skewDays)));
    farm.coordinator.changeLeader();
    farm.advanceSeconds(30, "a", "b");
    farm.advanceSeconds(120);

    assertThat(farm.machine.listReferencedBlobs()).contains(new BlobHash(hash));
  }

  @Test
  void endsNoCampaignWhileNobodyCalls() {
    String id =
        farm.submitCampaign(
            Samples.createCampaign(Duration.ofHours(1), FarmDriver.START.plusSeconds(7200), null),
            null,
            false);
    farm.advanceSeconds(5);

    farm.coordinator.shiftWallClock(Duration.ofHours(9));
    farm.advanceSeconds(120);
    farm.coordinator.changeLeader();
    farm.advanceSeconds(120);

    assertThat(farm.getSummary(id).state()).isEqualTo(CampaignState.QUEUED);
    farm.advanceSeconds(7200);
    assertThat(farm.getSummary(id).state().hasEnded()).isTrue();
  }
}
