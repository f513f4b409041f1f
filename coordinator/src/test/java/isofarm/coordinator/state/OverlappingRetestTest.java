package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Verdict;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Command;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which findings of a running campaign a later one retests. */
class OverlappingRetestTest {
  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;

  @Test
  @ExpectedToFail(value = "running-campaign-retested", withExceptions = AssertionError.class)
  void undecidableRetestOfAFindingThatIsStillBeingShrunkIsNotInconclusive() {
    nights.startNight(farm.createHash());
    farm.addFinding("c1", "x");
    nights.startCampaign(farm.createHash());
    nights.reportAllRetests(Verdict.UNDECIDABLE);

    assertThat(nights.listStatuses()).noneMatch(status -> status.endsWith("inconclusive"));
  }

  @Test
  void campaignDoesNotEndInTheTickThatAddsRetests() {
    nights.startNight(farm.createHash());
    nights.campaign = Samples.createCampaign(Duration.ofSeconds(3));
    nights.startCampaign(farm.createHash());
    farm.addFinding("c1", "x");
    nights.recordSeed(0, Map.of());
    farm.apply(
        new Command.ChangePhase("c1", CampaignState.FUZZING, CampaignState.FINISHED, null, null),
        Boolean.class);
    farm.apply(
        new Command.ChangePhase("c2", CampaignState.FUZZING, CampaignState.DRAINING, null, null),
        Boolean.class);

    farm.advanceSeconds(1);

    assertThat(farm.getSummary("c2").state()).isEqualTo(CampaignState.DRAINING);
  }
}
